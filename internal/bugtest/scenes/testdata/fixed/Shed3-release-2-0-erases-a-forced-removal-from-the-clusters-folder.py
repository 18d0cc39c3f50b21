"""D46, B19: a removed member is shut out, for good after --force. Known17 shows again.

Trigger: after a forced removal, somebody runs `member add` with the program of release 2.0 in the cluster's folder. The command is
even repeated with this release. York then loses its disk, and is rebuilt from that folder while the stolen Derby is in reach.
Cause: "banned" was added to cluster.json under the same format number, so 2.0 reads the file, and writes every identity without it.
admin/cluster.json still has the ban, but Authority.Relist and reissue take it only from the identity itself, so nothing mends it.
The control runs the first `member add` with this release.
"""

from ops_rig import *


def main():
    with Cluster(["york", "leeds", "derby"], flags=FAST) as c:
        york, leeds, derby = c.start()
        york.put("wagon/7", "hot axle box", {"Depot-Copies": "3"})
        c.cut([derby])
        c.must(york.cli("member", "remove", "derby", "--force"))
        hull = Member(c, "hull")
        c.members.append(hull)
        c.cut([derby])
        for program in (DEPOT if CONTROL else release("2.0"), DEPOT):
            c.must(york.cli("member", "add", "hull", hull.address, program=program))
        hull.install()
        c.level([york, leeds, hull.start()])
        derby.delete("wagon/7")

        york.kill()
        shutil.rmtree(york.dir)
        york.install()
        c.heal()
        c.cut([leeds, hull])
        york.start()
        time.sleep(8)
        c.heal()
        c.cut([derby])
        c.level([york, leeds, hull], 60)
        codes = {m.name: m.get("wagon/7")[0] for m in (york, leeds, hull)}
        return set(codes.values()) == {200}, f"Derby deleted wagon/7 after its forced removal, and it now reads {codes}"


run(main)
