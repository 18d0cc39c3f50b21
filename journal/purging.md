# Purge removed fields in a pass of its own

2027-01-10. In force.

**The problem.** A patch stays in its record while any of its fields lives. Release 3.0 [rewrote one](dead-parts.md) only if that saved a kibibyte and half of it, and only when a read or a lot chose the record.
So a driver's name that had been removed stayed on every disk for good, and a state delta gave it to each new member. So did the name in the patch that removed it, such as `{"crew":{"Patel":null},"km":2}`.
In a large, quiet store even a deleted record stayed, in the tables and in the log, since neither a compaction nor a flush was worth its while.

**The decision.** `document.Collapse` always drops all that is dead. A pass gives every version to it, one partition at a time, as a compaction in spare time. The log begins new files first, so that it can drop the old ones.

- A pass is due once a document has lost a field, and the store has rested for 2 ms for each of its entries and 2 s for each megabyte. That is 30 rounds at least, and a day at 40 million records. A new member rests before its first.
  After three passes in a row the rest doubles, up to a day. By arithmetic, a small store with a removal each minute would otherwise have written 3 GB a day.
- One is also due after 30 days, whatever has happened, and after [a dictionary has been retired](renewing-dictionaries.md).
- It saves its place after each partition. [An erasure](erasure.md) asks for a pass with no rest.

| option | why not |
| --- | --- |
| Shrink in every compaction | Each cut patch would be decoded, parsed and encoded again, in each compaction that met it. Nothing in a stored version says that it has been shrunk already. And a quiet partition is never compacted |
| Queue each key that is cut, and rewrite its record | A read and a write for each edit, where applying one reads nothing. The old tables would still have the bytes |
| Shrink at the sender of a state delta | The same cost for each record of every copy, on the path of a depot that is waiting. The receiver's own pass does it instead |
| A pass each month, and no sooner | It is simpler, but a small store can afford one each minute |

Edges' hashes name versions by their dots and cuts, and a digest merges a document before it hashes it, so neither sees the difference. Release 3.0 reads such patches, so the pass runs at level 3 too.

**At an edge** the same pass runs a partition a round, with the same rests, and a minute later the log is dropped up to where it began. An edge saves no state for this, so each start owes a pass. A parent also shrinks each cut patch that it sends, since it has decoded that anyway.

**What we had missed.** A field can be removed before it arrives, by a ban. The pass that the ban had asked for then found nothing, and the patch came later, with no cut, and stayed in the log. A second pass is now due once the ban is stable.
The first pass also met a closed log: nothing but the log's own goroutines had ever rolled it while it was being closed.

A salvage of a folder with no hashes compared patches byte for byte, and so took a purged one for a fork, and entered nothing. It now compares their live parts.

Under a load with counters, the state file was saved every few rounds, with two syncs, as the wait for stability began and ended. Only a flag that is raised is now saved.

**The cost between passes** is what each edit pays for this, for the dictionaries' gate and for counting spent sums. `BenchmarkRelay` was built with and without those hooks, and each pair shared one core of an overloaded machine.
The process's processor time changed by +1.7%, +1.6%, -0.2% and +1.8%. A third of that process only makes the frames, so the worst is about 2.8% of the relaying. Two runs of one program differed by far more, and a profile gives the hooks 0.6%.
So the aim of 2% is likely met, but not shown: it needs a quiet machine. A pass takes 16 to 25 µs for each record if it recodes them all.

**Limits.** A dead part before a live one becomes a placeholder, whose name may be longer than its own. A patch within a few bytes of the limit on its size, or on a path, can have no room for those, and is left as it is.
