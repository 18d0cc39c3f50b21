"""During an upgrade, an empty edge fills from a cut-off parent that says it was not the last, and shows a deleted record.

Promise: B17, B7. Yard5b is called fixed, and Keep2 admits this only if nobody in reach knows of the last visit.

Trigger: Leeds is upgraded and York is on 2.0. The edge follows York, and Leeds knows that. Leeds is cut off, a record is
deleted, and the edge loses its disk. Both parents are in its reach.

Cause: checkSource takes York's 404 for "mute", which is neither silent nor an answer. So Leeds is fit, though it says
last=elsewhere. A proxy's 404 for a parent that is down should do the same, as should parents.ts.

The changelog says to upgrade every member before any edge, so this is outside its order. BUG_CONTROL=1 upgrades York too.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds", "hull"], program=os.environ["DEPOT_2_0"]) as c:
        york, leeds, hull = c.start()
        york.put("wagon/7", "fit to run")
        c.program = DEPOT
        for m in (leeds, york) if CONTROL else (leeds,):
            m.stop()
            m.start()
        c.level(c.members)
        with Edge(c, "quarry", ["wagon/"], [leeds, york]) as quarry:
            quarry.lines[leeds].cut()
            quarry.fill()
            wait(lambda: "york" in str(leeds.call("GET", "/v1/edges")[1]), 30, "Leeds to hear of the visit")
            c.cut([leeds])
            york.delete("wagon/7")
            wait(lambda: values(hull, "wagon/7") == values(quarry, "wagon/7") == [], 20, "the delete to spread")
            quarry.lose_disk()
            quarry.heal()
            quarry.fill()
            first = values(quarry, "wagon/7")
            return first == [], f"the quarry had shown wagon/7 deleted, and now shows {first}"


run(main)
