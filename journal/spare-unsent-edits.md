# Keep unsent edits in the log, past its limit

2027-01-05. In force.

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
