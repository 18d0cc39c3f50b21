# Remade2: A give-up that also loses edits has an outbox made again

2027-01-08. Fixed.

**How it shows.** An edge's write is made and replaced, but stays in the outbox since a member is away. Its receipt leaves the log, and is given up.
The edge has also seen an edit that the member which gives up lacks. The write is made again, and shows beside its successor.

Replaced values of edges came back in two of three runs of `depot-lab record --faults cut,loss,edgecut --duration 40s --rate 300`: seeds 260263979 and 459231658,
both with a log of 128 KiB. It was not traced whether those edges had seen the receipts.

**Cause.** A commit has the flag *given up* only if no edit is lost. Without it, the edge takes every missing receipt for a lost one.

**Fix.** Commits carry the dot of each receipt. The edge keeps those, and after a give-up takes as made the ones that the new clock covers.
The home takes the stream's later operations to be *in doubt*. It decides by their records where it can, and otherwise they wait for the operator.

**Why nobody can decide the rest.** An operation that was made, replaced and trimmed leaves the same records as one that never arrived, and the edge has the same outbox in both cases.

**What it costs.** A write that was never pushed may wait too. An edge could record what it has pushed, but that takes a sync or a probe before each push,
a push into a dead link would count all the same, and a restored disk would forget it.

**Why the flag is not simply set.** If the lost edits included the making, the edge would drop the only copy of an acknowledged write.

**Test.** `TestAReplacedWriteStaysGoneWhenItsReceiptIsGivenUpAndOtherEditsAreLost`, and the three after it.
