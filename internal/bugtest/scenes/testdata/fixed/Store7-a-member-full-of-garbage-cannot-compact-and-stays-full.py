"""A catch-up fills a member with replaced values, and it stays full for good, though only a quarter of its disk is live.

Promise: B9, B13 and B16: after a cut it catches up and takes writes, with no operator. docs/runbook.md: "if its own garbage
has filled the disk it recovers with no help".

Steps: York has a disk of 60 MB. During a cut, York replaces 48 photos of 150 kB until it is full, and Leeds replaces 48 others
15 times each. So 14 MB are live. The cut heals. The script needs root, for a tmpfs. Disks of 30 and 100 MB end the same way.

Expected: York compacts, catches up, and takes a write.
Seen: its store keeps some 45 MB. It never gets Leeds's last record, and refuses writes. Once the disk is made larger, the store
shrinks to its live size, which shows that the rest was garbage.

Cause (by reading): a replay's flushes outrun compaction until only the reserve, an eighth of the disk, is left. A compaction
frees its input only at its end, so it needs room for a whole partition's live data, and is noted as a misfit. insteadOfMisfit
(internal/storage/lsm/room.go) tries only the newest tables, which would fit, if there are over depthMax.

BUG_CONTROL=1 makes as many writes, to 12 photos at each, so that what is live fits in the reserve.
"""

from disk_rig import *


def main():
    with Cluster(["york", "leeds", "derby"]) as c, small_disk(c.members[0], "size=60m"):
        york, leeds, _derby = c.start()
        seen = {}

        def replace(m, i):
            key = f"{m.name}/{i % (12 if CONTROL else 48)}"
            code, body, _ = m.write("PUT", key, os.urandom(150000), headers=seen.get(key, {}))
            if code == 200:
                seen[key] = {"Depot-Context": body["context"]}

        c.cut([york])
        for m, count in ((york, 140), (leeds, 720)):
            for i in range(count):
                replace(m, i)
        leeds.put("last", b"do not run")
        c.heal()
        held = wait(
            lambda: time.sleep(0.3) or values(york, "last") and york.write("PUT", "note", b"seen")[0] == 200, 70
        )  # a misfit is tried again after a minute
        size = lambda: sum(tables(york).values()) // MB
        told = "York has {} for Leeds's last record, a store of {} MB, and says {}".format(
            values(york, "last"), size(), sorted(york.conditions())
        )
        shell("mount", "-o", "remount,size=300m", york.dir)
        wait(lambda: values(york, "last") and size() < 20, 20)
        return bool(held), told + f"; on a larger disk its store came to {size()} MB"


run(main)
