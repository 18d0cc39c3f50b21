# R1: One large write could stop all of a depot's edits on a slow line

2027-01-05. Fixed. Found by an independent review of replication in release 1.0.

**How it showed.** A batch of 5 MiB at a depot on 1 Mbit/s had reached nobody after eleven minutes, and every later edit waited behind it. Inwards, 1 MiB on 256 kbit/s often did not arrive either.

**Cause.** A batch is one frame, and part of a frame is worth nothing. Sent to 16 neighbours at once, the copies silenced each other's links, which were dropped, and all began again.
Inwards, the depot took each silence for a fault and asked one more neighbour for the same batch.

**Fix.** Three rules, none of which changes a frame:

- A peer whose link has failed under a large batch waits until fewer than two others are slow. The first to get the batch pass it on.
- A member whose line is full while a large frame crawls in neither leaves that link nor starts a repair.
- Once it has lost such a frame, it bears 30 s of silence within the next, where it bore 5.

With real members behind a router, the 5 MiB crossed in 190 s, where one copy needs 42. Inwards, nine writes of 1 MiB took 38 to 82 s, where one copy needs 33.
With the first rule alone, two of six had not come after 150 s.

**Tests.** `TestALargeWriteLeavesADepotOnASlowLine`, which needs either the first rule or the third, `TestALargeWriteThatEveryLinkHasLostGoesAgainToFewAtOnce`, `TestAMemberWhoseLineIsFullOfALargeFrameAsksNobodyElseForIt` and `TestALineThatHasLostASlowFrameIsPatientWithTheNext`.

**Cost, and what is left.** The first attempt still goes to all at once, so that a healthy member never waits, and a slow line carries some four copies. A real cut still loses the frame, so a line must stay up for as long as one batch takes.
To resume within a batch would need a new kind of frame. A second cut within five minutes, in the middle of a slow frame, takes 30 s to notice. [A line of 64 kbit/s](bug-transfers6-very-slow-line.md) needed more.
