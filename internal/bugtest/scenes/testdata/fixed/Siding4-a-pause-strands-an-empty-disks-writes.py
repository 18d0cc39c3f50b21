"""B2, B16, "Answering early loses no edit". Ops5 is called fixed, and shows after a pause.

Trigger: in a generation other than 0, a cut-off empty disk is started with --accept-stale-data. It is paused for three seconds, and takes a write.
Once linked it says old_generation and answers 503 for good, and its writes reach nobody without a salvage.
Cause: a pause begins a new origin, and StayUnattached is called only at a start, so Replica.Unattached finds an origin with no note.
The control leaves out the pause.
"""

from known_rig import *
from ops_rig import FAST, await_stable


def main():
    with Cluster(["york", "leeds"], (*FAST, "--log-limit=65536")) as c:
        york, leeds = c.start()
        value = os.urandom(3000)
        york.put("wagon/1", value)
        stock(york, "a/", 500, 2000)  # more than the log keeps, or that would repair the damage
        await_stable(c, york)
        c.must(leeds.cli("backup", os.path.join(c.root, "leeds.tar")))  # which writes the tables
        york.lose_disk()
        leeds.stop()
        damage_value(leeds, value)  # a give-up is the quickest way to a later generation
        wait(leeds.start().ready, 10, "Leeds")
        leeds.cli("scrub", "--wait", "0s")
        leeds.stop()
        c.must(c.cli("damage", "give-up", "--dir", leeds.dir, "--data-loss"))
        leeds.start()
        york.start()
        c.level(c.members)

        c.cut([york])
        york.lose_disk()
        wait(york.start("--accept-stale-data").ready, 10, "York to answer")
        if not CONTROL:
            york.proc.send_signal(signal.SIGSTOP)
            time.sleep(3)
            york.proc.send_signal(signal.SIGCONT)
            time.sleep(1)
        york.put("wagon/2", "pads replaced")
        c.heal()
        held = wait(lambda: leeds.get("wagon/2")[0] == 200 and york.ready(), 15)
        return bool(held), f"the write answers {leeds.get('wagon/2')[0]} at Leeds, and York says {sorted(york.conditions())}"


run(main)
