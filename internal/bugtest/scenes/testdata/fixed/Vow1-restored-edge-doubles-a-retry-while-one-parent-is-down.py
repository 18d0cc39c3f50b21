"""G27, D65: an edge's disk image is restored with its link up, while the first of its two parents is down.

The edge has moved to Leeds, where a crew's increment was entered. It is booted from an image that names York.
York refuses the call, which ends the edge's wait for a parent, so the crew's retry is made again.
BUG_CONTROL=1 brings York back before the boot. Needs root and e2fsprogs.
"""
import json
import time

from disk_rig import Ext4, shell
from edge_rig import Edge
from rig import CONTROL, Cluster, run, wait


def main():
    with Cluster(["york", "leeds", "crewe"]) as c:
        york, leeds, _ = c.start()
        with Edge(c, "quarry", ["stock/"], [york, leeds]) as edge, Ext4(edge) as disk:

            def take():
                return edge.write("PATCH", "stock/pads", json.dumps({"n": {"$inc": -4}}), "docs", {"Idempotency-Key": "take-four"})

            def total():
                return leeds.get("stock/pads", "docs")[1]["doc"]["n"]

            york.patch("stock/pads", {"n": 10})
            c.level(c.members)
            edge.fill()
            shell("fsfreeze", "-f", edge.dir)
            try:
                shell("cp", "--sparse=always", disk.image, disk.image + ".old")
            finally:
                shell("fsfreeze", "-u", edge.dir)
            york.stop()
            leeds.put("stock/moved", b"yes")
            wait(lambda: edge.get("stock/moved")[0] == 200, 60, "the edge to move to Leeds")
            first = take()[0]
            wait(lambda: total() == 6, 20, "the write to reach Leeds")
            edge.kill()
            shell("umount", edge.dir)
            shell("mv", disk.image + ".old", disk.image)
            disk.mount()
            if CONTROL:
                york.start()
                c.level(c.members)
            edge.start()
            time.sleep(5)
            again = take()[0]
            wait(lambda: total() != 6, 3 if again != 200 else 0)
            if not CONTROL:
                york.start()
            wait(lambda: total() != 6, 30 if again == 200 else 1)
            return total() == 6, f"10 pads less 4 is {total()}; the write got {first}, and its retry, 5 s after the boot, {again}"


run(main)
