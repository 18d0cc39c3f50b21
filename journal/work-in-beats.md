# Read links on a beat, and share the syncs of saves

2027-01-08. In force.

**The problem.** An edit took 27 µs of a depot's core and wrote 470 bytes. The targets were half of that time, and 260 bytes. **Both are missed.**

## Where the time goes

`bench depot` needs 25 cores, so we first built `bench feed`, which plays the neighbours. [That had been turned down](stand-ins.md) as a second implementation of the protocol, but it needs only a link's opening and one kind of message.
It does not replace the stand-ins: it cannot feed release 1.1, and its origins never conflict with each other.

| under `perf`, at 2719e3a1 | µs an edit |
| --- | --- |
| 300 local reads and saves a second | 6.2 |
| reading links, decoding and applying | 4.3 |
| `fdatasync` | 3.1 |
| encoding and writing to links | 2.7 |
| scheduling, polling and Go's monitor | 2.2 |
| writing the log | 1.3 |
| flushes and compaction | 1.3 |
| the index of conflicts; the watches' reader | 0.7; 0.6 |

Most of that follows the number of calls, syncs and frames, and not of edits. With no local calls an edit took 13.2 µs, and with 150 frames a second in place of 1,000 it took 9.6.
On these virtual machines a switch of thread takes about 10 µs, and code that has just been woken runs several times slower than in a loop.

## What each change gained

Each row is one pair of 16 s runs of `bench feed`, side by side on a shared machine. One program took 12.6 and 19.0 µs a few minutes apart, so compare only within a row, and take under 5% for noise.

| change | commit | µs an edit | bytes written |
| --- | --- | --- | --- |
| read links on a beat of 6 ms (run in turn, not side by side) | 27cdf4f2 | 21.9 → 20.6 | |
| a link that has waited takes no turn in the scheduler (likewise) | 27cdf4f2 | 20.6 → 19.1 | |
| tables in place of maps; frames coded from bytes to bytes; no allocation for a key | 691b8cc5 | 21.0 → 20.0 | |
| all of those, and one sync in 9 ms for saves | 407646aa | 18.9 → 15.5 | 333 → 287 |
| no timer for an empty linger | 39e40b1c | 19.0 → 18.9 | |
| warm a lane's tables; reuse a frame's memory; smaller blocks for S2 | bbbadd35 | 20.4 → 19.5 | |
| no pass over all origins in a local write | 715f0b12 | 20.3 → 20.8; about 0.3 less in profiles | |
| a beat of 12 ms, with 7 links | 2174a7dc | 21.4 → 20.5 | |
| the same with 28 links, where the first had `perf` on it | 2174a7dc | 23.3 → 19.1 | |
| pace saves across beats; a bucket of recent edits in one cache line | 92e10ad6 and the next | 18.6 → 17.4 | 185 → 151, with no flush |

Suspecting no run of edits by one origin (a635e75e) took the index of conflicts out of the profile of a replica that only applies, where it had 0.9 µs. It gains nothing among 600 origins.

**The prices.** At a member with over 10,000 edits a second, the beat adds up to 12 ms to an edit's last hop, and in a small cluster up to 6 ms to the others.
Where over a hundred saves a second come among a stream of edits, the median save takes 9 ms where it took 6 to 9, or 7 against 3 if the core was less than half full.

## Against release 1.1

`bench depot --records 2500000 --memory 80MiB --duration 30s`, three times each in turn, on an otherwise idle machine of 32 cores. The second column has the same days' work on the store and on calls too.

| | 884e4637 | 06b155ab |
| --- | --- | --- |
| µs an edit | 28.2, 27.2, 26.2 | 19.0, 21.4, 20.1 |
| the member's share of its core, % | 70, 67, 65 | 41, 42, 42 |
| bytes written an edit | 453, 469, 513 | 304, 298, 298 |
| wire bytes an edit | 79.7, 81.1, 80.6 | 78.3, 78.1, 78.0 |
| save p99 over a bare fsync, ms | 42, 32, 27 | 24, 24, 24 |
| read p99, ms | 23, 20, 18 | 15, 18, 15 |
| ready after SIGKILL, s | 1.5, 1.2, 1.2 | 1.3, 0.7, 1.1 |
| edit-to-everywhere p50, s | 20, 19, 18 | 5.8, 10, 7.5 |
| edits that the stand-ins gave up | 0, 0, 0 | 0, 91,275, 14,480 |

**Edit-to-everywhere there measures the stand-ins.** Each takes 4,100 saves a second on three cores, which is all that it can. In release 1.1 a link waited for the write lock behind up to 256 clients,
so the stand-ins showed each other's edits 25 s late, while the real member showed them within about 1 s. A delivery now passes the queued writes (4b92e950). All members then show an edit at about the same time,
and the overload falls on the stand-ins' own saves. So the real member got only 20,000 to 22,000 edits a second in the new runs, which raises its cost for each. The benchmark needs more or cheaper stand-ins.

