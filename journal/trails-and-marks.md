# Keep every batch's digest, and mark every removal

2027-01-05. Replaced by [finding forks](forks.md).

**The problem.** [Renaming a branch](rename-forked-branches.md) left three ways to go wrong, and its schedules had been narrowed to excuse them. A fork went unfound if no log reached it.
A removal took the wrong version if both lives gave one dot to one key. A counter counted its start twice if the renamer had no log.

The schedules now have logs of 16 KiB at every even seed, and excuse nothing.

| with | schedules | lost a write | miscounted |
| --- | --- | --- | --- |
| trails | 400 | 21 | 13 |
| and marks | 1,000 | 0 | 31 |
| and sums in the trails | 6,000 | 0 | 1 |

That one, seed 4378, took in one branch between a transfer's meeting and its ask, and was sent the other. A state delta is now compared again as it lands.
Seed 5497 of the same run ended with replicas that differed by one sibling. It did not fail again in 500 runs. The likely cause was a removal that met the wrong branch, and was forgotten. A write no longer names a dot that was lately delivered as another edit's, and [the other form](#removing-the-right-version) is mended too.
Seeds 1 to 6,000 passed before that last change, and 5,001 to 9,000 after it.

## Finding a fork

| option | why not |
| --- | --- |
| a fresh origin whenever contact is lost | a snapshot that is taken while cut off forks the fresh origin, for as long as the cut lasts. It adds an origin for each flap |
| keep the digests of the member's own unstable edits | it is the *other* life's digests that are missing, and those went with the disk |
| rename whatever cannot be compared | every member that returns after its peers' logs have turned over cannot be compared, on every origin. After a plain rollback it would resurrect deleted records |
| digests that thin out with age | the usual second life is a few writes long, and falls between two |
| **the digest of every batch, in the store** | chosen: five bytes against the log's 85, atomic with the records, and in every backup. New trails go to the last of nine eras, so old ones are not copied again, and expire whole |

A link no longer searches the log, and that code is gone.

## Removing the right version

Putting the mark inside the dot would make every comparison exact, and every dot half as large again in memory. Reading the record for each removal would end blind writes.
So the mark only travels beside the dot, in two bytes, and a record is read where there is cause for doubt.

A carried context's removal used to do nothing at a holder of the other branch. If that holder passed the edit on by a state delta, and others got it from a log, replicas differed by that sibling.
`TestACarriedContextRemovesWhatItSawThoughItMeetsTheOtherBranchFirst` showed the value staying, every time. Such a removal now stays pending. The marks in memory were not enough to tell when, where the branches had given the dot to different keys, so the trails are asked.

Delivering 1.5 million edits of 600 origins to one replica, with its flushes, took 2.4, 2.4 and 2.6 µs of processor an edit before, and 2.5, 2.9 and 2.9 with trails and marks, on a shared machine. That is about 1% of a core at full load.

**Wrong guess.** The first marks were wrong for tombstones, whose time a write did not keep. A thousand schedules passed, since a state delta mended each refusal. The slow-model tests failed at once.

## Sessions of the other life

A session named only an incarnation and a position, so a reverted member that was cut off accepted its other life's, once its own log was as long. The client then missed its own write.
A session now has a stamp too: two bytes of the time at which its position was logged. A trail's digest would not do, since a session also covers what was read of other members' edits.
One random value for each second would take less memory, but both lives share the second of the snapshot.
Those stamps were only in memory, and [have been replaced](durable-stamps.md).

## What no design can do

Take a disk whose last write, *w*, no peer had confirmed. In one history that disk is an image taken after *w*, which then spread, was deleted, and was trimmed. In another the machine was resumed from just before *w*, made it, and lost power.
The disks are alike bit for bit, and *w* must be dropped in the first and kept in the second. Only a peer can tell, by whether its own edit under that dot was *w*. The dot may be any that it has delivered, so it needs at least a bit for each,
and a bounded disk must forget. Where it has, a process that knows it was resumed keeps *w*. Any other drops it, since rolled-back disks are far the commoner. [That choice has since been reversed](bugs/bug-forks1-trail-out-of-reach.md).

That shows that there is a horizon, and not that ours is the furthest. Two bytes a batch would more than double it.

## Still open

- Marks are 16 bits, and the trails have 12 of those. A longer mark would add bytes to every edit that replaces anything, since a context's ancestors get theirs from there.
- Trails are not repaired, and a state delta brings at most 16 MiB of them. All of them would be up to 750 MB, so they would have to be streamed with the records, or fetched from a neighbour afterwards.
  One member that has the trail is enough, if the holder of the shorter branch links with it before it takes a state delta.
