# Promise3: An edge dropped a write that only its parent held

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of promises.

**How it showed.** With one member expired and one gone, the write was lost with the third's disk.

**Cause.** A receipt was stable by the watermark, which leaves out expired members.

**Fix.** Another member that is staying must have reported it too, unless the parent is the only one. See [last copies at edges](../last-copies-at-edges.md).

**Test.** `TestAnEdgeKeepsAWriteThatOnlyItsParentHoldsThoughTheOthersHaveExpired`.

**Cost.** Outboxes, tablets' too, grow until such a member returns or is removed.