### With stand-ins that keep up

The stand-ins had the real member's 80 MiB, and a thread for every core. They now get 1 GiB and four threads; we did not try either alone. The same command on the same kind of machine, with a wrapper that gave both releases those settings:

| | 884e4637 | fdb2f8c4 |
| --- | --- | --- |
| µs an edit | 25.4, 24.1, 24.2 | 20.0, 17.5, 18.1 |
| bytes written an edit | 486, 492, 494 | 300, 311, 313 |
| save p99 over a bare fsync, ms | 40, 21, 19 | 68, 18, 19 |
| edit-to-everywhere p99, ms | 211, 129, 102 | 1,121, 102, 101 |
| edits given up | 0, 0, 0 | 0, 0, 0 |

The host held the machine back during the first pair, for over three cores' time. **The ratio is still 0.75,** so the overload had not hidden a gain. The new release starts 12 hours into an absence, and 1.1 does not.

### Among 49 neighbours

    depot-lab bench feed --members 50 --outlets 24 --frames 1500 --records 2500000 --memory 80MiB --duration 30s --settle 0.1 --audit 2

On a shared machine, under `perf`, an edit took 22 µs at f43152b8. No function of ours took over 2.2% by itself.

| | share, % |
| --- | --- |
| 300 reads and saves a second | 27 |
| decoding and applying frames | 12 |
| `fdatasync` | 10 |
| reading links | 8 |
| writing links | 8 |
| flushes and compaction | 7 |
| Go's scheduler and monitor | 7 |
| writing the log | 6 |
| the index of conflicts | 4 |
| the lab's watch | 4 |

Each link reads every entry of the log. Passing other links' entries in one loop took that from 3.1% of the profile to 1.9%, in three pairs. Those pairs took 23.3, 24.0 and 24.0 µs before, and 22.2, 22.8 and 20.2 after,
with a faster dictionary too. The profiles explain under 2% of that, and the rest is probably noise. The target needs a third less, which is more than the whole of applying, logging and storing.

Of 314 bytes in a run with eight members, flushes wrote about 110. With the log's 113 and the syncs' 38, that is the target before any compaction. Only a smaller log would meet it.

## 100,000 edits a second

`bench feed --rate 100000 --settle 0.1 --log-limit 1GiB --audit 2`, with 40 million records, ran twice for ten minutes on a shared machine. A sixteenth of the records were checked.
Both held the rate, at 7.5 and 7.2 µs and at 260 and 274 bytes an edit. The store grew to 8.6 and 7.9 GiB. In the second its growth had fallen from 320 MiB in 30 s to about 100, so compaction had nearly settled.
Saves took 45 ms over a bare fsync at p99 there. In the first they stalled for 10 s, and 70 were given up. The machine was overloaded, and we did not find the cause.

## Documents, and a replica that only applies

Both are from a shared machine. The highest rate of documents is not known: the feeder could make only 61,000 a second on three cores.

| `bench feed --records 2500000 --memory 256MiB`, three pairs side by side | values | `--documents` |
| --- | --- | --- |
| µs an edit | 15.4, 14.8, 13.6 | 16.3, 14.8, 14.2 |
| bytes written an edit | 263, 263, 263 | 201, 197, 207 |
| save p99 over a bare fsync, ms | 19, 20, 14 | 38, 39, 24 |

In `versus --records 500000 --duration 20s` our replica took 3.4 and 3.3 µs, and a third run was stopped after 65 s. Valkey took 7.9, 8.1 and 7.6, but 6.1 in a run of 15 s, in which it wrote half as much.
With 2 million records ours took 4.6, an hour earlier. So half of Valkey's time is not shown.

## What did not help, or was not built

| | |
| --- | --- |
| a beat of 6 ms, with 28 links | 19.8 µs without and 20.0 with: three reads in four found nothing |
| huge pages under the program's code | 18.5 against 18.8 µs |
| keys that alias their frame (691b8cc5) | They need package `unsafe` in the kernel. A frame's keys share an allocation instead. |
| not yielding to other programs on a core that they fill | Beside one that took 60%, save p99 was the same in three pairs. Two pairs with no yield at all had suggested a gain. |
| not logging others' edits: argued only | The log is what makes a shown edit durable, and what replays, watches, indexes and the feed read. Without it a read would wait for a flush. It would save about 110 bytes. |
| the links' coding across the log's blocks: argued only | It would save about 20 bytes, but one bad block would take all that follow. |
| writing the own stream over zeros: argued only | It would save one of a sync's six requests, and about 10 bytes, but changes how a start tells damage from a crash. |

Of the bytes that remain, the log has 113, the pages and inodes that syncs write again have 38, and the store has the rest.
