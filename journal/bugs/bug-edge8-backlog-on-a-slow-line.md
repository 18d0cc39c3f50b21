# Edge8: A backlog hardly crossed a slow line

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** At 28 kbit/s, 7 of 400 small writes arrived in 130 seconds (B2).

**Cause.** Each push had the whole backlog, up to 1 MiB. The member ended it as too slow, and the edge sent it again.

**Fix.** A stream's pushes begin at 1 KiB, grow towards what the line carries in five seconds, and halve after a failure. All 400 now arrive in 29 seconds. One write of over 64 KiB still needs the 4 kB/s that a member asks of any client.

**Test.** `TestABacklogCrossesALineThatEndsEveryLargeRequest`.

**Cost.** About three more pushes at the start of a backlog.

**Since then** [Edge8b](bug-edge8b-large-write-on-a-slow-line.md) has been fixed too.
