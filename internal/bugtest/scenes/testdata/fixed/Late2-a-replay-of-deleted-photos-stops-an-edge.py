"""After a short cut, an edge fills its store with photos that have since been deleted, and stops following. It says that no parent answers.

Promise: D67 (once links heal, an edge has exactly the members' records), B9, B16. D52: the condition does not name the trouble.

Steps: the edge has a disk of 60 MB, and writes nothing. While its line is down, York takes 600 photos of 200 kB, each under a new key,
and keeps only the last 20. So never more than 4 MB is live. The line returns. Halfway through the wait, the edge is restarted.
One cut shows the bug only in some runs, so there are up to twelve.

Expected: it catches up. A comparison would need 8 MB.
Seen: its store stays above 40 MB, every pull ends with "the disk is full", and it answers from its old view. It says no_peers, and
only in some runs disk_full. It happens with no cut too, and with 2,000 photos on 150 MB.

Cause: Store3's fix gives back only the log. By reading, Reclaim (internal/edge/db/checkpoint.go) compacts only the outbox's part of the
tree, so the view's deleted values stay; and hasRoomFor (internal/edge/room.go) leaves a replay for a comparison only if the outbox is large.
Kin of Store7, which is about members.

BUG_CONTROL=1 gives the edge 400 MB. The script needs root, for a tmpfs.
"""

from edge_rig import *


def catches_up(york, quarry, cut):
    quarry.cut()
    for i in range(600 * cut, 600 * (cut + 1)):
        york.put(f"wagon/{i}", os.urandom(200000))
        if i >= 20:
            york.delete(f"wagon/{i - 20}")
    york.put(f"wagon/rules-{cut}", "do not run")
    quarry.heal()
    level = lambda: time.sleep(0.5) or values(quarry, f"wagon/rules-{cut}")
    if not wait(level, 30):
        quarry.stop()
        quarry.start()
    return wait(level, 30)


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        with Edge(c, "quarry", ["wagon/"], [york]) as quarry:
            quarry.small_disk("400m" if CONTROL else "60m")
            quarry.fill()
            held = all(catches_up(york, quarry, cut) for cut in range(12))
            return bool(
                held
            ), "the edge answers {} for York's last write, with {} MB in its store and {} MB free; it says {}".format(
                quarry.get("wagon/rules-11")[0],
                sum(tables(quarry).values()) >> 20,
                shutil.disk_usage(quarry.data).free >> 20,
                quarry.conditions(),
            )


run(main)
