"""B4, D24, D25: a patch's context has seen "nothing that others wrote meanwhile", and a field survives a concurrent delete.

Trigger: two programs patch one document at York by turns, some 68 times, each with the context of its own last answer.
The tracker never reads, so it has never seen the fitter's field. During a short cut it deletes the document at Leeds.
Leeds drops the fitter's field too, and answers 404. After the cut the field is back, by the fitter's next patch.
If York loses its disk first, as here, the field is gone for good, though its value had been confirmed on all three disks.
Cause: Draft.joinFragments closes the gaps in a context of over 64 ranges. It then covers others' values that York has seen
replaced, but not their replacements. Another member may hold the first without the second.
The control takes 40 turns.
"""

from rig import *


def main():
    with Cluster(["york", "leeds", "hull"]) as c:
        york, leeds, _ = c.start()
        keys = [f"wagon/{turns}" for turns in ([40] if CONTROL else range(64, 72))]
        contexts = {}

        def write(key, field, value):
            headers = {"Depot-Context": contexts[key, field]} if (key, field) in contexts else {}
            contexts[key, field] = york.patch(key, {field: value}, headers)[1]["context"]

        for key in keys:
            for turn in range(int(key.split("/")[1])):
                write(key, "brakes", f"exam {turn}")
                write(key, "position", turn)
        c.level(c.members)
        c.cut([york])
        for key in keys:
            write(key, "brakes", "last exam")
            write(key, "position", 0)
            code = leeds.write("DELETE", key, None, "docs", {"Depot-Context": contexts[key, "position"]})[0]
            if code not in (200, 428):
                raise Setup(f"the delete got {code}")

        def lacking(member):
            return [key for key in keys if "brakes" not in (member.get(key, "docs")[1]["doc"] or {})]

        during = lacking(leeds)
        york.lose_disk()
        c.heal()
        york.start()
        c.level(c.members)
        return not during, f"documents without the fitter's field: at Leeds in the cut {during}, and for good {lacking(york)}"


run(main)
