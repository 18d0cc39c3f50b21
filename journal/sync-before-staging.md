# Sync the log before a state delta is compared with the records

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

This was the worst of [ten failures in 226,800 schedules](fresh-seeds.md#ten-in-226800).

**A replaced value came back for good** (seeds 114599 and 132063; 132036 and 286147 of slow transfers). This broke promise 2, and is as old as resumable stages. A stage
works out what to remove by comparing the sender's record with the one here. A local write that was not yet synced had already removed a version, so the stage
left that removal out, and was saved. The power then failed, and the write, which nobody had been told of, was lost. The version was back, the stage landed without
removing it, and the clock said that its replacement had been delivered, so no repair would look again. The log is now synced before a stage uses the records
(`4ed4848`, `TestAStageDoesNotRelyOnAWriteThatACrashLoses`). We traced one of the four; the other three also lost power with a stage saved, and landed it on restarting.
A replica that this has happened to differs from the others at an equal clock, which `depot verify` shows.
