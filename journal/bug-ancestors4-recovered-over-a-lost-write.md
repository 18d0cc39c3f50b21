# Ancestors4: A recovered write shows beside the value before a lost one

2027-01-05. Open.

**How it showed.** A cut-off depot overwrote a value twice, and the first of those writes was lost with a block of its log. The second was recovered, and every member then showed the original value beside it, for good.

**The cause.** An edit names only its parents, and waits for them. A recovered one cannot wait for a parent that is lost, and that parent's removals went with it.

**What was done.** The log's entry has the line that the write was answered with. A recovered edit whose parent is missing now removes all of that. A batch's hash leaves out such ancestors, so that a copy keeps its original's.

**What is left.** A patch, if its context was from a read. It takes only some fields of its ancestors, and a member that gets the original in place of the copy need not have the edits that cut those. The two would then differ under equal clocks.
Having every patch cut its ancestors again, as one with a patch's context does, would put the line in every edit, which [cost too much](bug-c14-older-value-shows.md). Also left are a plain value whose whole line is lost, and format 1.

**The test.** `TestARecoveredWriteHidesTheValueBeforeOneThatWasLost` passes. `TestARecoveredPatchHidesTheValueBeforeOneThatWasLost` is expected to fail.
The slow model of documents found it too, so a history that has copies is held to one generation, as all were before.

**The cost.** Such an edit is up to 128 dots longer.
