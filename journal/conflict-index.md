# Keep an index of conflicts, so that finding them is no scan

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


## Measured

All of it is from single runs on a machine of 32 cores that others were using, with a load average of 130 to 350 and the stores in memory. Processor times mean more there than waits do.
The stores are those of `depot-lab bench depot` with four members and 40 million records, after two minutes of values or a minute and a half of documents at 25,000 edits a second.

| | values | documents |
| --- | --- | --- |
| choosing suspects on the apply path, in a minute's profile of the member under load | 0.09 µs an edit (43 ns in `BenchmarkNotice`) | 0.09 µs |
| reading them, and sweeping, in the same profile | 0.07 µs an edit | 0.07 µs |
| a first page at rest, with no HTTP: no conflicts | 0.2 ms | 0.2 ms |
| the same with 69 conflicts of values, or 217 of documents | 2 to 8 ms | 34 to 62 ms |
| the same with 399,677 conflicts | 3 to 13 ms | not run |
| a first page over HTTP, at a member with one processor that was making digests or taking the load | 0.02 to 0.8 s | 0.13 to 3.2 s under load, and up to 5.5 s just after a restart |
| a whole sweep, in processor time | 10 s | 26 s |

The documents' pages over HTTP miss the target of a second. How much of that is the overloaded machine is not known. Under that load the count was brought up to date only every 20 to 35 s, since the index rests in proportion to the time that its reads seem to take.

So a routine sweep of 40 million values takes about 17 minutes at a busy member, and an urgent one about two. With no idle processor at all, one took over five minutes at a member with no edits.
Only about 600,000 of those documents had been patched, and each cost some 27 µs to merge. **If all 40 million have been patched since the last sweep, that comes to 18 minutes of processor time: 30 hours for a routine sweep, and 3 for an urgent one.**
That is worked out, and was not run. It bounds only the conflicts that nothing suggests.

## A wrong guess

At first every start owed a sweep, which was simpler. The scrubber's story failed, because that sweep met a damaged block before the scrubber did.
It was also a pass over the whole store for nothing. The table now notes the log position at which it was exact, so a quiet member is exact as soon as it starts.
