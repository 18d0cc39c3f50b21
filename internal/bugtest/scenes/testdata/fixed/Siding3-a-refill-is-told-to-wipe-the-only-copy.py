"""B19, B2, G49: confirmed writes that are on a good disk are not lost, and "remove them with --force" ends a wait. New with Known17b.

Trigger: Leeds is cut off. York's confirmed writes are on two disks, York's and Derby's. York's disk is replaced, and it copies Derby.
Derby then dies for good, and is removed with --force at Leeds, as the runbook says. Nothing is stolen, and Derby writes nothing after that.
York has the only copy of its own confirmed writes. It never links again, and its condition says to restore it or start it empty, which
destroys them, though its status has an `unsent` line. The build before converged.
Cause: replication/introductions.go checkTaint takes any edit of Derby's that Leeds lacks for a thief's. The advice does not keep the folder.
The control has Derby write nothing.
"""

import os

from rig import *


def main():
    with Cluster(["york", "leeds", "derby"], flags=("--gossip-interval", "100ms")) as c:
        york, leeds, derby = c.start()
        c.cut([leeds])
        if not CONTROL:
            derby.put("wagon/1", "by derby")
        york.put("wagon/2", "by york")
        c.level([york, derby])
        york.lose_disk()
        york.start()
        wait(lambda: york.status()["clock_digest"] == derby.status()["clock_digest"], 20, "York to copy Derby")
        time.sleep(1)
        derby.lose_disk()
        c.must(leeds.cli("member", "remove", "derby", "--force"))
        c.heal()
        if wait(lambda: york.ready() and leeds.get("wagon/2")[0] == 200, 20):
            return True, "York is ready, and Leeds has its write"
        said = york.cli("status").stdout
        if "depot salvage data.old" in said:  # as it advises
            york.stop()
            os.rename(os.path.join(york.dir, "data"), os.path.join(york.dir, "data.old"))
            wait(york.start().ready, 20, "York's refill")
            c.must(york.cli("salvage", "data.old", "--list", os.path.join(c.root, "listed.jsonl")))
        else:
            york.lose_disk()
            york.start()
        c.level([york, leeds])
        print(said)
        code = york.get("wagon/2")[0]
        return code == 200, f"York stayed apart for 200 rounds; once its advice was followed, its confirmed write answers {code}"


run(main)
