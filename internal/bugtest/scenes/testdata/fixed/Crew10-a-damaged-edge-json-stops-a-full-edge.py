"""An edge on a full disk does not start if edge.json has a bad byte, so its outbox is not sent. (The export works.)

Promise: B2, D67; edges.md: a full edge "answers reads and sends its writes". Disk3 and Edge12 are each called fixed.

Trigger: two faults. Another program fills the disk, and one byte of data/edge.json is damaged.

Cause: claimFolder (internal/edge/folder.go) has checked the contents, but forgives only BadInode when it saves the file again.

BUG_CONTROL=1 leaves out the damage. It mounts a tmpfs.
"""

import contextlib

from edge_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        with Edge(c, "quarry", ["wagon/"], [york]) as edge:
            edge.small_disk("48m")
            edge.fill().cut()
            edge.put("wagon/7", "stopped")
            edge.stop()
            with contextlib.suppress(OSError), open(edge.data + "/filler", "wb", 0) as f:
                while True:
                    f.write(bytes(4096))
            if not CONTROL:
                with open(edge.data + "/edge.json", "r+b") as f:
                    f.seek(20)
                    f.write(b"#")
            edge.heal()
            edge.start()
            sent = wait(lambda: values(york, "wagon/7"), 15)
            return bool(sent), f"York has {sent}; the edge last said: {Path(edge.log).read_text().splitlines()[-1]}"


run(main)
