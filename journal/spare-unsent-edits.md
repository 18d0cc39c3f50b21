# Keep unsent edits in the log, past its limit

2027-01-05. In force, but for short disks: [they keep unsent edits too](bugs/bug-s8-a-hole-holds-back-edits.md).

**The problem.** `depot-lab check --seed 12 --flips --uncallable 2 --phase 10s` ended with one member in `no_good_copy`, and 404 acknowledged edits that never left it.
Its store's manifest told the story. The damaged table was older than every unsent edit, so all seven peers had a good copy. Three parts of the range were repaired within a second, state deltas overtook the fourth,
and three seconds after the start a compaction folded the layers that [a backdated repair](range-repair.md#the-layers-that-were-merged) needs. That binary lacked `f028e48`, which keeps them.

But backdating can only ever be likely. It needs the layers, the clock of a flush between them, and no origin swept meanwhile, and it cannot help if the table holds an unsent edit.
Whenever it failed, one block stranded all of a depot's unsent edits until an operator came. The cause is that the store was their only copy.

| option | why not |
| --- | --- |
| sound members take the holes | one disk stops a range at every depot |
| the member issues its readable edits again, as copies (R12) | a store has records and not edits: it no longer knows what each replaced, or which made a batch |
| accept the loss without the operator | it drops acknowledged writes that nobody has been told of, and may show replaced values |
| refuse writes when unsent edits fill the log | a cut-off depot must go on working |
| spare them only once the member knows it is cut off | a replay needs every edit, and the first may have gone by then |
| **the log keeps them while the disk has room** | chosen: they have two copies, a replay carries them, and the peer can then repair the hole by plain R13 |

**What it costs.** `--log-limit` is no longer a hard bound. Edits count as unsent until a report shows them, so a member that writes most of its limit within about two rounds passes it for that long, even with good links.
At the default of 8 GiB nothing changes until a depot has some 5 GiB of its own edits unsent. The log takes at most half of the room that is left beside a second store, and gives it up at once if the disk fills.

On a short disk all is as before: backdating first, and then the operator. The simulation's disks count as short unless a test says otherwise, so its small logs still send own edits by state delta. A third of the schedules spare them.

## A log that waited for its own room

`TestUnsentEditsPassTheLogLimitOnlyWhileTheDiskHasRoom` failed now and then under the race detector. The goroutine that drops segments also waits for flushes and copies own edits. If the disk filled just then,
it waited for room that only it could make, and the log gave up nothing. Housekeeping now drops such segments too, each round, which needs no write. The unchanged test then passed 240 plays of 240 under the race detector.
The first version of that did not wake a write that was waiting for an empty log. One schedule of wide records in 300 found that, as a member whose clock stood still.

## Keeping them on a short disk

**Not done.** We tried letting unsent edits yield only when the disk is nearly full, and never while the store has a hole. An expired member then could not get back: it must resync before its edits may leave,
and the resync needs the room that they take. With a disk that was just large enough, the resync made them yield half way through their replay. So the room for a second store stays reserved.
The cure is to let a refused member hand over its edits before it resyncs, which is a change to the protocol.

Nor can the sound keys go ahead in a state delta. A clock has no gaps, so the peer would have to cover the lost edits too, and could not say which keys those had touched. It would have to take the hole, which is the first option above.

### What it costs meanwhile

It needs three things at once: a disk so short that unsent edits have left the log, damage to a table that may hold one of them, and so no good copy. Then all that depot's unsent edits wait, and so do its later ones.
It goes on serving them, and taking other members' edits. Nothing drops them, but they have one copy until the loss is accepted, and a member that is away puts that off until it returns or is removed.
`TestOneBitCostsACutOffDepotOnlyABlockOfTheEditsThatLeftItsLog` shows that every edit outside the damaged block then reaches every member.
