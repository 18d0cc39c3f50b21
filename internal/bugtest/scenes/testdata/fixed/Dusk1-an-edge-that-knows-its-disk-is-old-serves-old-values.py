"""An edge on an old image is told so by a parent, and still answers with a value that it had replaced, for the whole cut.

Promise: B7, B17; W26 allows it only "until a session or a parent shows it".

Trigger: York is cut off from Leeds, and the edge moves to Leeds and writes. It is booted from an earlier image, with both in reach.

Cause: hearParents in internal/edge/restored.go now only calls doubtRetries, and the edge stays with York, which answers.

BUG_CONTROL=1 heals the cut first.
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
            if CONTROL:
                c.heal()
                c.level(c.members)
            edge.start()
            time.sleep(8)
            read = values(edge, "p/a")
            return read != ["old"], f"8 s after its start it reads {read}, and says {list(edge.conditions())}"


run(main)
