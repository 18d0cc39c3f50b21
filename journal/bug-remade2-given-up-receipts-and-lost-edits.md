# Remade2: A give-up that also loses edits has an outbox made again

2027-01-08. Open.

**How it shows.** An edge's write is made and replaced, but stays in the outbox since a member is away. Its receipt leaves the log, and is given up.
The edge has also seen an edit that the member which gives up lacks. The write is made again, and shows beside its successor.

Replaced values of edges came back in two of three runs of `depot-lab record --faults cut,loss,edgecut --duration 40s --rate 300`: seeds 260263979 and 459231658,
both with a log of 128 KiB. It was not traced whether those edges had seen the receipts.

**Cause.** A commit has the flag *given up* only if no edit is lost. Without it, the edge takes every missing receipt for a lost one.

**The likely cure.** The edge would keep the dot of each receipt, and take as made those that the new clock covers. Commits do not carry those dots.

**Why the flag is not simply set.** If the lost edits included the making, the edge would drop the only copy of an acknowledged write.

**Test.** `TestAReplacedWriteStaysGoneWhenItsReceiptIsGivenUpAndOtherEditsAreLost` is expected to fail.
