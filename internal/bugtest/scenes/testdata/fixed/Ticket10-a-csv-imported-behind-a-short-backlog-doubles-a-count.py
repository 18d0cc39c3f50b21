"""A CSV's count is doubled at a member that is a few seconds behind on one slow line, though most members had the increment.

Promise: G40 (import "spares counters with increments"), and api.md's in_touch_seconds: "how long ago the site surely had
all that most members had". Buffer1 is called fixed. This is not Buffer1b: nobody is cut off, and two of three have the increment.

Steps: York's line to Hull carries 20 kB/s. Hull takes 120 kB of writes, and then adds 4 to a counter. Once Leeds has that,
a CSV with the count 4 is imported at York. It passes within a round, and the count ends as 8.

Cause: CaughtUpAt (internal/replication/protocol/caughtup.go) goes by Leeds's prompt heartbeats, and subtracts only arrears that are overdue.
SurelyInTouchAt passes that time on, though those heartbeats name edits that York lacks.

BUG_CONTROL=1 leaves the line fast.
"""

import os
import time

import rig


def main():
    with rig.Cluster(["york", "hull", "leeds"], ()) as c:
        york, hull, leeds = c.start()

        def count(site):
            return (site.get("stock/pads", "docs")[1].get("doc") or {}).get("count")

        path = os.path.join(c.root, "stock.csv")
        with open(path, "w") as f:
            f.write("id,count\npads,4\n")
        if not rig.CONTROL:
            c.slow(york, hull, 20_000)
        for i in range(10):
            hull.put(f"photo/{i}", os.urandom(12_000))
        hull.patch("stock/pads", {"count": {"$inc": 4}})
        rig.wait(lambda: count(leeds) == 4, 10, "Leeds to have the increment")
        time.sleep(0.2)
        began = time.time()
        done = york.cli("import", path, "--key", "stock/{id}", "--number", "count")
        took = time.time() - began
        c.rates.clear()
        c.level(c.members)
        counts = [count(m) for m in c.members]
        return counts == [4] * 3, f"the import exited with {done.returncode} after {took:.1f} s, and the counts are {counts}"


rig.run(main)
