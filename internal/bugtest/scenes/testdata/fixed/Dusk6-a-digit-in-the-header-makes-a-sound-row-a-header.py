"""A sound CSV stops at a row with two columns' names as values, even with --rejects, if any column's name has a digit (Ticket7 is back).

Promise: G40. 808161ee imports it, and so does 422ca083^, since a cell begins with a digit.

Cause: isAnotherHeader in internal/cli/datafile/csv.go lets one digit anywhere in the header excuse any digits in the row, even a pure number.

BUG_CONTROL=1 calls the last column km.
"""

from rig import CONTROL, Cluster, run


def main():
    with Cluster(["york"]) as c:
        (york,) = c.start()
        path = c.root + "/rows.csv"
        with open(path, "w") as f:
            f.write(f"wagon,kind,at,depot,{'km' if CONTROL else 'km2026'}\n1001,wagon,depot,York,5200\n1002,van,line,York,310\n")
        done = york.cli("import", path, "--key", "wagon/{wagon}", "--rejects", path + ".bad")
        keys = york.keys("wagon/", "docs")
        return len(keys) == 2, f"exit {done.returncode}, keys {keys}: {done.stderr.strip()[:160]}"


run(main)
