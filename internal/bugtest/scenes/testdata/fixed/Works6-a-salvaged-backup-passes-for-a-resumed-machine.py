"""A salvage of a folder that nobody can judge must not hold back a sound folder's unsent writes (B2, B19, D43).

York is backed up while it has an unsent edit, and goes on writing. Leeds' disk is refilled, so it has no hashes. York, cut off, takes a write and two deletes,
and its folder is set aside. The backup is restored, and that folder is set aside too. York is refilled, and the restored folder is salvaged first.
"""

import os

import ops_rig
import rig


def main():
    with rig.Cluster(["york", "leeds"], ops_rig.FAST) as c:
        york, leeds = c.start()
        backup = c.root + "/york.tar"
        c.cut([york])
        york.put("wagon/1", "fit")
        c.must(york.cli("backup", backup))
        york.put("wagon/2", "fit")
        c.heal()
        c.level(c.members)
        leeds.lose_disk()
        leeds.start()
        c.level(c.members)
        c.cut([york])
        york.put("wagon/3", "unsent")
        york.delete("wagon/1")
        york.delete("wagon/2")
        ops_rig.set_aside(york)
        c.must(c.cli("restore", backup, "--dir", york.dir))
        york.start().stop()
        os.rename(york.data, york.dir + "/restored.old")
        c.heal()
        york.start()
        c.level(c.members)
        runs = [["restored.old"], ["data.old"]]
        said = [c.must(york.cli("salvage", *names, "--json", "--list", c.root + "/list")).stdout.strip() for names in runs]
        c.level(c.members)
        codes = [leeds.get(key)[0] for key in ("wagon/3", "wagon/2", "wagon/1")]
        return codes == [200, 404, 404], f"the unsent write and the deleted records answer {codes}; the salvages said {said}"


rig.run(main)
