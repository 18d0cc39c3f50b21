"""B5 ("no survey shows a value that an acknowledged write saw", which includes what its read's values had overwritten), D64.

Trigger: one lost disk. York, cut off from Leeds, replaces "old" with "middle". Its edge reads "middle", and replaces it
with "new" under one key, and deletes another. York loses its disk, and is refilled.
For good, every member and the edge then show "old" beside "new", and the deleted record is back, as "old".
The same writes at Leeds, with the contexts of York's reads, do remove "old": the script shows that too.
W28 excuses only another edge's lost write, at an edge, while it is lost. Here the edge's disk is sound.

Cause: a member's version lists no ancestors (journal/ancestors.md, Limits), so the edge's context names only "middle",
and parent.draftEdit leaves "old" as unseen. A member's context has ranges that cover it.
BUG_CONTROL=1 only kills York.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        with Edge(c, "quarry", ["w/"], [york]) as edge:
            edge.fill()
            keys = ["w/replaced", "w/deleted", "w/carried"]
            for key in keys:
                york.put(key, "old")
            c.level(c.members)
            c.cut([york])
            for key in keys:
                york.put(key, "middle", context(york, key))
            wait(lambda: all(values(edge, key) == ["middle"] for key in keys), 10, "the edge to follow")
            edge.cut()
            edge.put("w/replaced", "new", context(edge, "w/replaced"))
            edge.delete("w/deleted")
            leeds.put("w/carried", "new", context(york, "w/carried"))
            york.kill() if CONTROL else york.lose_disk()
            c.heal()
            york.start()
            c.level(c.members)
            edge.heal()
            wait(lambda: "new" in values(leeds, "w/replaced") and not edge.sync()["pending"], 40, "the edge to send")
            time.sleep(3)
            seen = {site.name: [values(site, key) for key in keys] for site in (york, leeds, edge)}
            return all(v == [["new"], [], ["new"]] for v in seen.values()), f"{keys} read {seen}"


run(main)
