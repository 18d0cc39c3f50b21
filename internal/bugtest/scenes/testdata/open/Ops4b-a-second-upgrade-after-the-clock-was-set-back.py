"""If clocks were set back while the cluster ran release 1.0 again, the next upgrade leaves every member syncing.

Promises: docs/upgrade.md, D32 and B13.

Steps: those of Ops4, but each folder's marker is dated an hour back, as such a clock would leave it.

Cause: datadir/served.go, dropOutdatedNote, compares the times of two files.

BUG_CONTROL=1 leaves the markers alone.
"""

from ops_rig import *


def main():
    old = release("1.0")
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

        c.program = DEPOT
        for m in c.members:
            m.stop()
            for name in os.listdir(m.data):
                if name.startswith("marker-") and not CONTROL:
                    path = os.path.join(m.data, name)
                    earlier = os.path.getmtime(path) - 3600
                    os.utime(path, (earlier, earlier))
        for m in c.members:
            m.start()
        held = c.level(c.members, 20, None)
        return bool(held), "up to 200 rounds after the second upgrade, reads answer {}; {}".format(
            [m.get("wagon/2")[0] for m in c.members], york.conditions().get("stale_disk", "no disk is called stale")
        )


run(main)
