"""What is left of Merge7: a 2.0 member lists an upgraded member's making under another dot (G11)."""

from view_rig import *


def main():
    with Cluster(
        ["york", "leeds"], ("--gossip-interval", "200ms", "--keep-changes", "30m"), os.environ["DEPOT_2_0"]
    ) as c:
        york, leeds = c.start()
        york.stop()
        york.start(program=None if CONTROL else DEPOT)
        with Edge(c, "quarry", "stock/", york) as edge:
            edge.start().patch("stock/pads", {"used": {"$inc": 1}})
            dots = lambda m: [change["dot"] for change in ok(changes(m, prefix="stock/"), "the feed")["changes"]]
            before = wait(lambda: dots(york), 20, "the edge's write")
            c.level(c.members)
            c.level(c.members)
            return dots(leeds) == before, f"one increment is {before} in York's feed, and {dots(leeds)} in Leeds's"


run(main)
