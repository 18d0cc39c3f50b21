"""An edge on an old image makes a retry twice, though both parents have been in reach for ten seconds (Vow1 is back).

Promise: D26, D65, B17.

Trigger: York is cut off from Leeds, and the edge moves to Leeds and takes 4 from 10. It is booted from an earlier image.
Its line to Leeds comes up one second after it starts, as a network may at a boot. Ten seconds later the client retries.

Cause: hearParents in internal/edge/restored.go asks once, and never again if the call fails.

BUG_CONTROL=1 has the line up from the start.
"""

from edge_rig import Edge, context, values
from rig import CONTROL, Cluster, json, os, run, shutil, time, wait


def take_four(edge):
    return edge.write("PATCH", "p/n", json.dumps({"n": {"$inc": -4}}), "docs", {"Idempotency-Key": "job"})[0]


def image(edge):
    """Copies the folder as a disk image would: the marker keeps its inode."""
    with edge.paused():
        shutil.copytree(edge.data, edge.data + ".img", copy_function=lambda a, b: os.link(a, b) if "marker-" in a else shutil.copy2(a, b))


def main():
    with Cluster(["york", "leeds", "crewe"]) as c:
        york, leeds, _ = c.start()
        with Edge(c, "quarry", ["p/"], [york, leeds]) as edge:
            edge.fill().put("p/a", "old")
            edge.patch("p/n", {"n": {"$inc": 10}})
            wait(lambda: values(leeds, "p/a") and not edge.sync()["pending"], 10, "the writes at Leeds")
            c.level(c.members)
            time.sleep(1)
            image(edge)
            c.cut([york])
            edge.lines[york].cut()
            wait(lambda: edge.sync()["parent"] == "leeds" and edge.sync()["linked"], 60, "the move to Leeds")
            edge.put("p/a", "new", context(edge, "p/a"))
            take_four(edge)
            wait(lambda: leeds.get("p/n", "docs")[1]["doc"] == {"n": 6}, 20, "the increment at Leeds")
            edge.kill()
            shutil.rmtree(edge.data)
            os.rename(edge.data + ".img", edge.data)
            edge.heal()
            if not CONTROL:
                edge.lines[leeds].cut()
            edge.start()
            time.sleep(1)
            edge.heal()
            time.sleep(10)
            code = take_four(edge)
            c.heal()
            wait(lambda: not edge.sync()["pending"], 20)
            c.level(c.members)
            doc = leeds.get("p/n", "docs")[1]["doc"]
            return doc == {"n": 6}, f"the retry got {code}, and the count is {doc}"


run(main)
