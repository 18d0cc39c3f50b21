# Keep an escrow, and never wait for a hash

2027-01-10. In force.

**The problem.** A removal names its versions by their dots, and [a resumed machine](forks.md) may have used those twice. Only the few members that keep an origin's hashes can tell.
Release 3.0 had a state delta wait for them in some cases, and went on in the rest. The wait stopped sound members from converging ([Cuts1](bugs/bug-cuts1-a-state-delta-waited-for-hashes.md)), and the rest lost writes ([Resumed1b](bugs/bug-resumed1b-state-delta-between-non-keepers.md)).

## Can two lives be kept from sharing a dot?

No. With its clocks frozen and its link cut, a resumed machine differs from its other life only in the requests that it gets. So only a name that depends on each write would do.

| option | why not |
| --- | --- |
| An origin for each write, connection or minute | Every clock grows. Any origin that spans two writes can still fork between them. |
| Counters that step by a hash of the write | It makes one dot exact. A context and a clock name ranges, which would still cover the other life, and every count of edits is a difference of counters. |
| Every member keeps every hash, and a state delta brings them | 360 MB an hour at full load, by arithmetic, in each store and in each state delta. Any bound on that leaves the same choice beyond it. |
| Compare the two ends' records where the hashes are missing | A write that has been replaced leaves nothing to compare. It finds most forks, and cannot be relied on. |

So a member without the hash must wait, guess, or keep what it may be wrong to drop. Only the last keeps promises 2 and 4 together.

## The decision

When a meeting leaves a *gap*, which is a head that the end ahead can neither judge nor replay from, each end checkpoints its store before any edit passes (R32). It then asks the keepers in the background, the author first.

| the keepers say | the escrow |
| --- | --- |
| that one head leads to the other | is removed |
| that it does not | stays for a salvage, which reads it as it does any store. The member says `writes_in_escrow` |
| nothing, since some are away | stays. The member says `hashes_awaited`, which is only information |
| that none has the hash any longer | is removed, since nobody can ever tell |

| what to keep | for | against |
| --- | --- | --- |
| Only the versions that a state delta removes | It takes room in proportion to the risk | Every join must look for them, and write them, at every long return. A salvage would need a new kind of source. The watermark cannot narrow them: reports compare counters, so a head of the wrong branch is stable a round after the link opens |
| The log | Nothing to build | It has turned over, or no state delta would be needed |
| **A checkpoint** | Hard links, and no work for each record | It pins the tables that compaction replaces, up to a second store, for as long as the keepers are away |

**Wrong guess.** The first version took the escrow at the asker, just before the install. Its first test lost a write all the same. The link had opened earlier, and had brought an edit which replaced the other life's write under the same dot.
The asker's backlog does that to the end that is ahead, too. So the escrow is taken at the meeting, by both ends.

## Contexts

A context may be the only thing left of a life ([Resumed2b](bugs/bug-resumed2b-context-that-nobody-can-judge.md)). No meeting can then find a fork, and the member that takes the context must not refuse it (D3). So its write *cites* the heads that the member cannot confirm, and whoever can judge them does so before applying it (R35). The author always can.

| where a citation goes | verdict |
| --- | --- |
| A new field of the edit | A state delta has no edits, and a returning machine often takes one |
| The record's header | Every form of a record changes, and every fold |
| A record of its own | Three edits for one, and somebody must delete it |
| **The version's byline, inherited by whatever drops an unstable version** | Nothing that logs, stores or sends a version looks inside that. The slow model checks the inheritance |

| what the author does | verdict |
| --- | --- |
| Writes the value again | It cannot tell a resume from a disk that was rolled back, nor whether the value came before the snapshot. In those histories it brings back a deleted record. A counter has no right answer at all |
| Stops, as for any fork | A depot would need a refill for one value, and so might one whose disk was only rolled back |
| **Keeps an escrow, and goes on** | It is safe in every history. A false alarm costs the operator a salvage that lists a replaced value |

The schedules of reverts, with their excuses taken out, then lost a write in 3 of 188. Each was a way that we had missed.

- A context's *bans* can name dots that the machine has yet to use. Only its ranges had ended the origin.
- A read at the peer passed such bans on with no head. It now gives the heads that the record's versions cite.
- A context of the life that the machine's disk holds was taken by a holder of the other. The author then confirms the head, so the salvage looks for citing writes in the logs.

Of 500 more, one lost a write. A member that had already found the fork took a context whose head it had yet to reach, and its small log had dropped the write. Such a member now answers 428, and keeps an escrow before it applies a peer's write with that head.

## Edges

