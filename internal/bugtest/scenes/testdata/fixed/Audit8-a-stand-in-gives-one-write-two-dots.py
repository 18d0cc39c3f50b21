"""B14 ("no write has two dots, at any member"), D5 (the same dot at every member), B16 (with only cuts, no excuse).

Trigger: cuts only. York, cut off from Leeds, enters an edge's write, and the edge's line drops before it hears so.
The edge moves to Leeds, which stands in after a minute. The one value then has a different dot at each member, and
when the cut heals its dot and ETag at Leeds change though nobody wrote, so an If-Match on it gets 412 (D14, G1).
Cause: parent/standin.go makes the write again under a new dot, and reads give the making's dot, not the label.
No W item covers it. BUG_CONTROL=1 keeps the write from York. It takes two minutes.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        with Edge(c, "quarry", ["w/"], [york, leeds]) as edge:
            edge.fill()
            c.level(c.members)
            edge.lines[york].hold_pulls = True
            time.sleep(0.5)
            c.cut([york])
            if CONTROL:
                edge.lines[york].cut()
            edge.put("w/1", "v")
            wait(lambda: CONTROL or values(york, "w/1"), 10, "york to enter it")
            edge.lines[york].cut()
            wait(lambda: values(leeds, "w/1"), 150, "leeds to stand in")
            before = leeds.get("w/1")
            c.heal()
            c.level(c.members)
            time.sleep(2)
            dots = [[s["dot"] for s in read[1]["siblings"]] for read in (before, leeds.get("w/1"))]
            code = leeds.write("PUT", "w/1", "next", headers={"If-Match": before[2]["ETag"]})[0]
            return dots[0] == dots[1] and code == 200, f"leeds gave one write the dots {dots}; If-Match got {code}"


run(main)
