"""In a cluster whose generation is not 0, a write at an empty disk that was started with --accept-stale-data never spreads, and stops its member.

Promises: B2 (an acknowledged write reaches every replica "with no help from an operator"), B6, and the runbook's "A member stays
syncing": "Answering early loses no edit". W3 does not apply: nothing was damaged or given up.

Steps:
1. A cluster that had counters under release 1.0 is upgraded as docs/upgrade.md says. Its folds give it a generation other than 0,
   for good. (So would one `damage give-up` at any time in its past.)
2. Leeds loses its disk while its link is down. So that its crews can work, it starts with --accept-stale-data, and takes a write.
3. The link returns.

Expected: the write reaches York, and Leeds resyncs and is ready. That is what happens in generation 0.
Seen: Leeds says old_generation, "this data folder is from before the cluster gave up some damaged records", of a folder made a minute
ago. It answers 503 for good, and the write reaches nobody unless an operator sets the folder aside, refills Leeds, and salvages it.

Cause: nodestate.State.Accept clears Refill, and the first write makes the clock not blank. So replication/generation.go,
holdsNothing, is false, and hearGeneration marks the disk Superseded in place of adopting the generation.

Possible cure: let a member adopt a generation for as long as it holds only edits that it has made since its disk was empty.

BUG_CONTROL=1 has no counter, so the generation is 0.
"""

from ops_rig import *


def main():
    with Cluster(["york", "leeds", "crewe"], FAST, release("1.0")) as c:
        york, leeds, _crewe = c.start()
        york.put("wagon/1", b"fit")
        if not CONTROL:
            for _ in range(2):
                install(c, release("1.0"))
                c.level(c.members)
                for m in c.members:
                    m.patch("stock/pads", {"count": {"$inc": 1}})
            await_fold(c, "stock/pads")
        for program in (release("1.1"), DEPOT):
            install(c, program)
            c.level(c.members)

        c.cut([leeds])
        leeds.lose_disk()
        leeds.start("--accept-stale-data")
        wait(leeds.ready, 10)
        code = leeds.write("PUT", "wagon/2", b"pads replaced")[0]
        if code != 200:
            return True, f"Leeds refused the write with {code}"
        c.heal()
        held = wait(lambda: york.get("wagon/2")[0] == 200 and leeds.get("wagon/1")[0] == 200, 30)
        return (
            bool(held),
            "up to 300 rounds after the link returned, the acknowledged write answers {} at York and {} at Leeds, whose conditions are {}".format(
                york.get("wagon/2")[0], leeds.get("wagon/2")[0], sorted(leeds.conditions())
            ),
        )


run(main)
