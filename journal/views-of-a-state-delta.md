# Have the indexes and the conflicts ready when a state delta is installed

2027-01-10. In force.

**The problem.** A return ended twice. The records came at the install, and then queries answered `index_behind` or `index_building` until the changed keys had been checked. The list of conflicts waited for a sweep that merged the whole store.
With a million documents of which a twentieth had changed, the transfer took 19 µs for each changed record, and the views another 557.

## Indexes

While a state delta of over 100,000 keys is staged, each index gets a copy: a checkpoint of its tree, which shares its files. Each staged key gets the row of its record with the staged change merged in ([now without reading it](a-state-delta-as-edits.md)). At the install the copy takes the index's place, and follows the log from where it was made.
That is right because [the edits which are delivered meanwhile commute with the state delta](live-during-a-state-delta.md). A smaller delta is checked afterwards, while a query waits.

| option | |
| --- | --- |
| Check the changed keys afterwards, but faster | Still seconds for each 100,000 keys, during which no query is answered. |
| Write the new rows into the index itself, hidden until the install | Every query and compaction must know of hidden rows, and a discarded delta must take them out. |
| Have the sender send its rows | They are wrong for each record that the asker has edited, and double the bytes. |
| **A copy, swapped in at the install** | Chosen. A copy that fails, or a crash, leaves the old index, which checks the keys as it always has. |

**It costs time before the install:** about 22 µs for each changed document with one index. The member is live meanwhile, and its queries are exact for the records that it shows. The install does not wait if the disk or the spool is full, if the copies make no progress for three rounds, or for over four times what the staging took.
At first the copies gave way to other work, as a build does. On a crowded core a state delta that was staged in 6 s then waited over a minute, so they now have a repair's share.
A cursor that is paging through the old index may get 410.

## Conflicts

A record of which the asker has nothing beyond the snapshot ends just as the sender has it. So on link 4 each part names those of its keys that the sender lists as conflicts, and the offer says how far that list had been checked. The asker merges only the records in which it has versions of its own, and installs the list's new rows with the records.
Its urgent sweep then passes over all that the sender had checked. The routine sweep still reads everything, which finds whatever damage had hidden at the sender.
