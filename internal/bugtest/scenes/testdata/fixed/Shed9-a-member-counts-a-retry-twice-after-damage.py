"""D11, D26, G12: while `retries_in_doubt`, a retry gets its first answer or outcome_unknown. This is Disk9, at a member.

Trigger: a client behind a proxy, or in a browser, sends Idempotency-First-Attempt with its session, as api.md says. One bit goes bad
in each copy of the idempotency table, and the running member repairs that. It says retries_in_doubt, and still counts the retry again.
(W19 excuses a retry whose record has lost both copies, but this member knows that it has, and the same retry without the header is refused.)
Cause: kv/write.go, write.Retried, takes a key for fresh if its session is of the present incarnation. The repair drops the records
and begins no new one, as an edge's now does.
The control damages one copy.
"""

import hashlib

from disk_rig import *


def main():
    with Cluster(["york", "leeds"]) as c:
        york, _ = c.start()
        session = york.get("wagon/7", "docs")[2]["Depot-Session"]
        headers = {"Idempotency-Key": "exam", "Idempotency-First-Attempt": session, "Via": "1.1 proxy"}
        patch = {"exams": {"$inc": 1}}
        york.patch("wagon/7", patch, headers)
        c.must(york.cli("backup", os.path.join(c.root, "flush.tar")))
        record = hashlib.sha256(b"exam").digest()[2:14]
        with york.paused():
            copies = [(path, at) for path in tables(york) if (at := Path(path).read_bytes().find(record)) >= 0]
            if len(copies) != 2:
                raise Setup(f"{len(copies)} tables have the record")
            for path, at in copies[CONTROL:]:
                flip(path, at)
        c.must(york.cli("scrub"))
        conditions = list(york.conditions())
        code = york.write("PATCH", "wagon/7", json.dumps(patch), "docs", headers)[0]
        total = york.get("wagon/7", "docs")[1]["doc"]["exams"]
        return total == 1, f"with the conditions {conditions} the retry got {code}, and one increment counts as {total}"


run(main)
