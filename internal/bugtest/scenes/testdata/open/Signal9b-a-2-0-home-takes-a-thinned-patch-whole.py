"""What is left of Signal9: under a parent on release 2.0, an edge's delete removes a field that its partial read never showed (B4, D6).

Steps: cuts take a document past 32 MiB. The last patch sets a counter and a note, and the counter is then increased.
The edge's partial read shows the counter and not the note. It deletes the document with that context.

BUG_CONTROL=1 runs the members on this release.
"""

from edge_rig import Edge
from rig import CONTROL, DEPOT, Cluster, Setup, os, run, wait


def main():
    program = DEPOT if CONTROL else os.environ["DEPOT_2_0"]
    with Cluster(["york", "leeds", "crewe"], program=program) as c:
        members = c.start()
        york, photo = members[0], "x" * 1_000_000
        for m in members:
            c.cut([m])
        for i, m in enumerate(members):
            old = {"Depot-Context": m.get("p/w", "docs")[1]["context"]}
            for _ in range(13):
                m.patch("p/w", {"photo": photo}, old)
            m.patch("p/w", {f"pads{i}": 100, f"note{i}": "kept"}, old)
            m.patch("p/w", {f"pads{i}": {"$inc": 1}})
        c.heal()
        c.level(members, 120)
        c.program = DEPOT
        with Edge(c, "quarry", ["p/"], [york]) as edge:
            edge.start()
            wait(lambda: edge.call("GET", "/readyz")[0] == 200, 120, "the edge to fill")
            read = edge.get("p/w", "docs")[1]
            unseen = [f"note{i}" for i in range(3) if f"pads{i}" in read["doc"] and f"note{i}" not in read["doc"]]
            if not unseen:
                raise Setup(f"the read showed {list(read['doc'])}")
            code = edge.write("DELETE", "p/w", None, "docs", {"Depot-Context": read["context"]})[0]
            if code != 200:
                raise Setup(f"the delete got {code}")
            wait(lambda: not edge.sync()["pending"], 120, "the delete to be made")
            left = york.get("p/w", "docs")[1]
            if left.get("partial"):
                raise Setup("what is left is still too large to read")
            lost = [name for name in unseen if name not in (left.get("doc") or {})]
            return not lost, f"the read did not show {unseen}, and the delete removed {lost}"


run(main)
