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
