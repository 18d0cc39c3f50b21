"""The undoing of a mistake with a backup of release 1.0 stops with 5, and waits for increments that the cluster has long had.

Promise: D54 (the steps for undoing a mistake work). Rollout8b names only an edge's increments that were given up.

Trigger: release 1.0 folds a counter, which is added to again, backed up, and folded again. The cluster is upgraded by way of 1.1, and the document is deleted by mistake.
Seen: the import of the backup's export saves nothing of that chunk or later ones, and says to try again once the edits have come. They never will. --allow-behind gets past it.

Cause: the conversion names a sum that follows a fold by a hashed origin (ownOrigin in internal/datadir/migrate/counter.go), which no clock covers. The later
fold has absorbed it in the cluster, so lackingIncrements in internal/api/increments.go finds it neither in the record nor in the clock.

BUG_CONTROL=1 takes the backup after the last fold.
"""

import ops_rig
import rig


def main():
    with rig.Cluster(["york", "leeds", "crewe"], ops_rig.FAST, ops_rig.release("1.0")) as c:
        york, leeds, crewe = c.start()
        backup, lost = c.root + "/york.tar", c.root + "/lost.jsonl"

        def deliveries():
            for m in c.members:
                m.patch("stock", {"n": {"$inc": 10}})
            c.level(c.members)

        def fold():
            before = ops_rig.generation(c, york)
            ops_rig.install(c, c.program)
            c.level(c.members)
            deliveries()
            rig.wait(lambda: ops_rig.doc(york, "stock") and ops_rig.generation(c, york) not in (None, before), 60, "a fold")
            ops_rig.await_fold(c, "stock")

        deliveries()
        fold()
        deliveries()
        c.must(york.cli("backup", backup))
        fold()
        ops_rig.install(c, ops_rig.release("1.1"))
        ops_rig.await_fold(c, "stock")
        if rig.CONTROL:
            c.must(york.cli("backup", backup))
        ops_rig.install(c, rig.DEPOT)
        c.level(c.members)
        york.delete("stock", "docs")
        c.level(c.members)

        c.cut([crewe])  # which stands in for the spare with no network
        crewe.lose_disk()
        c.must(c.cli("restore", backup, "--dir", crewe.dir))
        c.must(crewe.start("--accept-stale-data").cli("export", lost))
        done = leeds.cli("import", lost)
        return done.returncode == 0, f"the import exits with {done.returncode}: {done.stderr.strip()}; the document is {ops_rig.doc(leeds, 'stock')}"


rig.run(main)
