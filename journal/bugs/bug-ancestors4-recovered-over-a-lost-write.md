# Ancestors4: A recovered write shows beside the value before a lost one

2027-01-05. Fixed, with [two copies](../two-copies-of-own-edits.md). The rest of this entry is from before that. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A cut-off depot overwrote a value twice, and the first of those writes was lost with a block of its log. The second was recovered, and every member then showed the original value beside it, for good.
A field did the same, and a recovered delete of a document left its old fields. A counter of 21 that was set to 100 and then to 5 showed 26.

**The cause.** An edit names only its parents, and waits for them. A recovered one cannot wait for a parent that is lost, and that parent's removals and offsets went with it.

**What was done.** The log's entry has the line that the write was answered with. A recovered edit of a plain value whose parent is missing removes all of that. A batch's hash leaves out such ancestors, so that a copy keeps its original's.

A patch cannot cut its whole line like that. A member that gets the original in place of the copy need not have other members' edits that cut those, and the two would differ under equal clocks.
So where the missing parent is of its own origin, it cuts only what the recovering member still shows at its paths, and nothing if it had seen a version of another origin that is missing too ([Ancestors7](bug-ancestors7-copy-cuts-too-much.md)).

The rest is said by the original itself, so a copy needs to add nothing:

- A patch that has seen another origin's, which is not stable, cuts its nearest ancestors again, as one with a patch's context always did.
- A write that replaces a counter repeats the offsets that it has seen there, while they are not stable (R23). A cut could not stand for those, since the series may go on. The next write cuts the repeats, so there are never more than two of each.

An edit of the recovery's own, with the offsets, was not built. It could not be applied in one step with the copy, so either the counter would vanish for a moment, or the wrong total would show.

**What is left.** A value from further back than the line goes: 128 lost overwrites in a row, or 16 of a document's. A write that would have to repeat over some 1,900 offsets, which keeps to that many so that it is not refused.
What does not fit in [the bounds on repeats](bug-ancestors9-repeats-without-bounds.md). And format 1.

**The test.** `TestARecoveredWriteHidesTheValueBeforeOneThatWasLost`, `TestARecoveredSetHidesTheIncrementsBeforeOneThatWasLost`, `TestARecoveredPatchHidesTheValueBeforeALostOneOfAnotherOrigin` and those beside them pass.
`TestARecoveredWriteHidesTheValueBeforeAWholeLineThatWasLost`, `TestARecoveredPatchOfLongPathsHidesTheValueBeforeALostOneOfAnotherOrigin` and `TestARecoveredSetHidesTheIncrementsOfVeryManySumsBeforeOneThatWasLost` are expected to fail.
The slow model of documents makes its copies without a log, so a history that has them is held to one generation.

**The cost.** A recovered edit is up to 128 dots longer, and the recovery of a patch reads its document. A patch over another origin's recent one is up to 256 bytes longer. While any member is away, that is every such patch.
A set that soon follows another has about 30 bytes for each sum that the first replaced, and keeps them until the next.
