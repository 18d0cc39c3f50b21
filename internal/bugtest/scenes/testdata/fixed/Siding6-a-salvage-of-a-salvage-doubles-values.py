"""D36, D37: a salvage is safe to repeat, and recovered edits are not doubled. Tool7 is called fixed, and shows if the first run's disk is salvaged.

Trigger: York salvages data.old while it is cut off, and that disk is set aside too. data.old is salvaged again, and later the second folder.
Every value then shows twice at every member, for good, and counts as a conflict.
Cause: salvage/doubles.go sweeps only if two receipts share an edit. The last run's receipt has the copies' dots, and not their originals'.
The control names both folders in one run.
"""

from known_rig import *
from ops_rig import FAST, set_aside


def main():
    with Cluster(["york", "leeds", "hull"], FAST) as c:
        york, _, hull = c.start()
        c.cut([york])
        york.put("wagon/7", "fit")
        set_aside(york)
        c.heal()
        york.start()
        c.level(c.members)
        c.cut([york])
        c.must(york.cli("salvage", "data.old", "--force"))
        york.stop()
        os.rename(york.data, york.data + ".two")
        c.heal()
        york.start()
        c.level(c.members)
        for folders in [["data.old", "data.two"]] if CONTROL else [["data.old"], ["data.two"]]:
            c.must(york.cli("salvage", *folders))
        c.level(c.members)
        return bool(wait(lambda: values(hull, "wagon/7") == ["fit"], 10)), f"Hull shows {values(hull, 'wagon/7')}"


run(main)
