"""A salvage that is run again at the same member, as the runbook allows, doubles one value and brings a deleted one back.

Promises: D36 (safe to repeat), B10, B14. Known16 needs the operator's slip of salvaging at two members. Here every run is at York.

Steps:
1. York's folder, with two unsent values, is set aside, and York refills.
2. Its line drops again. The folder is salvaged with --force, and York takes its nightly backup. Then its disk is lost.
3. York refills, and the archived folder is salvaged again. A crew deletes one of the two values.
4. Later Leeds loses its disk, and gets York's backup.

Expected: one value of wagon/1, and none of wagon/2. Seen: two and one, at every member.

Cause: each run makes its own copy, under one label. The ban names only the original's dot (salvage/enter.go, bans), and a delete
removes only the copy that it saw. Known16's cure, to show only the first of a label, would leave the deleted value back.

BUG_CONTROL=1 takes the backup before the first salvage.
"""

from known_rig import values
from ops_rig import *


def main():
    with Cluster(["york", "leeds", "crewe"], FAST) as c:
        york, leeds, crewe = c.start()
        backup, listed = os.path.join(c.root, "york.tar"), os.path.join(c.root, "salvaged.jsonl")
        leeds.put("notice/1", b"open")
        c.level(c.members)
        c.cut([york])
        york.put("wagon/1", b"fit"), york.put("wagon/2", b"fit")
        set_aside(york)
        c.heal()
        york.start()
        c.level(c.members)

        c.cut([york])
        c.must(york.cli("backup", backup))
        c.must(york.cli("salvage", "data.old", "--force", "--list", listed))
        if not CONTROL:
            c.must(york.cli("backup", backup))
        york.lose_disk()
        c.heal()
        york.start()
        c.level(c.members)
        c.must(york.cli("salvage", "data.old", "--list", listed))
        york.delete("wagon/2")
        c.level(c.members)

        leeds.lose_disk()
        c.must(c.cli("restore", backup, "--dir", leeds.dir))
        leeds.start()
        c.level(c.members)
        seen = values(crewe, "wagon/1"), values(crewe, "wagon/2")
        return seen == (["fit"], []), "at Crewe, wagon/1 has {}, and the deleted wagon/2 has {}".format(*(seen))


run(main)
