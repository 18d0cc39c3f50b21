"""An edge that gives up one prefix drops its spares under the prefixes that it keeps, so a restore undoes its delete.

Promise: D64, W26 and edges.md: after every member is restored, it sends its writes again, for seven days, up to
--log-limit, while the disk has room. No guide names a change of prefixes. Edge14c is called fixed.

Trigger: an edge deletes wagon/7. It loses an unrelated prefix, under which it never wrote. Every member is restored.

Cause: releaseSpares drops all from before NarrowedAt, whatever their keys. Tablet.configure calls dropSpares likewise.

BUG_CONTROL=1 leaves the prefixes alone.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        york.put("wagon/7", "fit to run")
        with Edge(c, "quarry", ["wagon/", "stock/"], [york]) as edge:
            edge.fill()
            c.must(york.cli("backup", c.root + "/backup"))
            edge.delete("wagon/7")
            wait(lambda: edge.sync()["outbox"] == 0, 30, "the outbox to empty")
            if not CONTROL:
                edge.grant(["wagon/"])
                wait(lambda: edge.get("stock/1")[0] == 421, 30, "the prefix to go")
            time.sleep(5)
            for m in c.members:
                m.lose_disk()
                c.must(c.cli("restore", c.root + "/backup", "--dir", m.dir))
            for m in c.members:
                m.start("--accept-stale-data")
            c.level(c.members)
            york.put("wagon/mark", "restored")
            wait(lambda: values(edge, "wagon/mark") and edge.sync()["outbox"] == 0, 60, "the edge to catch up")
            got = {s.name: values(s, "wagon/7") for s in (york, edge)}
            return not any(got.values()), f"the deleted key has {got}; the edge says {list(edge.conditions())}"


run(main)
