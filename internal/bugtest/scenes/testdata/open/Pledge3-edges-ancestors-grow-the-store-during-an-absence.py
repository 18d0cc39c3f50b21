"""While one member is away, a record grows with each start of an edge that writes it, so even a compacted store reaches several times its size.

Promise: D57 ("While a member is away, the others' stores stay under 1.6 times their size, however often records are edited").
Nothing is deleted, and there is no counter, sibling or conflict.

Trigger: Crewe is down. An edge replaces each of 1,000 values of 200 bytes once in each of 16 starts. Each opening of a tablet is such a
start, and as many different edges or tablets should do the same. To leave out garbage, the size is that of a fresh copy at Leeds.
Seen: over twice its size before. After 30 starts it is four times, and seven with values of 100 bytes. With Crewe up it stays under 1.6.

Cause (read, not traced): a version that an edge wrote lists up to AncestorsMax = 64 ancestors of some 12 bytes, one for each stream
(internal/causal/ancestry.go, internal/edge/parent/ancestors.go), and inherits none only once its record is settled, which no edited record
is during an absence. `gone` was capped at two entries for this very reason. The test behind D57 has no edge.

BUG_CONTROL=1 leaves Crewe up.
"""

import base64
import json
import os
import time

import edge_rig
import rig

KEYS = [f"wagon/{i:06d}" for i in range(1000)]


def replace_all(edge, far):
    read = edge.call("POST", "/v1/read", json.dumps({"values": KEYS}))[1]["values"]
    ops = [{"op": "put", "key": r["key"], "context": r["context"], "value": base64.b64encode(os.urandom(150)).decode()} for r in read]
    code, body, _ = edge_rig.batch(edge, ops)
    if code != 200:
        raise rig.Setup(f"a batch: {code} {body}")
    rig.wait(lambda: edge_rig.values(far, KEYS[-1]) == [ops[-1]["value"]], 30, "the batch to arrive")
    time.sleep(0.6)
    edge.stop()
    edge.fill()


def fresh_size(member, source):
    time.sleep(2)
    member.lose_disk()
    member.start()
    rig.wait(lambda: member.status()["clock_digest"] == source.status()["clock_digest"], 30, "the copy")
    time.sleep(1)
    return member.status()["store_bytes"]


def main():
    with rig.Cluster(["york", "leeds", "crewe"]) as c:
        york, leeds, crewe = c.start()
        with edge_rig.Edge(c, "quarry", ["wagon/"], [york]) as edge:
            edge.fill()
            for _ in range(2):
                replace_all(edge, leeds)
            before = fresh_size(leeds, york)
            c.level(c.members)
            if not rig.CONTROL:
                crewe.kill()
            for _ in range(16):
                replace_all(edge, leeds)
            after = fresh_size(leeds, york)
            return after < 1.6 * before, f"a fresh copy of the store had {before} bytes, and now has {after}: {after / before:.1f} times"


rig.run(main)
