"""With a limit of 1,024 open files, the store's tables take them all, and every save then hangs, with nothing in the log.

Promises: B13 (a replica accepts writes), D20 and D22 (a member at a limit says "overloaded"), D52 (the status tells the
truth). journal/bugs/bug-query2 leaves it. docs/deploy.md asks for 65,536 files, but the member starts without a word.

Steps: York runs with a hard limit of 1,024 open files and --memory 16MiB. One client writes up to 400 MB of values under
random keys, one batch at a time. There is no fault, and no index. BUG_CONTROL=1 allows 16,384 files.

Expected: every batch is answered, if only with 503, or the start is refused with the reason. Seen: at about 220 MB the tables
hold all the descriptors, and no batch is answered again.

Cause: the tree keeps every table open (internal/storage/lsm), and Volume.withDescriptor (internal/storage/disk/volume.go)
waits without end. The compaction that would close some tables needs a descriptor too.

A possible cure: close idle tables, or compact before the tables pass their share of the limit, and keep a few descriptors
for the log and the compactor. At the least, refuse a limit that is too low at the start.
"""

from pathlib import Path

from known_rig import *


def main():
    with Cluster(["york", "leeds"], ("--gossip-interval", "200ms", "--memory", "16MiB", "--log-limit", "16MiB")) as c:
        york, leeds = c.members
        limited = os.path.join(c.root, "limited")
        with open(limited, "w") as f:
            f.write(f'#!/bin/sh\nulimit -n {16384 if CONTROL else 1024} && exec "{DEPOT}" "$@"\n')
        os.chmod(limited, 0o755)
        york.start(program=limited), leeds.start()
        if york.proc.poll() is not None and not CONTROL:
            return True, "York refused to start: " + Path(york.log).read_text().strip()[-200:]
        c.level(c.members)
        end = time.time() + 90
        for i in range(4000):
            ops = [
                {"op": "put", "key": f"wagon/{random.getrandbits(32):08x}", "value_base64": noise(4000)}
                for _ in range(25)
            ]
            try:
                york.call("POST", "/v1/batch", json.dumps({"ops": ops}), timeout=60)
            except TimeoutError:
                alive = wait(lambda: york.call("GET", "/healthz", timeout=5)[0] == 200, 0)
                return (
                    False,
                    "after {} MB a batch had no answer in 60 s; York has {} files open and {} tables, and /healthz {}".format(
                        i // 10,
                        len(os.listdir(f"/proc/{york.proc.pid}/fd")),
                        len(tables(york)),
                        "answers" if alive else "does not answer",
                    ),
                )
            if time.time() > end:
                break
        return True, f"all {i + 1} batches were answered, and York has {len(tables(york))} tables"


run(main)
