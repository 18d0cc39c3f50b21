"""B15 and D42: history is dropped once every member has it, and deleted records give their space back. D52: status is true.

Two members, no fault. 300,000 work orders are made, each with one `$inc`, and then all are deleted.
Expected: the store shrinks, as it does when the same field is a plain number (BUG_CONTROL=1).
Seen: every deleted order keeps about 90 bytes for ever, `tombstones` says 0, and a scan of the empty store reads them all.
The data model mentions "20 to 34 bytes ... even after a delete", but the key and the record stay too. This is the brief's
"history that is never trimmed", for any application that counts something in records which it later deletes.

Cause: a header's counter table is kept "for ever" (docs/protocol.md, Records), so such a record is never dropped.
A lead: drop an entry once it is stable and its offset has reached its sum, if need be only after its origin has retired. An
old context's offset for a dot that the clock covers, and that the table lacks, must then replace nothing. Model it first.
"""

from rig import *

ORDERS = 300_000


def batch(member, ops):
    code, answer, _ = member.call("POST", "/v1/batch", json.dumps({"ops": ops}))
    if code != 200:
        raise Setup(f"a batch: {code} {answer}")


def main():
    with Cluster(["york", "leeds"]) as c:
        york, leeds = c.start()
        order = {"status": "open", "hours": 3 if CONTROL else {"$inc": 3}}
        for _ in range(ORDERS // 1000):
            batch(york, [{"op": "patch", "key": "order/" + os.urandom(12).hex(), "patch": order} for _ in range(1000)])
        after = ""
        while after is not None:
            page = york.call("GET", "/v1/docs?limit=1000" + (after and "&after=" + after))[1]
            if page["items"]:
                batch(york, [{"op": "delete_doc", "key": i["key"], "context": i["context"]} for i in page["items"]])
            after = page.get("next")
        c.level(c.members)
        york.stop()  # Its origin ends, and may retire.
        york.start()
        c.level(c.members)
        held = wait(lambda: leeds.status()["store_bytes"] < 20 * ORDERS and leeds.status()["tombstones"] == 0, 100)
        status = leeds.status()
        return bool(
            held
        ), "with all {} orders deleted, the store has {} bytes for each, and says that it has {} tombstones".format(
            ORDERS, status["store_bytes"] // ORDERS, status["tombstones"]
        )


run(main)
