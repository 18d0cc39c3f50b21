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

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

- **R16. A member that knows it may be wrong does not answer.** It says `syncing`, and it keeps that on its disk, so neither a
  lost link nor a restart ends the wait. Only answers to clients wait. A waiting member still takes and serves transfers, and says
  in its reports that it is waiting. Starting it with `--accept-stale-data` is the one override, and makes it count as whole. It excuses no later removal, refusal or damage, and no resumed snapshot that a peer or a session shows.

| a member that | answers once |
| --- | --- |
| has an empty or old disk | it covers a fresh report from every other member, one of them is whole, and no neighbour holds edits of its own that it lacks |
| has an empty disk, and has never answered | a majority testify to that, and it covers a fresh report from each of them |
| was whole until its log was damaged, in files whose indexes say what they held | it has all that again, and covers a fresh report from one whole member. If some of that is nowhere in reach, or a peer shows that the disk had lost more, it waits as an old disk does |
| was refused (R11) | a full resync has been installed, and it covers the watermark that refused it |
| starts with no edits at all, as a founder does | it covers the clocks that its neighbours gave at the start |

A waiting member's reports carry a random nonce, and every member's reports echo the nonces that it had heard before it read its clock. A report is fresh if it echoes this wait's nonce, since any number of older ones may be queued on a slow line.
A member that lacks the waiting one's admission echoes its nonce all the same, and may take that from another's echo.
A report's clock leaves out what is stable, and a relay may be late with that watermark. So a report that echoes a nonce carries its author's whole clock.
The watermark may pass an expired member. So unless that has been covered, it must report afresh when it expires.
Any one other disk may be the last to hold something that this member showed or acknowledged, so no majority will do. A member that is waiting too must be covered like any other, but vouches for nobody.
A report also names its author's **undelivered** edits, which must be covered too: those in a log that was set aside, and in an incoming delta, until they have been delivered and synced.
Some may follow an edit that is lost for good. So it names the edits that they await, and a member that has none of those, and has none to come from its own disk, does not wait for them.
If one that has not been covered is removed, or reports that it has begun to wait or has fewer edits, it may have handed its last copy to any other, so all must report afresh, to a new nonce.
So must they if a member is removed that this one never knew of. The first half of a nonce lasts through the polls of one wait, so another first half shows that a member which was waiting has begun again, perhaps on another disk.
One that has expired is waited for too, since its disk is no worse for that. So the wait lasts as long as the longest outage, or until that member is removed.
`depot member excuse` takes named members out of one wait.
An old disk may have forgotten members, so it never believes that it is alone: in a true cluster of one, and when every disk is old or empty, one member is started with the override, and the rest follow.
Reports come once a minute among 600 members, so there the wait takes about that long.

The edits that the last two kinds wait for may be lost with their disks. So those waits also end once a majority of the others vouch, or when every other member is waiting too.

**A new member proves that it has never answered,** since its disk looks just like one that was lost. A member that was added with `depot member add` marks its poll as a *debut*, once its records show that.
Every member saves the first debut that it hears from each before it echoes it, and its echo says whether this is that one. One whose disk takes no writes says so instead, and no wait ends while most do. A stale disk never testifies for the members that it learns of while it waits.
The proof is a majority of all the other members that there have ever been, and none that knows of an earlier debut. A restart between the debut and the first answer loses it.

**A folder knows its owner.** The first start, or a restore, leaves an empty file whose name has the cluster and the member. Any other member refuses that folder, and changes nothing.
A founder's folder that is copied over its owner's replica makes the disk an old one. Release 1.0 made no such file, so there the cluster is read from `standing.json`, and the member from
the store; if a founder's folder has been copied over that, it is refused.

**A start asks its neighbours first.** Clients wait until each neighbour has given its clock or has proved out of reach, for two seconds at most.
A call that has connected by then is waited for until it brings a clock, fails or has spent five rounds on its handshake, and at most 15 rounds more.
After that a normal restart serves, even with no link. A disk is known to be old in any of these cases:

- `depot restore` made it.
- Its marker file has another inode or birth time. The marker is replaced at each start and stop, and every 60 rounds, so a folder that is put back in place is noticed too. A member that cannot save that it must wait, that it is removed, or a revocation, as on a full disk, removes its marker, which needs no room.
- Another data folder has been served since, or this one has had a later marker. An empty file beside the folder, `served-*`, names the last folder and counts its markers.
- A peer holds edits of this member that it lacks, or has heard it report more edits than it has. Peers save those counts every five rounds, and at a stop.
- A client's session is ahead of it. Sessions carry the number of their incarnation, so one from before the disk was last made whole stops nobody else.
- A client's session is from [its other life](../docs/protocol.md#a-dot-that-is-used-twice). The session's mark shows that.

A waiting member does not move the watermark, since it may have forgotten members. An old disk by whose records its member is the whole cluster,
and that is told to answer, trims nothing for a retention. Otherwise it would trim past the members that it has forgotten, and send them all into a resync.

**A copy of a founding folder** may be a first start, or a machine that has been rebuilt, so it waits like an old disk. But it needs no whole member, if no peer has
any edit that it lacks and twelve rounds have passed, in which a later member's call would have come: that is how a cluster begins. A copy that is first started over a day after the founding
does need one. So does a founding folder, copy or not, that lay unused on the operator's machine when `depot member add` marked it. So does one of release 1.0, which has no date.
The original waits as a copy does, unless the cluster has one founder or only loopback addresses, or its marker's access time shows that nothing has copied it.

A disk that has gone back with none of these signs answers until a peer or a session shows that ([the limits](../docs/guarantees.md#what-is-not-promised)). Even then it reuses no dot and loses no new write.

**An empty disk finds every member that counts as a copy.** It starts from the list in its identity, which `depot member add` keeps up to date in the operator's folder.
A member that drains names up to three *successors*, and its removal lists them, so whoever stops waiting for it waits for them.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

An old disk may have forgotten a forced removal, so each of its links begins with a list of those. It opens none that would pass on edits which it may have taken from such a member since. The remover says how old the removal is, by its monotonic clock, and edits that the disk has had for longer may spread.
