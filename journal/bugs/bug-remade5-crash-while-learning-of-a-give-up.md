# Remade5: An edge that crashes just after a give-up shows its deleted writes again

2027-01-09. Fixed.

**How it shows.** An edge's write is made and then replaced or deleted, but is still in the outbox. The cluster gives up its receipt. The edge installs a new view, and crashes a moment later.

- If it next compares with a parent, the write is pending again. It shows until an operator sets it aside, even in a session that has seen it gone (B5, B7, B10, D66).
- If it resumes with the same parent, its outbox never empties (D67).

No write is lost. It was found at 3145220d by `depot-lab record --faults loss,losskill,edgecopy,edgecut,edgemove,cut,wipe,role --duration 150s --seed 392574120`.

**Cause.** A parent sets the flag *given up* only until the edge's clock covers the give-up, so just one install gets it ([Remade2](bug-remade2-given-up-receipts-and-lost-edits.md)).
That install stored the new clock. It kept only in memory which operations could leave the outbox, and released them in a later commit.

**Fix.** The edge releases those operations before the install, whose flush makes that durable. After a crash between the two it has the old clock, and is told again.
The old view already has their effects, so clients see no change meanwhile. The tablet does both in one transaction, and did not have the fault.

An operation that is pending in the old view is not released, even if a still earlier view had its receipt. Its home judges it, as it does any operation in doubt.

**Why not in the install's own batch.** That batch is held in memory, and while a member is away an outbox can keep a whole retention's writes. A release goes in bounded batches.

**Test.** `TestADeletedWriteStaysGoneThoughItsEdgeLosesPowerWhileItLearnsOfAGiveUp` cuts the power at each sync of the comparison. Before the fix it failed in both ways.
