# Serve the link with the oldest edits first, and do not take a slow core for a thin line

2027-01-09. In force.

**The problem.** Among [600 real members](hollin-for-version-2.md), p99 was 6,761 ms at the last replica and 381 at all but six. The worst had lost 30 to 70% of their cores to their hosts.

## The causes

`--steal` now takes a share of one member's core, in bursts of 20 ms. This machine is about half as fast again as those hosts, so the member needs to lose four fifths.

    depot-lab bench feed --documents --index --records 300000 --settle 0 --warmup 3s --duration 24s --sample 250 --own-rate 42 \
        --members 29 --frames 1200 --outlets 0 --serve=--linger=23ms --steal 0.83

1. **The links were served unevenly.** One that had waited for bytes needed no turn, and one that had fallen behind got 8 KiB a turn. So whichever fell behind first stayed so.
   Of 28 equal links, 8 were 3 to 4 s late while most others were under 0.1 s.
2. **The others' edits were then parked** until those came (R3), which took 14% of the member's time. It lost ground, and after ten seconds asked for a repair, and paused all its links.
3. **It took its line for thin,** and reset its links. A reader's wait for the core counted as a wait for bytes, and one such link that was late sufficed.

## The cures

Links that wait for the core now form a lineup, by the origin's time of the last edit that each has brought. None is passed over for more than 250 ms, so a wrong clock costs little.
A line is thin inwards only if every reader waits, and no wait counts in a look that itself came late.
A neighbour that says that it is saturated is sent frames about 125 ms apart, since its edits already queue for longer than that.

## What each gained

The lineup, with the command above at `--steal 0.82` on a busy machine, and at `--steal 0.85` on an idle one. Old and new ran in turn. The feeder does not change its linger, so that cure is not in these.

| shown p99, ms | before | after |
| --- | --- | --- |
| the busy machine | 3,576; 1,648; 404 | 342; 1,826; 253 |
| the idle machine | 570; 1,932; 3,916 | 3,313; 1,191; 796 |
| the same runs' µs an edit | 7.7; 8.4; 9.4 | 9.4; 8.1; 7.9 |

**So the gain is uncertain, and on the idle machine there is none that the host's speed does not explain.** What went is the collapse: at 0.83 the old code reached 9.4 s, hung waiting for a repair, or reset its links, and the new had 1.2 s in its one run.
A member that has less than its edits cost still falls behind. Here that is 15 to 20% of a core, of which reading, logging and flushing take 9.
The rule for thin lines was not timed by itself. Its test fails on the old code.

The longer linger was measured only in the model, where a frame costs what it did on real machines.

    depot-lab simulate --members 80 --away 0 --skew 1 --duration 30s --sample 20 --edit-bytes 55 --edit-cost 6us --frame-cost 80us \
        --save-cost 80us --stolen 0.065 --stolen-skew 10 --tune LingerPerMember=1ms,LingerSaturated=0s

| seeds 1; 2; 3, ms | without | with |
| --- | --- | --- |
| p99 at the last replica | 2,175; 444; 488 | 1,426; 267; 339 |
| p99 at all but six | 152; 160; 158 | 180; 160; 146 |

**Not built.** A starved member could pause its links and take a replay. But an edit cost it 2.8 µs to read from 28 live links, and 2.0 to 3.2 from a replay, so there was little to gain.
None of this has run on 600 real members.

## Returns

[The roofline](why-returns-are-slow.md#the-roofline) is 100,000 edits a second, which allows 10 µs an edit. The line allows 156,000, at 80 bytes each.

    depot-lab bench rejoin --documents --own-rate 40 --loss 0.1 --audit 4 ...

| | more flags | current after, s | µs an edit |
| --- | --- | --- | --- |
| 20 s down, on the idle machine | `--index --records 500000 --fault down --duration 20s` | 7.3; 6.3; 5.3. Before: 8.7; 7.1; 5.9 | 8 to 10, with the index |
| a cut of 20 s, with two fifths of a core | `--records 1000000 --duration 20s --steal 0.6` | 8.6; 10.1; 8.4. Before: 10.1; 9.8; 11.9 | 4.3; 4.8; 4.3. Before: 4.8; 4.8; 5.6 |
| a cut of 90 s, once, on the busy machine | `--records 3000000 --duration 90s` | 21.8 | 5.9 |
| a cut of 300 s, once, on the busy machine | `--records 8000000 --duration 300s` | about 80, read from its course | about 6.3 |

That last run took in 126,000 to 131,000 edits a second, and its feeder fell 14 s behind. **It was not checked:** a page of the fed member's digest outlasted the client's 30 s, as in three other runs.
That member had one thread and three cores, so its background work probably took no rests. It now has all its threads, and only the cut of 90 s ran so. An earlier try of that, beside a full test run, had not caught up in 36 s.

Reading and applying take three fifths of that time, the log and the flushes a sixth, and the lab's watch a sixth. Freeing parked edits took a tenth to a sixth, and the lineup, which orders a replay's shares too, left 8%.
An index has only the time that is left over.

**The 15 to 20 µs of the 600 members were not reproduced,** with an index, a small `--memory` or a stolen core. Their stores were five times as large, and on real disks, and their returning members had crews and offline edits. The next such run should profile one.

**A wrong guess** was that changing sources cost them much. Keeping the sources while all outpace the reader (5449f8e4) spared eight changes in twelve returns in the model, and no time: 6.7 s against 6.8 at the median.

**A third together.** Three of nine took 1.15, 0.83 and 1.08 times as long as one of seven, which ran beside them on the idle machine, with [this command](copy-in-turns.md#members-that-return-together). The old code gave 1.17, 1.12 and 0.92.
The one took 11 to 25 s where its line needs 7, and longest when the host withheld most. So the stand-ins' cores were probably the limit in both.

## Twelve hours, in proportion

Each is one run of 27 edits a record on a busy machine, and both passed their checks. The watermark never moves, since the feeder's members report nothing.

    depot-lab bench rejoin --memory 16MiB --batch 4 --own-rate 50 --frames 300 --relays 0 --warmup 2s --sample 30 \
        --records 400000 --log-limit 82MiB --rate 45000 --duration 240s --after 45s --mbit 180
        --records 150000 --log-limit 32MiB --rate 20000 --duration 203s --after 30s --mbit 300 --returning 12 --in-turn

| at a member that stays | one away, at a hundredth | twelve in turn, at a 267th |
| --- | --- | --- |
| most bytes of store for each of the first records | 537 | 483 |
| most bytes of folder | 1,168, with a snapshot whose links count twice | 653, with no snapshot |
| resident MiB | 105 | 81 |
| its core | 50% | 28%, and it feeds the others |
| a return, s | 24.8, of which 15 were the state delta | 2.4 to 12 |
| its bytes for each record, with the edits made meanwhile | 502 | 278, for the last |

An earlier run of the first had not caught up when its load ended, 20 s after the return. Time is compressed 180 times and more, so the fixed seconds of a return count for too much.
By proportion the store is 20 GiB. A snapshot can keep all of one while compaction writes another, so with the log that is 48 GiB. The guide now allows 50, and not 40.

## A flapping thin line still misses 5 s

A trace of a run of 5.4 s showed 4.3 s for the backlog itself, 0.4 s from the line's return to the subscription, about 0.3 s of the line for the other links' handshakes, and the rest for the last hops and the lab's polls.
Holding back the other links would leave about 5.1 s, and a member would have to turn away callers before it knows who they are. Nothing was changed.
