# Ancestors4: A recovered write shows beside the value before a lost one

2027-01-05. Open.

**How it showed.** A cut-off depot overwrote a value twice, and the first of those writes was lost with a block of its log. The second was recovered, and every member then showed the original value beside it, for good.
A field did the same, and a recovered delete of a document left its old fields.

**The cause.** An edit names only its parents, and waits for them. A recovered one cannot wait for a parent that is lost, and that parent's removals went with it.

**What was done.** The log's entry has the line that the write was answered with. A recovered edit of a plain value whose parent is missing now removes all of that. A batch's hash leaves out such ancestors, so that a copy keeps its original's.

A patch cannot cut its whole line like that. A member that gets the original in place of the copy need not have other members' edits that cut those, and the two would differ under equal clocks.
So where the missing parent is of its own origin, it cuts only what the recovering member still shows at its paths. Only a lost edit can have cut that, and whoever has the original has its origin's earlier edits.
It cuts nothing more if it had seen a version of another origin that is missing too, since that may be what had cut the part ([Ancestors7](bug-ancestors7-copy-cuts-too-much.md)).

**What is left.** A counter. The lost set had the offsets, and a later one has none, so the increments before both are added to it: 21, set to 100 and then to 5, shows 26. A cut cannot stand for an offset (R23), since the series may go on or be folded.
An offset added to the copy would change its value, and so its hash. Having each set repeat the offsets of the one before would cure it, but those are kept for good ([D10](bug-d10-too-many-sums.md)).
Also left are a value from further back than the line goes, a patch whose lost parent was of another origin or that had seen another origin's lost patch, and format 1.

**The test.** `TestARecoveredWriteHidesTheValueBeforeOneThatWasLost`, `TestARecoveredPatchHidesTheValueBeforeOneThatWasLost` and those beside it pass. `TestARecoveredSetHidesTheIncrementsBeforeOneThatWasLost` is expected to fail.
The slow model of documents makes its copies without a log, so a history that has them is held to one generation, as all were before.

**The cost.** Such an edit is up to 128 dots longer, and the recovery of such a patch reads its document.
