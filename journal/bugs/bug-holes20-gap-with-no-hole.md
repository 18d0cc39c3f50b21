# Holes20: a walk passed over a block of which the store had no hole

2027-01-06. Fixed.

**How it showed.** Found by the test suite: `TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion` failed once in CI, with a key that lacked its version and was in no hole.
An independent tester had read the same fault in the walks of a rename, of `mendSide`, of `removeUnsent` and of `putBack`.

**Cause.** A lenient walk goes on past a block that it cannot read, and its caller counts on the store to have a hole there. The store made none in a table that had been compacted away since the walk began.
The first fix of [Holes18](bug-holes18-block-that-fails-once-rewritten.md) did the same for a table that was only about to be, so a walk that began after a scrub could meet the gap too.
With yields put into a compaction, 6 runs of 6 failed. Each time the walk had met a hole at that key, and the store had none before it or after.

**Fix.** A block of a table that is in use always becomes a hole, under the lock of [Holes19](bug-holes19-repair-during-a-compaction.md).
A lenient walk that cannot read a block of a table that is gone ends with an error that passes, as when the disk fails all its reads. No caller has a check of its own.

**Tests.** `TestDamageThatAScrubHasMetIsAHoleOrGone` and `TestALenientWalkFailsAtABlockThatHasBeenCompactedAway`. The model is as it was.

**Cost.** The work of such a walk is begun again. No format changes.
