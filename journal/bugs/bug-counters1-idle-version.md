# Counters1: A delete of a very large document left increments that it had seen

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Where the cures of [D1](bug-d1-context-cut-short.md) and [D10](bug-d10-too-many-sums.md) meet. A context had no room for a patch's sums, their run went on with them, and the document grew past 32 MiB. A delete with that context was accepted.

**The cause.** The write takes such amounts from the record. But a read that is short of memory keeps only the offsets of a patch whose sums are all cut, so the context seemed to have seen no sums there.

**The fix.** That write is refused with 428, as when the patch has gone.

**The test.** `TestAContextWithNoRoomForItsSumsIsRefusedWhereAReadHasLetThemGo`.

**The cost.** None.
