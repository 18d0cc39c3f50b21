"""A limited read's context covers what the siblings that it left out had replaced (D6, B4).

A key has the siblings "note" and "pad fitted" everywhere. York is cut off, and a crew there replaces the second by
"pad refitted". A read with limit=1 at York shows only "note". Deleting with that context at Leeds must remove only "note".
If it took "pad fitted" too, Leeds would say 404 for the whole cut, and for good once York's disk is lost.

BUG_CONTROL=1 leaves out the replacement.
"""

from edge_rig import values
from rig import CONTROL, Cluster, Setup, run


def main():
    with Cluster(["york", "leeds", "crewe"]) as c:
        york, leeds, _ = members = c.start()
        york.put("k", "note")
        pad = york.put("k", "pad fitted")[1]["context"]
        c.level(members)
        c.cut([york])
        if not CONTROL:
            york.put("k", "pad refitted", {"Depot-Context": pad})
        read = york.call("GET", "/v1/kv/k?limit=1")[1]
        if [s["value"] for s in read["siblings"]] != ["note"] or not read.get("partial"):
            raise Setup(f"the limited read gave {read}")
        code = leeds.write("DELETE", "k", None, headers={"Depot-Context": read["context"]})[0]
        during = values(leeds, "k")
        york.lose_disk()
        c.heal()
        york.start()
        c.level(members)
        after = [values(m, "k") for m in members]
        held = all("pad fitted" in shown for shown in [during, *after])
        return held, f"a delete that was shown only 'note' got {code}; Leeds then has {during}; after York's refill: {after}"


run(main)
