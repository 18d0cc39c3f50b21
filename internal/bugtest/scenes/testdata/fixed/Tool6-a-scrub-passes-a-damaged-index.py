"""`depot scrub` says "found no damage" while an index's table is damaged, and leaves it for a client's query to meet.

Promises: D35 ("The scrubber finds damage"), and cli.md (it "checks all that a member has stored").

Steps: an index is built, and the member is stopped. One bit of the index's table is flipped. The member is started, and scrubbed.
Expected: the scrub finds the damage, or the table has been replaced.
Seen: it exits with 0, "found no damage", and the bad table is still in use. By hand, it also passes a flipped bit in log/synced,
standing.json, roster.json and an index's manifests, and it mends the store's manifests without counting them.

Cause: node/scrub/scrub.go, pass, reads only the store and the log's segments.

BUG_CONTROL=1 flips the bit in a table of the store.
"""

import glob

from known_rig import *


def main():
    with Cluster(["york", "leeds"], ("--gossip-interval", "100ms")) as c:
        york, _leeds = c.start()
        batch(york, [{"op": "patch", "key": f"part/{i:04d}", "patch": {"batch": noise(12)}} for i in range(1000)])
        c.must(york.cli("index", "create", "by-batch", "--prefix", "part/", "/batch", "--wait"))
        c.level(c.members)
        c.must(york.cli("backup", os.path.join(c.root, "flush.tar")))
        york.stop()
        table = max(
            tables(york) if CONTROL else glob.glob(os.path.join(york.data, "indexes", "*", "*.sst")),
            key=os.path.getsize,
        )
        flip(table, os.path.getsize(table) // 2)
        york.start()
        c.level(c.members)
        said = york.cli("scrub").stdout.strip()
        time.sleep(2)
        missed = york.status()["damage"]["found"] == 0 and "no damage" in said and os.path.exists(table)
        return not missed, "the scrub said {!r}, and the damage was {}".format(said, "missed" if missed else "found")


run(main)
