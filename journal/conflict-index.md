# Finding conflicts without a scan

2027-01-05. In force.

**The problem.** After an outage the conflicts are a work list, and `?conflicts=true` found them by reading every record: 12 s for 40 million values. There was no count at all.
Edits are applied without reading their records, so no code knows at the time that one has made a conflict. That blind write is why an edit costs microseconds, and the index could not be allowed to spoil it.

## Options

None of the losers was built. Each fell to an argument.

| option | why not |
| --- | --- |
| Read each record as it is edited | A read costs more than all the rest of applying the edit, and a document must be decoded and merged too |
| Let compaction flag what it folds | It sees a whole record only at the bottom of the tree, which an edit may not reach for hours |
| Guess from the edits, and nothing else | The guesses go by wall clocks and by tables that forget. A miss would last for ever |
| Sweep, and nothing else | It is exact, but either minutes late or a large share of the core |
| Keep the list in memory | It needs a limit, a plan for passing that, and a whole sweep after each start |

## The choice

Guess for speed, and sweep for truth (R26). The list is a table in the store, so it has no limit and takes no memory of its own, and a backup includes it.
A page reads each listed record afresh, so a wrong entry costs a read and never gives a wrong answer.

A member with few edits reads the record of every one. A busy member reads those of three kinds of edit:

- one that its origin has flagged, because the record had a conflict there before or after. That covers old contexts, writes with none, and resolutions, and takes a bit that was spare;
- one whose key had another edit made within 4 s, which a table of 512 KiB remembers;
- one that arrives over 5 s after it was made, as a returning depot's do.

The waiting keys have a 128th of the memory budget. Whatever is passed over, for any reason, leaves a sweep owed. So a bad guess costs only time, and `conflicts_lag_seconds` says how much.

Nothing suggests the conflict between a prompt edit and an older one that its origin lacked, as when a depot writes while it is catching up. The other depots find that by their next sweep.


## A wrong guess

At first every start owed a sweep, which was simpler. The scrubber's story failed, because that sweep met a damaged block before the scrubber did.
It was also a pass over the whole store for nothing. The table now notes the log position at which it was exact, so a quiet member is exact as soon as it starts.
