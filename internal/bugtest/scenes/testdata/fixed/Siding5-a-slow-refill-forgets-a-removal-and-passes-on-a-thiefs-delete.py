"""D46, B19: a member that is removed by force is shut out for good. Known17b is called fixed, and shows over a slow line.

Trigger: Derby is stolen, is removed with --force, and then deletes a record. York is restored from a backup and an identity from before that.
It reaches Leeds FIRST, and is told of the removal, but its catch-up over a slow line takes more than 60 rounds (a minute by default).
It then links with Derby, which can reach only York, and hands the delete to Leeds over the link that is still open. Nothing says copied_removed_member.
Cause: replication/introductions.go forgets hearsay after hearsayRounds, though the link that told it is up, and checks taint only as a link opens.
The control has a fast line.
"""

from known_rig import *


def main():
    with Cluster(["york", "leeds", "derby"], flags=("--gossip-interval", "100ms")) as c:
        york, leeds, derby = c.start()
        backup = os.path.join(c.root, "york.tar")
        leeds.put("wagon/7", "fit")
        c.level(c.members)
        c.must(york.cli("backup", backup))
        york.lose_disk()
        stock(leeds, "part/", 1000, 2000)
        c.level([leeds, derby])
        c.cut([derby])
        c.must(leeds.cli("member", "remove", "derby", "--force"))
        derby.delete("wagon/7")

        c.must(c.cli("restore", backup, "--dir", york.dir))
        if not CONTROL:
            c.slow(york, leeds, 100_000)
        york.start()
        wait(lambda: york.states()["leeds"] != "unreachable", 10, "York to link with Leeds")
        time.sleep(1)
        c.cuts.remove(frozenset((york.ip, derby.ip)))
        lost = wait(lambda: leeds.get("wagon/7")[0] == 404, 35)
        return not lost, f"the record answers {leeds.get('wagon/7')[0]} at Leeds; York says {sorted(york.conditions())}"


run(main)
