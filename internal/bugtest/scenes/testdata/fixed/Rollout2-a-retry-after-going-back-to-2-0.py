"""A member that goes back to 2.0 answers the retry of a write that it has made with a plain 422.

Promises: D2 and D11.

Steps: York makes an increment under an idempotency key. It is restarted with 2.0, and gets the retry.

Cause: kv/idempotency.go, StoredFingerprint, had the sender where 2.0 expects only the ops.

BUG_CONTROL=1 restarts with this version.
"""

import os

import rig


def main():
    with rig.Cluster(["york"]) as c:
        (york,) = c.start()
        request = ("PATCH", "stock/pads", '{"count": {"$inc": 4}}', "docs", {"Idempotency-Key": "job-7"})
        first = york.write(*request)
        york.stop()
        york.start(program=rig.DEPOT if rig.CONTROL else os.environ["DEPOT_2_0"])
        code, body, _ = york.write(*request)
        if body.get("dot") != first[1]["dot"]:
            return False, f"the retry got {code} {body.get('code')}"
        york.stop()
        york.start()
        again = york.write(*request)[1].get("dot")
        reset = york.write("PATCH", "stock/pads", '{"count": 1}', "docs", {"Depot-Context": body["context"]})[0]
        doc = york.get("stock/pads", "docs")[1]["doc"]
        return again == body["dot"] and doc == {"count": 1}, f"upgraded again, 2.0's context got {reset} and left {doc}"


rig.run(main)
