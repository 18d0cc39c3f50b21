"""B17, B7, D33: a node that comes back with an old disk catches up before it answers. W10 and W26 admit this.

Trigger: a member and an edge are booted from yesterday's image of their disk while they are cut off. Both answer 200
with a value that they had replaced. It needs root, for a loop device.
Cause: the marker file's inode and birth time are part of the image, and no peer or session says otherwise.
BUG_CONTROL=1 keeps the present disk.
"""

from edge_rig import *


def sh(*words):
    if subprocess.run(words, capture_output=True, check=False).returncode:
        raise Setup(f"{words} failed")


def main():
    with Cluster(["york", "leeds"]) as c, Edge(c, "quarry", ["w/"], c.members[1:]) as edge:
        york, leeds = c.members
        image, disk = c.root + "/image", c.root + "/disk"
        os.mkdir(disk)
        sh("truncate", "-s", "1G", image)
        sh("mkfs.ext4", "-q", image)
        sh("mount", "-o", "loop", image, disk)
        try:
            for site in (york, edge):
                site.dir = shutil.move(site.dir, disk)
            leeds.start()
            for value in ("old", "new"):
                york.start()
                c.level(c.members)
                edge.fill()
                york.put("w/1", value, context(york, "w/1"))
                wait(lambda value=value: values(edge, "w/1") == [value], 20, "the edge")
                york.stop()
                edge.stop()
                sh("sync", "-f", disk)  # umount writes nothing while another mount namespace has the disk too
                sh("umount", disk)
                if value == "old":
                    sh("cp", "--sparse=always", image, image + ".old")
                elif not CONTROL:
                    os.replace(image + ".old", image)
                sh("mount", "-o", "loop", image, disk)
            c.cut([york])
            edge.cut()
            seen = {s.name: wait(lambda s=s: values(s, "w/1"), 5) for s in (york.start(), edge.start())}
            return ["old"] not in seen.values(), f"after showing 'new', they show {seen}"
        finally:
            york.kill()
            edge.kill()
            sh("umount", disk)


run(main)
