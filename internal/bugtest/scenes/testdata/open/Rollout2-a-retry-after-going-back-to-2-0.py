"""A member that goes back to 2.0 answers the retry of a write that it has made with a plain 422.

Promises: D2 and D11.

Steps: York makes an increment under an idempotency key. It is restarted with 2.0, and gets the retry.

Cause: kv/idempotency.go, StoredFingerprint, has the sender where 2.0 expects only the ops.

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
        if york.proc.poll() is not None:
            return True, "2.0 refuses the folder"
        code, body, _ = york.write(*request)
        held = body.get("dot") == first[1]["dot"] or bool(body.get("in_doubt"))
        return held, f"the retry got {code} {body.get('code')}, and York has {york.get('stock/pads', 'docs')[1]['doc']}"


rig.run(main)
