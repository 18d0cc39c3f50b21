# Roll 4.0 in beside 3.0, and raise one level by handshake

2027-01-10. In force.

## The problem

One number covered all that members stored and sent, so any new format needed the whole fleet to cut over within hours. With 600 depots some depot is always away. Nearly every change planned for 4.0 alters what is stored or sent.

A trial showed what happens with no gate. One new flag in one edit kept that edit, and every later one of its origin, from both members on 3.0. They said `members_unreachable`, which points at the network.

## The options

| option | why not, or what it cost |
| --- | --- |
| Cut over at once, as from 1.x | Upgraded depots are cut off from the rest until the last is done. |
| Translate edits at the link | A batch's hash covers its bytes, and the next batch names that hash. No relay can change them. |
| Raise the version by consensus, as CockroachDB, Kafka and etcd do | There is no consensus here, and no moment at which all members are up. |
| A replicated record that says the level | An edit of the new level can overtake it, by another route or in a state delta. A member on 3.0 would store the record and go on. |
| Pins, as in [release 1.0](upgrades.md) | They only protected a member that reported the new release and then went back. That member is now a straggler, and loses nothing. |
| **Agree on the level in the TLS handshake** | Chosen. A trial of 80 lines worked beside the real 3.0, which needed no change. |

## The design

Each end offers every level from its own upwards, lowest first, so the handshake agrees on the higher of the two. The lower member syncs its marker and ends its other connections before it reads a frame. So the level is itself the route: an edit of level 4 can only travel over connections whose two ends have stored level 4.

`depot cluster upgrade` raises one member. Its check of the others' releases is a courtesy, since a straggler is only cut off.

What was decided while building it:

- **Three numbers, but one marker.** The disk number could have risen apart from the level. Nobody wants a new disk format that rules out going back and brings no new feature, so both follow the marker. The link number is ahead of them only on a disk that refuses the marker.
- **The marker is renamed, and not made.** That needs no room and no inode, so a full disk adopts the level.
- **A disk that refuses the marker counts as failed.** The first design adopted the level in memory and carried on. It would then store edits of level 4 in a folder that 3.0 still opens. A failed replica takes no edits and still sends its own, which is just what is wanted.
- **No lock orders the raise against the old connections.** Each write on a connection of link 3 checks one atomic number. An edit of level 4 is made or received only after that has risen.
- **A removed member raises nobody,** or a stolen machine could shut out every member on 3.0. The first try refused its handshake. A test of the command line then failed: an empty disk is at level 3, and could no longer tell a removed member of level 4 that it had been removed. Now the connection is let through, and only to be turned away.
- **Two members of 4.0 at level 3 use link 3.** The new link could have had a name of its own at level 3. Then the code for 3.0 would run only beside the real 3.0, and no simulation would reach it.
- **A report has a flag for the level.** A relay on 3.0 would drop it, but it is set only where there is no such relay.
- **A salvage refuses a folder of a higher level than its member's,** since it makes edits of stored values as they are.
- **A change of behaviour goes by a flag in the edit, and not by the reader's level.** [Audit8](bugs/bug-audit8-two-dots-after-a-stand-in.md) was to be cured by showing every edge's write under its label from the raise on. That would have changed the dot and ETag of each earlier write, at a different moment at each member.
- **Link 3 has no copies of the codecs for frames and ranges.** The plan was to freeze copies before the log or the store changed. But link 3 is used only at level 3, where the disk has 3.0's forms too, and link 4 turned out to keep both codecs. Samples from 3.0's encoders freeze them instead. Only the control message has a codec of its own.
- **Every member names a straggler.** At first only those that called it did, and the rest blamed the network.

## What it costs

**Downtime.** One member on one core had 40 million documents and one index, in 4.2 GB. Its one peer was away, so its log grew from 40 to 340 MB. It took 5,000 to 17,000 patches a second for 20 s before each restart, and its files were in the page cache. Other work kept the machine's load average above 100. The times run from the signal to the first answer. The target is 5 s.

| restart | runs | first write, median | first write, worst | first query, median | first query, worst |
| --- | --- | --- | --- | --- | --- |
| 3.0 to 4.0, by SIGTERM | 5 | 1.04 s | 1.14 s | 3.7 s | 4.9 s |
| 3.0 to 4.0, by SIGKILL | 4 | 1.2 s | **5.5 s** | 4.0 s | **6.5 s** |
| to 3.0, by either | 7 | 1.07 s | 1.25 s | 2.6 s | 6.2 s |

Nothing is converted at a start, so an upgrade costs what any restart does. In the worst run the killed process took a second just to end, and two more runs did not show it again. A query waits for its index to follow the replayed log, in both releases. A log of 8 GiB, a cold cache and a start with neighbours were not timed.

**The raise.** Every link is made afresh. In fake time, with whole members and round trips of 60 ms, a write was made every 200 ms:

| members | all at level 4 | everywhere, usually | everywhere, at worst |
| --- | --- | --- | --- |
| 100 | 1.7 s | 0.3 s | 0.9 s |
| 300 | 1.3 s | 0.5 s | 0.8 s |

With `depot-lab raise`, 50 real members on three cores were all at level 4 within 2.1 s. The slowest edit took 950 ms to be everywhere, and 37 ms before the raise. That is one run, at 10 edits a second. **600 real members were not timed,** for want of cores.

At the member of 40 million documents the raise itself took 7 ms, and in the next two minutes no write or query took over 0.12 s. Its store was not seen to be recoded: on a crowded core the walk that comes before a new dictionary had not ended after 18 minutes. Writes and queries went on meanwhile.

A raised member calls its neighbours at its next round, and not at once. That was expected to cost a round at each hop. It costs about one in all, since the first of many neighbours to call is soon, so nothing was built for it.

## How it is tested

`TestARecordedRunUpgradesFromRelease3` builds release 3.0 from the repository's history, and upgrades a cluster under the recorder's load. The stories in `sim/stories/upgrade_test.go` have the power cuts, the failing disks and the removed member. `TestSchedulesOfUpgrades` plays random faults at level 3 and through a raise, and `TestTabletsOfRelease3AreUpgradedBeforeOrAfterTheirParents` runs 3.0's page in a browser.

A cut of half a second made no replay in 3.0, whose live lane closes any gap of under 25,000 edits. So the script fills each gap, and demands that the counts of replays and state deltas rise.

Migrated members begin at level 3, and their tests found that the new link could not carry the two edits which a migration makes. Those are of member 0, which the parser of a subscription refused, so each link ended as soon as it had begun. Link 4 now takes that number, and link 3 asks for those edits in a replay, as 3.0 does.
