"""After every member is restored, an edge brings back a record that it had itself deleted, and a value that it had replaced.

Promise: B5, B10, D64 (the edge's acknowledged delete is lost), and the runbook ("send their last week's writes again,
deletes too"). New with Edge14c: before it, the deleted record stayed away, since the backup never had it.

Trigger: after the backup, an edge writes "old", a member replaces that with "middle", and the edge deletes the key (or
writes "new"). Every member is restored.

Cause: both spares are sent again. The second names only "middle", which is lost, and a member's version lists no ancestors
(Audit1), so nothing removes the remade "old".

BUG_CONTROL=1 has the edge write "middle".
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        with Edge(c, "quarry", ["wagon/"], [york]) as edge:
            edge.fill()
            c.must(york.cli("backup", c.root + "/backup"))
            for key in ("wagon/deleted", "wagon/replaced"):
                for site, value in ((edge, "old"), (edge if CONTROL else york, "middle")):
                    site.put(key, value, context(site, key))
                    wait(lambda k=key, v=value: values(york, k) == values(edge, k) == [v], 20, "the write to spread")
            edge.delete("wagon/deleted")
            edge.put("wagon/replaced", "new", context(edge, "wagon/replaced"))
            wait(lambda: edge.sync()["outbox"] == 0, 30, "the outbox to empty")
            for m in c.members:
                m.lose_disk()
                c.must(c.cli("restore", c.root + "/backup", "--dir", m.dir))
            for m in c.members:
                m.start("--accept-stale-data")
            c.level(c.members)
            york.put("wagon/mark", "restored")
            wait(lambda: values(edge, "wagon/mark") and edge.sync()["outbox"] == 0, 60, "the edge to catch up")
            got = {s.name: [values(s, "wagon/deleted"), values(s, "wagon/replaced")] for s in (york, edge)}
            return "old" not in str(got), f"the deleted key and the replaced one have {got}"


run(main)
