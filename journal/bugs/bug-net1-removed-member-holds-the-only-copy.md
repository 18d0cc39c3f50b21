# Net1: A removed member said that its disk may go while it held the only copy

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** A removed member linked with one that had not heard of the removal, and confirmed a write with `Depot-Copies: 2`. The writer lost its disk. The removed member then showed no warning, and `unshared_edits` 0.

**Cause.** It stored the flag `owes`, which described what it held at its last refusal. Nothing kept a leaver from counting as a copy.

**Fix.** It keeps the evidence instead: which member confirmed which clock, and when (`replication/custody.go`). The warning is derived from that at each look. A member that knows it is leaving confirms no write, and its reports say that it is no copy. See [the design](../evidence-for-a-status.md).

**Test.** `TestARemovedMemberIsNoCopyAndOwesWhatItTakesLater`.

**Cost.** The warning returns after a restart, or when the confirming member is out of reach, until the next answer. A write that asks for as many copies as there are members gets 202 while one is leaving.
