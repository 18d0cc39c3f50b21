# Van1: A give-up hides the only copy of an edge's own write

2027-01-09. Fixed. Found by a model that tested the fix of [Edge14c](bug-edge14c-delete-lost-with-every-member.md), which had caused it.

**How it showed.** The members gave up a block that had an edge's recent write, and no receipt. The edge stopped showing the write, and its export lacked it (D64).

**Cause.** An install kept no orphan for a write that was in the outbox, since that would be sent again. A spare whose receipt has lasted is in the outbox, and is never sent.

**Fix.** Only a write that the install's receipts lack is left out of the orphans.

**Test.** The scene Van1.

**Cost.** The export may list an own write that had only been replaced, as it may any other.
