"""View2 is still there at the first start on a folder that release 2.0 wrote ($DEPOT_2_0).

Promises: D18 (positions survive restarts) and G11 (edits stay a minute longer while the feed is read).

Steps: those of View2, but the restart is the upgrade. Expected: the reader gets its 50 edits. Seen: 410 position_gone.

Cause: loadReaders (internal/view/feed/keep.go) goes by a file that 2.0 never wrote.

A possible cure: let the first start on such a folder, or simply every start, count as a read.

BUG_CONTROL=1 runs the new build throughout.
"""

from view_rig import *


def main():
    with Cluster(["york", "leeds"], flags=(), program=DEPOT if CONTROL else os.environ["DEPOT_2_0"]) as c:
        york, _leeds = c.start()
        c.level(c.members)
        position = ok(changes(york, after="now"), "the feed")["next"]
        due = time.time() + 20
        time.sleep(2)
        for i in range(50):
            york.patch(f"wagon/{i}", {"status": "fit"})
        york.stop()
        york.start(program=DEPOT)
        c.level(c.members)
        if time.time() > due + 20:
            raise Setup("the steps took too long")
        time.sleep(max(due - time.time(), 0))
        code, page = changes(york, after=position)
        if code not in (200, 410):
            raise Setup(f"the feed: {code} {page}")
        return code == 200 and len(page["changes"]) == 50, "20 s after its last call, the reader got {} with {}".format(
            code, page.get("code") or "{} edits".format(len(page["changes"]))
        )


run(main)
