"""An empty edge whose last parent is out of reach must not fill from a cut-off one (B17)."""

from edge_rig import *


def main():
    with Cluster(["york", "leeds", "hull"]) as c:
        york, leeds, hull = c.start()
        york.put("wagon/7", "fit to run")
        c.level(c.members)
        with Edge(c, "quarry", ["wagon/"], [leeds, york]) as quarry:
            quarry.lines[leeds].cut()
            quarry.fill()
            wait(lambda: "york" in str(leeds.call("GET", "/v1/edges")[1]), 30, "Leeds to hear of the edge")
            c.cut([leeds])
            york.delete("wagon/7")
            wait(lambda: values(hull, "wagon/7") == values(quarry, "wagon/7") == [], 20, "the delete to spread")
            quarry.stop() if CONTROL else quarry.lose_disk()
            quarry.heal()
            quarry.lines[york].cut()
            quarry.start()
            if not wait(lambda: values(quarry, "wagon/7") is not None, 30):
                c.heal()
            wait(lambda: values(quarry, "wagon/7") is not None, 60, "the edge to answer")
            first = values(quarry, "wagon/7")
            wait(lambda: values(quarry, "wagon/7") == [], 20)
            return first == [], "the quarry had shown wagon/7 deleted; it first answered {}, and later {}".format(
                first, values(quarry, "wagon/7")
            )


run(main)
