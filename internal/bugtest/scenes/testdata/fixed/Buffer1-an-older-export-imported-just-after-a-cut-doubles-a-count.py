"""An export that release 2.0 made, imported just after a cut, doubles a count. Lead5b is back for such files.

Promise: D54, D26, B16.

Trigger: Hull's lines go silent. York adds 10, and is exported with 2.0's program. This version imports the file at Hull
before Hull has noticed the cut. It exits with 0, and the count becomes 20. 7b8e04f3 exits with 5, and keeps 10.

Cause: f273a322 removed ConfirmBehind from bulk.Import, and awaitIncrements guards only lines that name their increments.

BUG_CONTROL=1 exports with this version's program.
"""

from rig import *


class Silent(dict):
    """Stands in for the rig's rates, and holds the bytes of a pair that is in it."""

    def get(self, pair, default=None):
        while pair in self:
            time.sleep(0.05)
        return default


def main():
    with Cluster(["york", "leeds", "hull"], ("--gossip-interval", "1s")) as c:
        c.rates = Silent()
        york, leeds, hull = c.start()
        time.sleep(3)
        c.rates.update({frozenset((m.ip, hull.ip)): 0 for m in (york, leeds)})
        york.patch("stock/pads", {"count": {"$inc": 10}})
        path = os.path.join(c.root, "export.jsonl")
        c.must(york.cli("export", path, program=None if CONTROL else os.environ["DEPOT_2_0"]))
        done = hull.cli("import", path, "--retry-for", "3s")
        c.rates.clear()
        c.level(c.members)
        count = york.get("stock/pads", "docs")[1]["doc"]["count"]
        return count == 10, f"import exited with {done.returncode}, and the count of 10 is now {count}"


run(main)
