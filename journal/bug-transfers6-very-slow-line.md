# Transfers6: A backlog does not leave on a very slow line with many neighbours

2027-01-05. Open.

**How it shows.** A real member with 16 neighbours on 64 kbit/s saved 1 MiB, of which one copy needs 131 s. After 840 s it had sent 8.5 MiB, and no other member had the write. At 160 kbit/s it crossed in 246 s.
In the simulation, with eight neighbours on 40 kbit/s or less, it had not spread in the time of twenty copies.

**Cause.** It is not the size of the frame, which [R1](bug-r1-large-write-slow-line.md) dealt with: in the simulation the same bytes in writes of 4 KiB do no better. The line's queue there is longer than the 5 s of silence that a link bears.
So links are dropped with their bytes still queued, and their handshakes and repairs join the same queue.

**Why it is left.** The links would have to share one window, or their timeouts grow with the queue. Either changes how soon every cut is noticed, and neither has been tried.

**Test.** `TestABacklogLeavesADepotOnAVerySlowLine` is expected to fail.
