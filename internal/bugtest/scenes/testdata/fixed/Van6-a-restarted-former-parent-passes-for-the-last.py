"""An empty edge fills from a former parent that has restarted cut off, though its last parent is sound and in reach.

Promise: B17, B7. Yard5, Yard5b and Late3 are called fixed. It is not Keep2: Leeds is in reach and knows of the visit.

Trigger: York is killed, so its edge moves to Leeds, and shows a delete there. The edge loses its disk. Before that is
replaced, York comes back with no link to its peers.

Cause: York's recorded status is Connected, so registry.away says that the edge may have called at York's
start, and Leeds does not outrank it. checkSource then takes both for fit, and the first in the list wins. In doubt it
should wait, or take the parent with the later sure visit. parents.ts is alike.

BUG_CONTROL=1 leaves York linked.
"""

from edge_rig import *


def main():
    with Cluster(["york", "leeds", "hull"]) as c:
        york, leeds, hull = c.start()
        york.put("wagon/7", "fit to run")
        with Edge(c, "quarry", ["wagon/"], [york, leeds]) as quarry:
            quarry.fill()
            time.sleep(6)
            c.level(c.members)
            york.kill()
            leeds.delete("wagon/7")
            wait(lambda: values(hull, "wagon/7") == values(quarry, "wagon/7") == [], 40, "the edge to move")
            quarry.lose_disk()
            c.cut([york])
            if CONTROL:
                c.heal()
            york.start()
            wait(york.ready, 20, "York")
            time.sleep(15)
            quarry.fill()
            first = values(quarry, "wagon/7")
            return (
                first == [],
                f"the quarry had shown wagon/7 deleted; filled from {quarry.sync()['parent']}, it shows {first}",
            )


run(main)
