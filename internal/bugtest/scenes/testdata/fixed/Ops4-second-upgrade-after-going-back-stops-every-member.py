"""After going back to release 1.0, the next upgrade leaves every member syncing for good, though every disk is current.

Promises: docs/upgrade.md ("Every depot goes on taking writes, apart from its own restart"), D32 and B13. W17 excuses disks that are old, and these are not.

Steps, all from docs/upgrade.md:
1. A cluster on 1.0, with no counters, is upgraded.
2. Every member goes back, by the two `mv` commands. One starts with --accept-stale-data. All are ready, and take writes.
3. The cluster is upgraded again.

Expected: each member answers once it has converted its folder.
Seen: each says stale_disk, "another data folder has been served here since this one", and answers 503. None can vouch for another, so
the whole cluster stays down after the last upgrade, until an operator uses --accept-stale-data.

Cause: the first upgrade leaves a served-* note beside data/, with a hash of that folder's owner file. A folder of 1.0 has no owner
file, and 1.0 ignores the note, so it stays through all of 1.0's runs. datadir/served.go, checkServed, then takes the current folder for one that was put back.

Possible cure: ignore the note when this start has just converted a folder that 1.0 left whole, with a good marker of its own. Or have
"Go back" remove served-*, in which case add that step here.

BUG_CONTROL=1 does the same with release 1.1, which keeps the note up to date.
"""

from ops_rig import *


def main():
    old = release("1.1" if CONTROL else "1.0")
    with Cluster(["york", "leeds", "crewe"], FAST, old) as c:
        york, leeds, crewe = c.start()
        york.put("wagon/1", b"fit")
        c.level(c.members)
        install(c, DEPOT)
        c.level(c.members)

        c.program = old
        for m in c.members:
            m.stop()
            os.rename(m.data, m.data + ".2.0")
            os.rename(os.path.join(m.data + ".2.0", "before-2.0"), m.data)
        york.start("--accept-stale-data")
        leeds.start()
        crewe.start()
        c.level(c.members)
        york.put("wagon/2", b"fit")
        install(c, old)
        c.level(c.members)

        install(c, DEPOT)
        held = c.level(c.members, 20, None)
        return bool(held), "up to 200 rounds after the second upgrade, reads answer {}; {}".format(
            [m.get("wagon/2")[0] for m in c.members], york.conditions().get("stale_disk", "no disk is called stale")
        )


run(main)
