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

A member with few edits reads the record of every one. A busy member reads those that it [suspects](../docs/protocol.md#storage), by a flag that takes a spare bit of the edit, and by a table of 1 MiB.
The waiting keys have a 128th of the memory budget. Whatever is passed over, for any reason, leaves a sweep owed. So a bad guess costs only time, and `conflicts_lag_seconds` says how much.

## What the first version missed

| what went wrong | why | now |
| --- | --- | --- |
| A depot that wrote while it was catching up made conflicts that only a routine sweep found: up to 30 hours, for documents | Its edits arrive promptly, long after those that it lacks | It knows that it is behind, and flags them |
| So did one that wrote before a returning depot's edit had reached it | The table went by when edits were made | It goes by when they arrived, and keeps a late one for a minute |
| The count moved only every 20 to 35 s | Every look read all 1,000 hot documents, and then rested 200 times as long | Only keys that are suspected again and again wait for that. The rest are read each round |
| After a state delta or a flood, an urgent sweep waited for the routine one, and then merged all that had changed since | They shared one clock | Each kind has its own, and the urgent one goes first |
| A page of documents took 0.3 s of processor | Seven tenths of that was seeking, through every sorted run of the memtable | It reads each key by itself, and ends after 4 MiB of patches |

**This is still a guess.** A depot that goes without an edit for over 4 s, and does not know that it is behind, makes a conflict that waits for a routine sweep. Two ways to be exact were not built.
A summary of each key's edits, to compare with one that the edit carries, needs some 100 MB at 40 million records, and must survive restarts and state deltas. An announcement by the origin needs a new kind of replicated message.

Resting 4 times as long as an urgent step, and not 10, was tried: in an overloaded run the index then took a third of the member's processor time, and it was put back.

## Measured

`depot-lab bench depot --members 6 --rate 12500 --own-rate 150 --settle 0 --warmup 60s --duration 2m`, with 40 million records, while a first page was asked for over HTTP every 8 s.
Others were using the machine's 32 cores.

| | load average | first pages | the index's share of the member's processor time |
| --- | --- | --- | --- |
| values | 31 to 49 | 2 to 85 ms | 5% |
| documents | 40 to 120 | 5 to 552 ms | 9% |
| documents, in a run that the machine could not carry | 115 to 220 | 40 ms to **1.8 s; 3 of 21 were over a second** | 11% |

Reading a document to digest it took about 12 µs on that machine, and a sweep does most of that work. If all 40 million had been patched, a routine sweep at a busy member would take about half a day. That is worked out, and was not run.

### The first version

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

The documents' pages over HTTP missed the target of a second. How much of that is the overloaded machine is not known. Under that load the count was brought up to date only every 20 to 35 s, since the index rested in proportion to the time that its reads seemed to take.

So a routine sweep of 40 million values takes about 17 minutes at a busy member, and an urgent one about two. With no idle processor at all, one took over five minutes at a member with no edits.
Only about 600,000 of those documents had been patched, and each cost some 27 µs to merge.

## A wrong guess

At first every start owed a sweep, which was simpler. The scrubber's story failed, because that sweep met a damaged block before the scrubber did.
It was also a pass over the whole store for nothing. The table now notes the log position at which it was exact, so a quiet member is exact as soon as it starts.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Edits are applied without reading their records, so nothing knows at the time that one has made a conflict. Each replica keeps a table of the keys that have one, beside its records.

- **R26. Every change to a record is followed by a read of it, which corrects the table: at once, or in a sweep.** A replica reads at once the records of the edits that it suspects,
  and of all edits while it has few. Any other edit, an install and a repair each leave a sweep owed, and so does a start unless the table was exact. A sweep passes over the records whose versions an earlier one had, unless there has been a repair.
  The table only says where to look, and a page shows what the records hold.

Of two edits that conflict, a replica suspects the one that it gets second, for one of four reasons:

1. Its origin had the first, saw the conflict, and flagged the edit.
2. Its origin was cut off, catching up or lagging, and flagged every edit that it made meanwhile.
3. It arrives over 5 seconds after it was made.
4. It was made within 4 seconds of the first's arrival here, or within a minute if that was late, and by another origin. An edit that awaits the first [is now exempt](cheaper-delivery.md#what-changed).

These go by wall clocks, so they decide only how soon a conflict is found. Suspects that find no room, like an install, are left to an *urgent* sweep, which merges only the records that changed meanwhile.
A *routine* sweep makes up for all the other edits.

## How soon a conflict is listed

This is how it stood on 2027-01-08, shortly before release 2.0.

`conflicts=true` is answered from an index, so a page costs about the same however many records there are, and whatever the prefix.
Each record on it is read as the page is made: the list never shows one that has no conflict. The [status](../docs/monitoring.md#status) counts the index in `conflicts`.

A member finds conflicts after it has applied the edits, so the list and the count can be behind.

| the conflict came | it is listed and counted |
| --- | --- |
| while the member has under 256 edits a second (one for each MiB of `--memory`, if that is less) | listed at once, and counted within a round |
| from two edits at once, an old context or none, a depot that wrote while it was [behind](../docs/api.md#knowing-that-a-member-is-behind), or a returning depot's edits | within seconds. A record that is edited without a pause may be counted only every 30 rounds |
| by a state delta on link 3 ([on link 4, at its install](views-of-a-state-delta.md)), a repair, a long replay or more late edits than there is room to note, or just before a restart | by an urgent sweep, which begins as soon as that is over |
| in any other way: a depot went without an edit for over 4 seconds, or a late one for over a minute, and did not know that it was behind | by the next routine sweep, of which one begins every 600 rounds unless the last is still going |

A sweep reads the whole store. It takes the time that is spare, and at a busy member at most a tenth of a core, or a hundredth for a routine one.
For 40 million values that is 10 seconds of processor time. It also merges documents, at [about 10 seconds for each million](conflict-index.md#measured):
an urgent sweep those that changed in the gap, and a routine one all that have changed since the last.
`conflicts_lag_seconds` in the status is the promise: every conflict that has been here for longer than that is listed, unless the disk has been damaged. When it is 0, the list and the count are exact.
That is so within two sweeps of the member's becoming quiet.
