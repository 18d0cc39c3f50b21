"""An import at an edge doubles a count, if its parent is cut off with a neighbour. Probe2 still shows, one step further out.

Promise: D54, D26; api.md: `confirm=true` "waits until the header accounts for any cut from before the call".

Trigger: Probe2's, with --gossip-interval 2s and an edge under Hull. Hull reaches the others only through Selby, whose lines go silent.
A count of 10 is made and exported at York, and imported at the edge. Import exits with 0, and the count becomes 20.

Cause: Edge.CaughtUpAt allows a fixed 5 s (parentNotices) for its parent to notice a cut. Probe2's fix allows a member
Timeout + 3 rounds, but what a parent tells its edges does not go through SurelyInTouchAt.

This scene holds with ROUND=1s, but at that default a chain of four cut-off members showed it in one run of two.
BUG_CONTROL=1 imports at Hull itself.
"""

from edge_rig import *


class Silent(dict):
    """Stands in for the rig's rates, and holds the bytes of a pair that is in it."""

    def get(self, pair, default=None):
        while pair in self:
            time.sleep(0.05)
        return default


def main():
    with Cluster(["york", "leeds", "derby", "selby", "hull"], ("--gossip-interval", os.environ.get("ROUND", "2s"))) as c:
        c.rates = Silent()
        york, leeds, derby, selby, hull = c.start()
        far = [york, leeds, derby]
        c.cut([hull], far)
        with Edge(c, "quarry", ["stock/"], [hull]) as edge:
            edge.fill()
            time.sleep(10 + random.random())
            wait(lambda: not edge.get("stock/x")[2]["Depot-Behind"], 20, "the edge to be level")
            c.rates.update({frozenset((a.ip, b.ip)): 0 for a in far for b in (selby, hull)})
            york.patch("stock/pads", {"count": {"$inc": 10}})
            path = Path(c.root, "export.jsonl")
            path.write_text(c.must(york.cli("export")).stdout)
            done = hull.cli("import", str(path)) if CONTROL else edge.cli("import", str(path), "--token", edge.token)
            c.rates.clear()
            c.heal()
            wait(lambda: edge.sync()["outbox"] == 0, 60, "the outbox to empty")
            c.level(c.members, 60)
            count = york.get("stock/pads", "docs")[1]["doc"]["count"]
            return count == 10, f"import exited with {done.returncode}, and the count of 10 is now {count}"


run(main)