An edge names what it replaces by dot, and has no hashes ([Resumed2c](bugs/bug-resumed2c-edge-over-a-lost-life.md)). So at level 4 each commit's position ends with a signed citation of each of the parent's origins that has unstable edits. A write that names such an edit carries it.
The home drops the citations that it can confirm, and puts the rest in the write's version. From there on nothing is new, but that the home heeds them too, since it is often their author.

| choice | why |
| --- | --- |
| In the position | Edges and tablets already save that with each commit, and those of 3.0 take it for opaque. They would refuse a new frame |
| In the write, and not the push | A push's clock is of the moment of writing, and a context may be older. A write is also stored, spared and sent again as it is |
| The edge keeps the citations that installs have ended | A context says when it was given, so it needs no new field. To cite them for every context would raise an alarm at each sound write over the second life |
| Signed | Otherwise any edge could have a member pin a checkpoint, and draw a new origin for each write |
| A lone member cites all its edits | They are stable at once, and yet no other disk has them |
| No tag of the version's stamp | It needs no operator. But an edge's second write of a key takes the first's ancestors by range, which no tag guards |

A position with a head that the parent cannot confirm is no good to resume from. Its session's mark is taken before the sync, and may miss the last batch that the edge was shown.

A commit grows by about 30 bytes while its parent has an unstable edit, and so does a write over one. Both figures are by arithmetic. No other write changes, and no member stores more unless the home cannot confirm the head.

It leaves a context that is older than the 16 citations which the edge keeps. It also leaves an old context that is sent with an increment after the install, if the answer's context is then used to replace a value, since that counts as new.

## Edits that cross

An edit of a third origin can cross from one branch to the other, and remove the write that the other life made under the same dot ([Thaw1](bugs/bug-thaw1-removal-meets-the-other-life.md)).

| option | verdict |
| --- | --- |
| A tag of the version's stamp beside each dot, which the merge checks | It needs no read and no log. But it adds one or two bytes to every edit of about 50, changes every fold, and misses two lives that share a millisecond. Release 1.1's first such marks were wrong for tombstones. A wrong tag brings deleted data back in a sound cluster, which is worse than the bug. Not built |
| Read the record as the edit is delivered | 17 to 20 µs against 11 to 12, when it was tried before |
| **An escrow at a link with a gap, and the log otherwise** | No cost to an edit. It relies on the log's limit |

The first version kept the log only while the fork showed. The refill of one side ends the fork before the salvage begins, and the other side's log was trimmed in between. It is now kept for a day.

**The log was not enough.** `TestStateDeltasThatOnceHidAFork/74` lost a write in 11 plays of 100 on a busy machine. A third member's edit replaced the first life's write, crossed, and dropped the second life's under the same dot. That seed's logs hold 16 KiB, and the salvage came 35 s later. Nor need the salvage run at a member whose log ever had the two.

An edit that drops a version names its stamp, so the member where the two meet can tell by itself. That is the read which was too dear above, but it is needed only in an origin that is known to have forked.

| the edit crosses | the member |
| --- | --- |
| before the fork is found | searches its log as it finds the fork, and copies the write into an escrow |
| afterwards | reads the record first, and keeps an escrow if the stamps differ |

It then says `writes_in_escrow`. None of 125 plays lost the write after that, and `TestAWriteThatACrossingEditDropsOutlastsTheLog` has both cases.

A patch that takes only some fields names no stamp, and two lives can share a millisecond. Those crossings are still found only in a log that the salvage reads. To keep every write that the other side has patched would raise an alarm for all the patches from before the fork.

## What it costs

Nothing for an edit whose context came from the same member. One that was carried from another, and had seen an unstable edit whose hash this member lacks, grows by its author's name and about 20 bytes.

Measured before and after, in three alternating runs on one core of a busy machine, with the disk in memory: a read and a patch took 33 to 40 µs before and 31 to 34 after, delivering an edit 1.5 to 1.8 µs and 1.1 to 1.8, and a batch 63.15 bytes in both. The differences are noise.

A member that returns after its peers' logs have turned over costs each of its neighbours a flush, and a question to each origin's author, one at a time. That has not been measured among 600 members.
A link takes no escrow until the cluster is at level 4, since release 3.0 cannot judge the heads of any member that has been away for a few seconds. A state delta always does.
A full or damaged disk may be unable to keep one, and its edits must leave all the same. Only the asker of a state delta stops for want of room.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

The asker of a state delta gives the members that keep heads three rounds to show a fork first. A member that knows a context's head to be of another branch answers 428. One that finds a fork keeps in escrow the writes that an edit of the other branch drops. It also keeps its log for a day, so that a salvage can list what a patch has cut.
