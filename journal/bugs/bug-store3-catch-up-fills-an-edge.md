# Store3: A catch-up filled an edge's disk with log for good

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** With 4 MB live on a disk of 60 MB, the edge kept 45 MB of log, said `disk_full`, and never linked. Release 2.0 does too.

**Cause.** A pull could take the whole reserve, unless the outbox was large. The log is dropped only after a checkpoint, which then had no room.

**Fix.** Every pull leaves half of the reserve. One that lacks room makes the edge drop its log, as a full disk does.

**Test.** `TestACatchUpLeavesAnEdgeTheRoomToDropItsLog`.

**Cost.** Two more system calls for each frame of changes. An edge whose disk others fill stops pulling sooner. One that has already lost its whole reserve must still be given a little room.
