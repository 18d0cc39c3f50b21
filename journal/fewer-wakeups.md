# Wake less often, in a second try at an edit's CPU

2027-01-05. In force.

**The problem.** [Encoding once](encode-once.md) left an edit at 0.88 times the CPU of `174ae7b`, against a target of 0.6. Go's profiler does not see its monitor thread.
By `perf`, a member with 300 edits a second of its own, and 4,700 of others', spent 40% in the kernel and 14% on switching threads. About half of its 2,600 switches a second were the monitor's.

**The outcome. The target is still missed.** Three small changes were kept, which we put at 5 to 10% together. **They were not timed at the full rate, nor on a quiet machine.**
Every figure here is from 32 shared cores with a load average of 100 to 260, where the stand-ins could make only 1,500 to 8,000 edits a second. The variants ran side by side, for 10 to 20 s.
So µs an edit can be compared only within a pair, and waits say nothing.

## Kept

| | | before → after |
| --- | --- | --- |
| The monitor thread has a timer slack of 4 ms, and the others keep 0.4 | `27845dc` | µs an edit: 169 → 147; 160 → 154; 96 → 95; 118 → 113; 83 → 86 |
| A flush puts 16 keys in order, and then reads their entries together | `0ca3119` | ns a key in `BenchmarkMemtable/merge_in_slices`: 1,635 → 856; 1,745 → 1,079; 1,620 → 1,041 |
| A sync's witness is written without a map of the member's origins | `9e115e5` | a stand-in's share of a core: 48 → 44%; 33 → 30; 47 → 43. The real member: no change seen |

**The slack.** [An earlier try](cheaper-requests.md#wrong-guesses-and-what-is-left) found no way to give it to the monitor alone. Now the whole process starts with it, and every other thread then sets its own back.
The price is that a blocking call, other than a sync or a read of a file, can keep the processor for 8 ms where it was under 1. A thread that the monitor itself makes has its slack too, so spare ones are made first.
A slack of 10 ms took the monitor from 1,350 switches a second to under 100, and gave 55 → 51; 44 → 40; 43 → 39; 50 → 47; 96 → 100; 118 → 100; 83 → 79, and 42 → 26 in a run that stalled.
We chose 4, since 20 ms is all that a save is allowed.

**The flush** read ahead in each of a hundred sorted runs. It works for a millisecond and then rests, so most of that had left the cache before its turn came. A benchmark with no rests could not show this.

## Lost

Both are in `f22020f`, and were removed in `7d7b2a2`. They were measured on top of the slack of 10 ms.

| | µs an edit | it would cost |
| --- | --- | --- |
| Keep a busy link from waking the process (`SO_RCVLOWAT`), and read it as each linger ends | 47 → 40; 26 → 30; 46 → 47; 65 → 61; 46 → 48 | up to a linger on the last hop |
| Sync at most every 6 ms | 47 → 47; 26 → 34; 100 → 99; 100 → 113; 79 → 75 | 3 ms a save, and a lone writer's speed |

A starved member gathers frames and syncs anyway, so **these runs could have hidden a gain.** We would not add a wait without seeing one.

## Against `174ae7b`

With `--members 4 --rate 2000 --own-rate 24 --records 200000 --memory 256MiB --serve=--linger=9ms`, and folders in memory. At this rate, frames weigh more than at 25,000.

| | `174ae7b` | before this entry | with the slack and the flush |
| --- | --- | --- | --- |
| the real member, µs an edit | 28; 27; 35; 47 | 29; 29; 41 | 29; 27; 36; 42 |
| a stand-in that makes 1,000 edits a second, % of a core | 21; 20; 25; 30 | 34; 33; 41 | 33; 32; 41; 50 |

With its own, longer linger, `174ae7b` took 26 µs against 40, in one run. At 5,000 edits a second it took 15 to 16 against 23 to 25, in three runs where our stand-ins fell 10 s behind and its own 4 to 8.

**A client's edit costs 1.6 times what it did.** Of the 180 µs more in one pair of profiles, about 55 are `net/http`, since `174ae7b` still has [our own loop](http-loop.md). About 60 are encoding and decoding, and 40 were the witness, which a real member hardly paid.

**That is the likely cause of the slow runs** in [encoding once](encode-once.md#old-against-new): the stand-ins make nearly all the edits, and fill the machine. All of those runs also had `--memory 64MiB`, where a stand-in spends 14 to 17%
on collecting, against under 2% with 256. The protocol's tuning and the index of conflicts were suspected, but `364fb35`, which has neither, falls behind in the same way. Its p50 and p99, against those of `1b6eb7f`, were
143 and 799 ms against 241 and 847; 250 and 1,020 against 336 and 686; and when overloaded, 3.4 and 6.4 s against 5.7 and 7.4, and 2.0 and 7.2 against 2.7 and 7.5. The later median is the higher in all four, so a smaller effect is not excluded.

## Left

| | share of a profile | why not |
| --- | --- | --- |
| A sync writes the file's size too, which is one of its three requests | 4% | Writing over old segments changes recovery |
| Each edit looks its origin up in several maps | 5% | One table for all would cut across five packages |
| The marks, and the index of conflicts, each miss the cache once an edit | 1.4 and 1.2% | Overlapping those would gain less than we can measure |
| A document is decoded and merged for its read, and again for its patch | 11% with `--documents` | Not tried, so documents still miss their 1.5 times |
