"""B20 and B15: per-key metadata does not grow with the members, and history is dropped once all have it.
W16 and W20 admit this.

Trigger: plain use. A counter is changed once in each of 40 starts (or at 40 members).
With every edit stable, each context of that document is still many times its first size, for good.
Cause: the counter table keeps a running sum and an offset for each origin for ever (R22, R23).
BUG_CONTROL=1 leaves out the restarts.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        york.patch("pads", {"n": {"$inc": 1}})
        first = len(york.get("pads", "docs")[1]["context"])
        for _ in range(40):
            if not CONTROL:
                york.stop()
                york.start()
            york.patch("pads", {"n": {"$inc": 1}})
        c.level(c.members)
        time.sleep(5)
        last = len(york.get("pads", "docs")[1]["context"])
        return last < 3 * first, f"the context of one quiet counter grew from {first} to {last} bytes"


run(main)
