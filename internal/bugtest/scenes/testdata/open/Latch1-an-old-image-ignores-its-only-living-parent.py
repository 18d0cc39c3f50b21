"""An edge on an old image is told so by its only living parent, and still answers with a value that it had replaced.

Promise: B7, B17; W26 allows it only "until a session or a parent shows it". Dusk1b needs a restart and a cut; this has neither at the boot.

Trigger: York dies with one edit that only the edge had seen, and is removed by force. The edge moves to Leeds and writes.
It is booted from an image that was taken before York died.

Cause: hearParent in internal/edge/restored.go takes it that "the edge cannot have moved" to a parent that lacks some of the image's clock.
It can, once those edits are lost. So Leeds' receipts are ignored until the edge gives York up.

BUG_CONTROL=1 lets York's last edit reach Leeds.
"""

from edge_rig import Edge, context, values
from rig import CONTROL, Cluster, os, run, shutil, time, wait


def image(edge):
    """Copies the folder as a disk image would: the marker keeps its inode."""
    with edge.paused():
        shutil.copytree(edge.data, edge.data + ".img", copy_function=lambda a, b: os.link(a, b) if "marker-" in a else shutil.copy2(a, b))


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        with Edge(c, "quarry", ["p/"], [york, leeds]) as edge:
            edge.fill().put("p/a", "old")
            wait(lambda: values(leeds, "p/a") and not edge.sync()["pending"], 10, "the write at Leeds")
            if not CONTROL:
                c.cut([york])
            york.put("p/last", "x")
            wait(lambda: values(edge, "p/last"), 10, "York's last write at the edge")
            time.sleep(2)
            image(edge)
            york.lose_disk()
            c.must(leeds.cli("member", "remove", "york", "--force"))
            wait(lambda: edge.sync()["parent"] == "leeds" and edge.sync()["linked"], 60, "the move to Leeds")
            edge.put("p/a", "new", context(edge, "p/a"))
            wait(lambda: values(leeds, "p/a") == ["new"], 20, "the new value at Leeds")
            edge.kill()
            shutil.rmtree(edge.data)
            os.rename(edge.data + ".img", edge.data)
            edge.start()
            began, last = time.time(), 0
            while (read := values(edge, "p/a")) != ["new"] and time.time() < began + 40:
                last = time.time() - began if read == ["old"] else last
                time.sleep(0.2)
            return not last, f"it showed the replaced value for {last:.1f} s after its start, and now reads {read}"


run(main)
