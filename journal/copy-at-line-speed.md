# Copy at the line's speed, with the same state delta

2027-01-08. In force.

[Turns](copy-in-turns.md) have since replaced the rests, and the flapping line has [a later entry](after-a-cut.md).

**The problem.** A refill kept to `--repair-rate`, which was 9 MiB/s whatever the line. With that lifted, it still used only a third to a half of 500 Mbit/s, while a third of each core stood idle.

## The roofline

A record is 73 bytes in a state delta. So 80% of 500 Mbit/s is 685,000 records a second, and a sender with 40% of a core to spare has 0.58 µs for each. It took 1.06.
On 100 Mbit/s, beside a stream of 15, 40 million records need 275 s, and a fifth of a core.

## Options

| option | numbers | |
| --- | --- | --- |
| Send tables as they are | A fresh store has 86 bytes a record, so 18% more time on a full line. It serves only an empty asker, so the present path would stay too | not built |
| Ranges from several senders | Each has a clock of its own, which needs new rules for the install, and a lease at each. The receiver's core would be the limit at about 800 Mbit/s | not built |
| **A cheaper pass, true rests, and no rate to set** | below | chosen |

## What each change gained

Three members in network namespaces, on the kernel's TCP, behind token buckets that queue 100 ms and add no delay. Folders were in memory.
The sender and the new member had a core each. The sender applied 18,000 to 25,000 edits a second to 300,000 of the records, and saved 250 of its own, which took 22 to 32% of its core.

| 4 million records, 500 Mbit/s | line used | until current | runs |
| --- | --- | --- | --- |
| before | 15%, by arithmetic | | 0 |
| the rate lifted | 48% | 12.1 s | 1 |
| and a record of one value sent without a cursor: 1.06 to 0.49 µs | 52% | 11.2 s | 1 |
| and the receiver rests only once it owes a millisecond | 72% | 8.9 s | 1 |
| and the sender's rests are rounded down | 84, 88 and 91% | 6.7 to 7.3 s | 3 |

| 3 million records, 100 Mbit/s | before | after: best of two | worst |
| --- | --- | --- | --- |
| line used | 89% | 96% | 95% |
| time until current, over that of its bytes | 1.26 | 1.12 | 1.15 |
| the sender's edits reach a neighbour: median, in the worst 4 s | 14 ms | 21 ms | 23 ms |

The sender's saves had a p99 of 7 to 13 ms before a copy. Its worst 4 s added 8 to 11 ms at 500 Mbit/s, and 10 to 15 at 100.
`depot-lab bench refill --members 2 --records 3000000 --rate 3000 --own-rate 1000`, with its round trip of 60 ms, on 100 Mbit/s went from 1.38 times the bytes' time to 1.13, in one run each.

**A busier sender misses both targets at 500 Mbit/s,** which are 80% of the line and 20 ms. These are single runs of `bench refill`, the first with a fifth of that load.

| the sender's core before the copy | line used | its saves' p99: before | while it sends |
| --- | --- | --- | --- |
| 18% | 96% | 3 ms | 11 ms |
| 42% | 67% | 10 ms | 39 ms |
| 47% | 61% | 13 ms | 43 ms |
| 36%, with its rests not rounded down | 46% | 25 ms | 27 ms |
| 39%, the same | 44% | 30 ms | 29 ms |

So the rounding may cost such a sender's crews 10 ms, though the last two rows began from a noisy machine. On the kernel's TCP, a sender at 30% that saved 900 edits a second used 94% of the line, and added 17 ms.

**The wrong guess** was that the cost of a record was the limit. Halving it gained four points. Go rounds a sleep up to whole milliseconds, so the receiver slept 1 ms for each rest of 0.2, and the sender 2 ms for each of 1.1.

**The price.** A copy now fills the line, so live edits queue behind it, here for 8 ms more. BBR can queue about a round trip, and Cubic a router's whole buffer. Neither was measured, since this kernel cannot add delay.
Nor were 40 million records, a real disk, documents, or a store whose records all have a header, as after a long stall. The last two take the slower pass.

## Returns

No rule was changed for these. Each figure is one run.

| time until current | `bench catch-up`, at a tenth of the rate and line | 6 members, 25,000 edits a second, 100 Mbit/s | target |
| --- | --- | --- | --- |
| 20 s down | 6.6 s | 4.0 s | 10 s |
| a cut of 90 s | 24.7 s | | 30 s |
| a cut of 300 s | 77.9 s | | 100 s |
| a cut of 30 s: one member | | 6.7 s | |
| the same: two together | | 6.5 s | 1.5 times |

At a twentieth, on a full machine, three of nine took 35.7 s after a cut of 40 s, and one took 23.9. Both are three times what the bytes need, which was not traced.
Neither scene shows what limited [600 members](catching-up.md#what-real-members-showed): a slow core that takes in 600 origins at the full rate.

## A flapping thin line still misses 5 s

In `bench thin --flap 10s` a cut leaves 4.2 s of the line's time to send. The last edit of that backlog is the late one, and with small frames the first is everywhere within 1.6 s.
A link takes 0.3 to 1.1 s to come back, and its first edit 0.5 s more. An edit also waited up to a second for the rest of its frame of 128 KiB.

| | the longest wait |
| --- | --- |
| before, two runs of two cuts | 5.3 and 6.6 s |
| frames of 8 KiB on a thin line, three cuts | 5.5 s |
| and calls to neighbours spread over a second (`330575d6`), three cuts; taken back | 5.8 s |

To meet 5 s, edits must flow within 0.8 s of the line's return. That needs fewer round trips between a call and its first edit.

## Twelve hours, in proportion

Neither run reached 27 edits a record at a size that shows the store.

| at a member that stays | one away: before | in the stall | twelve in turn: before | in the stall |
| --- | --- | --- | --- | --- |
| most bytes of store for a record | 216 | 270 | 268 | 1,873 |
| resident MiB | 60 | 65 | 46 | 62 |

With one away there were 200,000 records, three origins and 32 MiB of memory, and the load made 15 edits a record. The return took 2.4 s and 94 bytes a record.
The store's peak was still rising, by 2 to 8 bytes for each 2.3 edits a record. By proportion, two such stores and the log are 28 GiB of the 32 that the guide allows.

With twelve, `bench absence` made 26 edits for each of only 6,000 records. A store of 11 MB is smaller than `--memory`, so its ratio probably shows only that. Returns took 1.6 to 11.5 s, and 138 to 248 bytes a record.

## What could go

Only the estimate of live traffic went. The spool is needless at the defaults, where the log lasts 37 minutes and a copy 5. It stays because a member with a small log would otherwise finish every copy too far behind for a replay.
