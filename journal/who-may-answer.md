# A member that knows it may be wrong does not answer

2027-01-05. In force, but a stale disk now [waits for every member](bugs/bug-p13-refill-without-its-write.md), and [never believes that it is alone](bugs/bug-o6-sole-founders-backup.md).

## The problem

A review reproduced five wrong answers on real processes. A member that knew it was refused turned `ready` when its link dropped, and showed deleted
records. An empty disk turned `ready` after copying one expired peer, and an edit there brought a deleted record back everywhere. A folder put back with
rsync was not seen to be old. A founder that started after an import answered as an empty store. And one session from before a lost disk stopped a cut-off depot for its whole outage.
Two settings also did harm far from where they were made: one member's short retention expired depots for everybody, and a sole founder that was told to accept stale data trimmed past the members that it had forgotten.

## The decision

Rule R16, in `replication/standing/trust.go`. Everything that makes a member wait is kept on its disk, and one pure function ends the waits.

**How many must vouch for a stale disk.** One ready peer was the old rule. Half of the others would let a cluster of three carry on with one away, but it repeats
the defect there: `a` and `b` expire `c`, `b` loses its disk, and `c` vouches for it. An expiry takes a majority that may include the member that has since forgotten it, so only a majority
of the others is sure to meet it. This is the argument of Viewstamped Replication's recovery. The price is that a refilled member of three waits for both peers.

**A refused member is not polled in the same way.** Two sides that expired each other are both refused, and with the member in the middle down they would wait for each other for ever.
A refused member has forgotten nothing, and knows exactly what it lacks: the watermark that refused it. So it keeps that as a floor. A landed resync alone is not enough, since two refused
members that are cut off together resync from each other. The floor could be lost with every disk that held it, so the poll also ends that wait.

**Freshness.** A nonce that every member echoes would be exact, but would make 600 members report at once for each refill. The second report heard since the wait began is nearly as good, and costs nothing:
reports come only along a live route. It makes the wait at least 30 s among 600 members, which is short beside a refill.
That was wrong, since a live route can hold any number of old reports. Format 2 [has the nonce](bugs/bug-trust24-queued-reports.md), and nobody reports sooner for it.

**The first fresh report is kept,** because under load no clock covers the latest. The latest counts too, because the first may name edits that were then lost.

**Sessions carry a run number,** in place of a list of 256 lost runs. That list was made from the clock, so it missed runs that made no edit, and runs whose edits took a second origin.
Putting the time into the run's random name would have needed no new field, but two starts with a dead clock could then share a name.

**The retention in force is [the upper median](median-retention.md)** of the settings in the reports.

**A stale disk that names no other member trims nothing for a retention.** It cannot be mended at the receivers: once the founder has dropped its log, they do need a resync.

## What went wrong on the way

Blocking in `node.Start` for the greeting was the first idea. It would have let the simulation's check of R5 look at a member only after its peers had given its edits back, so calls wait instead.

A story that allows two rounds for a link to come back then failed in 6 of 120 runs. A call timed out at the very instant of the round that would repeat it, and so missed that round. Calls now time out a tenth of a round sooner.
