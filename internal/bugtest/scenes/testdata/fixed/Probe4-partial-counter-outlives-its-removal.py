"""B5, D27: setting or removing a counter replaces what the read had shown. data-model.md: "Remove or overwrite the fields that it shows".

Trigger: View10c's. A cut takes a document past 32 MiB. Each depot had set two counters to 100, and another had added 1.
The partial read shows 101 for each. One patch with its context removes the photo, removes one counter and sets the other to 50.
It gets 200, but the removed counter then reads 100, and the other is in conflict between 50 and 100.
Cause: Document.findBases shows a base from a patch that the merge left out, and the read's context does not cover it.
Before View10c's fix that base was not shown, so it was right to keep it.
The control saves each photo once.
"""

from rig import *


def main():
    with Cluster(["york", "leeds", "crewe", "derby"]) as c:
        members = c.start()
        york, photo = members[0], os.urandom(450000).hex()

        def seen(m):
            return {"Depot-Context": m.get("w", "docs")[1]["context"]}

        for m in members:
            c.cut([m])
        for i, m in enumerate(members):
            old = seen(m)
            for _ in range(1 if CONTROL else 16):
                m.patch("w", {"photo": photo}, old)
            m.patch("w", {f"pads{i}": 100, f"discs{i}": 100}, old)
            members[i - 1].patch("w", {f"pads{i}": {"$inc": 1}, f"discs{i}": {"$inc": 1}})
        c.heal()
        c.level(members, 60)
        item = york.get("w", "docs")[1]
        shown = {k: v for k, v in item["doc"].items() if k != "photo"}
        if list(shown.values()) != [101] * 8:
            raise Setup(f"the read showed {shown}")
        want = {k: 50 for k in shown if k.startswith("pads")}
        york.patch("w", {"photo": None, **dict.fromkeys(shown), **want}, {"Depot-Context": item["context"]})
        item = york.get("w", "docs")[1]
        now = {k: v for k, v in item["doc"].items() if k != "photo"}
        conflicts = {x["path"]: [v["value"] for v in x["values"]] for x in item["conflicts"]}
        return now == want, f"every counter read 101; after removing discs and setting pads to 50: {now}, conflicts {conflicts}"


run(main)
