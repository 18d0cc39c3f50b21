# Erase by deleting, and let each member answer from a sweep of its own

2027-01-10. In force.

**The problem.** [Deleted data leaves the disks](purging.md) within two months, but nobody could hurry that or learn that it had happened. Seals, archives, indexes and keepers kept theirs regardless.

**The decision.** An erasure catches up, makes ordinary deletes, and writes one permanent record, with its clock and the members that it did not hear. The merge, the clock and the watermark are as they were.
Each member then *sweeps*: it discards the files, rewrites its archive, its indexes and its store, and notes the last edit of the scope in its log. Two polls in turn must find every member clear, with the same epoch.

- **No answer is stored.** A sweep's result is in memory, and holds for one epoch, which ends at a start, a state delta, damage, a salvage or a new suspect dictionary. A question that finds no result begins a sweep. `erased.json` only spares a start from sweeping unasked.
- **The last sweep waits for stability.** An edit that was made without knowing of the erasure can carry an erased value in its index terms. With a member away, an early sweep after 60 rounds removes the rest.
- **The clock is taken before a reading that finds nothing.** An archive drops the values that the clock covers. With the clock from after the deletes, an edit that had slipped in behind the scan would be live, and gone from its history. From before them, it would be deleted, and stay in the archive unlisted.
- **Every dictionary is suspect unless its trainer says otherwise,** in a record under its ID. A dictionary lists only 32 of its sample's keys. The dot of its declaration proves nothing either, since a member declares an old one again after a loss.

| option | why not |
| --- | --- |
| Rewrite only the scope's partitions | After a split, two partitions share a file until both are rewritten. And the new dictionary needs a whole pass anyway |
| Store "clear" on the disk | Every way of bringing records back would have to cancel it first, across a crash. One that was overlooked would be a lie |
| Trim the log past the erasure | It would cut the feed's readers off, against `--keep-changes`. The report names the log instead |
| Hash the prefix in the record | A member could not then find the keys, and keys are not covered in any case |
| Let an edge's parent vouch for it | An edge keeps its own writes, its checkpoints and its ancestors, and its report says nothing of its disk. So it is always "may hold" |
| Erase a large prefix in pages | The guard's count would be repeated or skipped on each. An erasure of what is already deleted has no limit, so 100,000 is no barrier |

**What we had missed.** The tests search the disk of each member that a report calls clear, with every old dictionary. They found that a member which had a second erasure's deletes, and not yet its record, answered for the first. Each member now says if it has a later one.
A review found that an archive which dropped a patch lost its offsets, so a later increment was counted from the wrong total. Such a patch now leaves a delete with just those. An archive also kept edits that every member had lost in a restore, since no clock covers them.
The rest were false alarms: a file was taken for a folder that had been set aside, and a parent keeps its log for its edges.

**The cost.** No edit passes through any new code. With no erasure, a member compares a counter each round, and looks up one key if a reserved key has changed.
An erasure costs each member two passes if they do not coincide, at the 16 to 25 µs a record that [renewals](renewing-dictionaries.md) measured, and a third with a member away. Nothing was measured at full size, nor was a poll of 600 members.
Each record has a clock with the retired origins, of about 12 bytes for each start that any member has made.
