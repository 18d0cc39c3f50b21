"""A sheet with a two-line heading, imported again after the upgrade, gives every record a second field, with the value that a crew replaced.

Promise: D54, and cli.md: an import that is run again skips what is there, and names a conflict with a crew's value.

Steps: release 2.0 imports a CSV whose heading "Wheel (mm)" has CR LF in it. A crew corrects a wheel from 920 to 890. The tested program
imports the same file.

Expected: one field for the column, in conflict. Seen: the record has "Wheel\\n(mm)": 890 and "Wheel\\r\\n(mm)": 920, which look alike. No conflict is named.

Cause: Client8's fix keeps the CR in headings too. User3's fix (adoptLineEnds, internal/cli/bulk/cells.go) covers only cells' values.

BUG_CONTROL=1 has a space in the heading. The script needs release 2.0 in $DEPOT_2_0.
"""

from rig import *


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        with open(sheet := os.path.join(c.root, "wheels.csv"), "wb") as file:
            file.write(b'serial,"Wheel%s(mm)"\r\nW7,920\r\n' % (b" " if CONTROL else b"\r\n"))
        load = ("import", sheet, "--key", "wheel/{serial}")
        c.must(york.cli(*load, program=os.environ["DEPOT_2_0"]))
        record = york.get("wheel/W7", "docs")[1]
        (field,) = set(record["doc"]) - {"serial"}
        york.patch("wheel/W7", {field: "890"}, {"Depot-Context": record["context"]})
        said = c.must(york.cli(*load))
        doc = york.get("wheel/W7", "docs")[1]["doc"]
        return set(doc) <= {"serial", field}, f"the import said {said.stdout.strip()!r}, and the record is {doc}"


run(main)
