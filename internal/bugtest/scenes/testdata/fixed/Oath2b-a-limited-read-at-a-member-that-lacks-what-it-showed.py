"""A limited read's context covers what a hidden sibling had replaced, at a member that lacks the shown one (D6, B4).

A key has "pad fitted" everywhere. Cut-off York writes "note" beside it, and then replaces it by "pad refitted".
A read with limit=1 at York shows only "note". Deleting with that context at Leeds must leave "pad fitted".
"""

from edge_rig import values
from rig import Cluster, Setup, run


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = members = c.start()
        pad = york.put("k", "pad fitted")[1]["context"]
        c.level(members)
        c.cut([york])
        york.put("k", "note")
        york.put("k", "pad refitted", {"Depot-Context": pad})
        read = york.call("GET", "/v1/kv/k?limit=1")[1]
        if [s["value"] for s in read["siblings"]] != ["note"] or not read.get("partial"):
            raise Setup(f"the limited read gave {read}")
        code = leeds.write("DELETE", "k", None, headers={"Depot-Context": read["context"]})[0]
        left = values(leeds, "k")
        return "pad fitted" in left, f"a delete that was shown only 'note' got {code}; Leeds then has {left}"


run(main)
