"""D52, D40: conditions tell the truth, and a connected set converges within 20 rounds. New with Known17b.

Trigger: Derby died and was removed with --force long ago, and every member has all its edits. Leeds and Hull are refilled at once.
Leeds copies York, and its link to Hull, which is still empty, opens again. Leeds says copied_removed_member, a critical condition that
tells the operator to wipe it, and refuses Hull for 60 rounds. Both answer 503 meanwhile.
Cause: replication/introductions.go takes a stale peer for Anybody, and counts edits that came from York, which knows of the removal, as taint.
The control has Derby write nothing.
"""

from known_rig import *


def main():
    with Cluster(["york", "leeds", "hull", "derby"]) as c:
        york, leeds, hull, derby = c.start()
        if not CONTROL:
            derby.put("wagon/1", "fit")
        stock(york, "part/", 3000)
        c.level(c.members)
        derby.lose_disk()
        c.must(york.cli("member", "remove", "derby", "--force"))
        c.level([york, leeds, hull])
        c.cut([hull], [york])
        c.slow(leeds, hull, 100_000)
        for m in (leeds, hull):
            m.lose_disk()
        c.cut([york])
        for m in (leeds, hull):
            m.start()
        time.sleep(1)
        c.cuts.remove(frozenset((york.ip, leeds.ip)))
        wait(lambda: leeds.status()["clock_digest"] == york.status()["clock_digest"], 10, "Leeds to copy York")
        c.cut([hull])
        c.cuts.remove(frozenset((hull.ip, leeds.ip)))
        accused = wait(lambda: "copied_removed_member" in leeds.conditions(), 8)
        return not accused, f"Leeds says {sorted(leeds.conditions())}"


run(main)
