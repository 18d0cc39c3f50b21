"""After a give-up that spares the receipts, an edge's own write is at no member, not shown, and in no export.

Promise: D64, B19, and edges.md ("the members have lost writes that it had: keeps them for the export"). Lead4 and Lead23
are called fixed. New with Edge14c: the build before it exports the write as an orphan.

Trigger: an edge writes a value, and every member gets it. Its block, which has no receipt, is damaged at both members,
and given up by the runbook. The edge links.

Cause: keepOrphans skips a version if outbox.holds(name), since such a write will be sent again. A spare is held, but its
receipt is intact, so it is never sent, Entries() leaves it out of the export, and releaseSpares deletes it within a week.

BUG_CONTROL=1 has York write the value.
"""

from edge_rig import *
from known_rig import flip, stock, tables

KEY = "wagon/7/axle"


def give_up(c, york, leeds):
    for _ in range(3):
        stock(york, f"zinc/{os.urandom(4).hex()}/", 500)
        c.level(c.members)
        time.sleep(1)
    for m in c.members:
        m.stop()
        m.start().stop()  # a start writes the tables
        found = [(path, at) for path in tables(m) if (at := Path(path).read_bytes().find(b"HOT-AXLE-BOX")) >= 0]
        if not found:
            raise Setup("no table has the value")
        flip(*max(found))
    for m in c.members:
        m.start()
    for m in c.members:
        m.cli("scrub", "--wait", "0s")
    wait(lambda: "no_good_copy" in york.conditions(), 90, "no_good_copy")
    for m in c.members:
        m.stop()
    c.must(c.cli("damage", "give-up", "--dir", york.dir, "--data-loss"))
    os.rename(leeds.data, os.path.join(york.dir, "leeds.old"))
    for m in c.members:
        m.start()
    c.level(c.members, 60)
    c.must(york.cli("salvage", "data.damaged", "leeds.old", "--list", c.root + "/salvaged"))


def main():
    with Cluster(["york", "leeds"], ("--gossip-interval", "200ms", "--log-limit", "64KiB")) as c:
        york, leeds = c.start()
        stock(york, "brass/", 300)  # between the receipts and the key
        with Edge(c, "quarry", ["wagon/"], [york]) as edge:
            edge.fill()
            (york if CONTROL else edge).put(KEY, "HOT-AXLE-BOX")
            wait(lambda: values(edge, KEY) and edge.sync()["outbox"] == 0, 30, "the write to spread")
            edge.cut()
            give_up(c, york, leeds)
            edge.heal()
            wait(lambda: values(edge, KEY) == [], 40, "the edge to learn of the give-up")
            time.sleep(3)
            c.must(c.cli("edge", "outbox", "--dir", edge.dir, "--export", c.root + "/export"))
            places = {"York": values(york, KEY), "the edge": values(edge, KEY)}
            places |= {name: [p.read_text() for p in Path(c.root).glob(name)] for name in ("export", "salvaged")}
            kept = [name for name, has in places.items() if "HOT-AXLE-BOX" in str(has)]
            return bool(kept), f"of {list(places)}, the write is in {kept}; the edge says {list(edge.conditions())}"


run(main)
