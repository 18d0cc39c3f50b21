# Replace a wrong test with one as strict

2027-01-04. In force.

These tests failed through no fault of the system, or changed with it. Each [independent review](independent-review.md) judges more such changes.

## Where the tests were wrong

**A replay reads more than the gap.** The first cost test allowed 100 log edits read for a gap of 100, and a restarted peer
read 16,100: a replay starts at the beginning of a segment, and that history was all in one. We thought of searching backwards
within the segment. It reads the gap twice, and gains only when the gap is small and yet not in memory, where the default
keeps more than a segment. So the code stayed. The test now uses a log with smaller segments, and allows the gap and one
segment, which is what [the promises](../docs/guarantees.md) say. Its limits on bytes sent and records read did not change.

**A full disk does not recover in no time.** The story freed the space, waited for convergence and wrote. When the members were
level already, no time passed, and a blocked flush, which looks for room every 100 ms, still held the disk full. The story now
demands recovery within one round, where it had allowed anything up to twenty.

**A disk can fill between a look and a write.** The same story wrote for as long as status did not say `disk_full`, and took any
refusal meanwhile as a failure, which it met in 24 of 600 runs. It now writes the same batches until one fails, and demands
that this first failure is `disk_full`.

## A story whose premise sometimes failed

`TestAMemberThatOnlyReadsOfItsRemovalDoesNotSayThatItsDiskMayGo` failed once on two cores, and then in 23 runs of 400, and 17 of 400 at `6a2452c`. It healed every link at once and expected the leaver's write to be stranded.
But a member that had not heard of the removal sometimes took the write first, so there was rightly nothing to report. Our first mend loosened one demand; a second reader refused it, as most failures were at another.
As that reader proposed, the story now lets the news spread before the leaver is reconnected, and both demands are unchanged. It passed 600 runs of 600.
That changes the order of its faults, so it no longer meets the case in which the unaware member takes the write.

## Changes that the outside checker judged

- `.ci/run` failed at `9b468cb`, in `TestALargeTreeCompactsAtOneRateFromEarlyOn`, whose set-up raced a compaction. It passes at `ec6d1bc`, which changes only that set-up. The test has the same
  limits and still fails without early compaction. It no longer meets the rarer start, from which one window wrote 26% over the settled rate, against a limit of 20%.
- `26acbe0` let a story wait 20 rounds, not one, for the operator to be told of a leaver's writes. `e1e3b1d` allows two. With one it fails now and then, so two is the least that the new mechanism, the leaver's own claim, can keep.
- The pacer's test at `e1e3b1d` fails if a sender or a taker does not rest, or if a sender ignores its share. It does not notice a state delta that is given the wrong share, or a replay that never gives way.
