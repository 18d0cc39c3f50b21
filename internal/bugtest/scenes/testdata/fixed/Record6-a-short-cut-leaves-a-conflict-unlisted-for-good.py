"""When `conflicts_lag_seconds` is 0, the list and the count of conflicts are exact (D10). A cut may cost time, but never a right answer (B16).

Steps. Three crews concurrently write a wagon's km: 5, 7 and `$max` 9, which merge to 9. Leeds is cut off for some seconds, far within the retention.
York takes 40,000 other edits, and among those the reading is taken back, by a delete with the context of its own write. That leaves 5 and 7 in conflict.
The line returns at 1.6 Mbit/s, and Leeds catches up from the log, with no state delta and no resync.

Expected: Leeds lists and counts the wagon, as York does.
Seen: Leeds shows the conflict in a read, but lists and counts none, with a lag of 0.

Cause. The root is that of Promise6 and View4: Conflicts.search passes over a record with no new version. But both of their cures act only after
a state delta or resync, and would miss this. suspects.notice drops even a Contested edit while late edits flood in, and leaves it to a sweep, which
does not begin until the flood has ended. By then the tombstone is stable, and a read settles it away. This may be the untraced lead
"an unlisted conflict after a cut shorter than the retention". A flood is late edits whose keys take a 256th of --memory in a round: about 1,000 here.

A possible cure: let a sweep merge every document with two values or more, or with a $max or $min in its history, whatever their dots.

BUG_CONTROL=1 leaves out the cut.
"""

from rig import *

KEY = "wagon/7"


def fill(m, prefix, batches):
    for n in range(batches):
        ops = [{"op": "put", "key": f"{prefix}{n:06d}-{i:04d}", "value": os.urandom(30).hex()} for i in range(1000)]
        if m.call("POST", "/v1/batch", json.dumps({"ops": ops}))[0] != 200:
            raise Setup("a batch was refused")


def listed(m):
    wait(lambda: m.status()["conflicts_lag_seconds"] == 0, 90, "an exact list at " + m.name)
    return len(m.call("GET", "/v1/docs?conflicts=true")[1]["items"]), m.status()["conflicts"]


def main():
    with Cluster(["york", "leeds"], flags=("--memory", "16MiB")) as c:
        york, leeds = c.start()
        missing = {"Depot-Context": york.get(KEY, "docs")[1]["context"]}
        york.patch(KEY, {"km": 5}, missing)
        york.patch(KEY, {"km": 7}, missing)
        reading = york.patch(KEY, {"km": {"$max": 9}}, missing)[1]["context"]
        c.level(c.members)
        if [listed(m) for m in c.members] != [(0, 0)] * 2:
            raise Setup("there is a conflict already")

        if not CONTROL:
            c.cut([leeds])
        fill(york, "part/", 10)
        if york.write("DELETE", KEY, None, "docs", {"Depot-Context": reading})[0] != 200:
            raise Setup("the delete was refused")
        fill(york, "exam/", 30)
        time.sleep(6)
        c.slow(york, leeds, 200000)
        c.heal()
        c.level(c.members, 90)
        if (
            not leeds.get(KEY, "docs")[1]["conflicts"]
            or leeds.status()["repair"]["state_deltas"] + leeds.status()["full_resyncs"]
        ):
            raise Setup("Leeds has no conflict, or has copied records")
        time.sleep(3)
        here, there = listed(york), listed(leeds)
        return here == there == (
            1,
            1,
        ), f"both read the conflict; with a lag of 0, (listed, counted) is {here} at York and {there} at Leeds"


run(main)
