# Choose the neighbours, the linger and the hedge in a model of 600 members

2027-01-05. In force, but [a plane](two-hops.md) has replaced the 16 neighbours and the 800 frames.

**The problem.** A run on 600 real members takes half an hour of 200 machines, so `00cc468` had been tuned on a hundred processes that shared one. It had eight neighbours, an edit took five hops,
and p99 was 412 ms. The aim was 200 ms, and 500 at twice the load. With the protocol a pure core, 600 of them fit in [one goroutine](../docs/testing.md#the-fleet-model).

**The choice.** 16 neighbours among 600, and 18 among 1,000. At most 800 frames a second from a member, which is a linger of 20 ms. A member is overloaded from 88%, until it is under 65, and its links
then linger twice as long. A silent link is hedged 85 ms after its linger, until it speaks again. **The model gives a p99 of about 300 ms, so we do not expect to reach 200.**

Every figure below is the model's unless it says otherwise, and is one run, of 4 to 12 s at 600 members. A p99 from so short a run moves by about 25 ms. The model changed as we went, so compare only within a table.

## Is the model right?

    depot-lab simulate --duration 12s --warmup 2s --edit-cost 4.6us --send-cost 2us --compaction-cost 6.7us --save-cost 400us --edit-bytes 108 \
        --tune RingsPerRoot=0,FrameEdits=56,LingerStretch=1,Overloaded=95,Relieved=85,SilentAfter=112ms

| | p50 | p99 | twice | busiest uplink |
| --- | --- | --- | --- | --- |
| `00cc468`, measured | 259 ms | 412 | 0.85% | 1.41x |
| the first version of the model, two seeds | 256; 264 | 805; 388 | 0.22; 0.37% | 1.28; 1.29x |
| at `2121393`, three seeds | 252; 254; 254 | 341; 355; 366 | 0.02 to 0.05% | 1.29 to 1.31x |

**What was fitted.** Nothing was adjusted to bring edit-to-everywhere nearer, but the inputs are not independent of that run. The costs of an edit come from its profiles. The pauses and syncs were guessed with its saves and reads in view,
and we knew its result. The 805 was one pause of 700 ms, from a tail that real machines had not shown, so pauses now end at 170 ms. The core is also the new one, with the old numbers.
The median is mostly five hops and their lingers, which is easy to get right. The tail is 11 to 17% too low.

**A frame's cost was measured,** on 12 real members at 3,000 edits a second, on a busy machine. A linger of 4 ms took 19.4 and 17.1% of a core, and one of 40 ms took 13.8 and 13.4%. With an estimated 1,100 frames a second between them,
that is 35 to 50 µs to send and receive one. Earlier runs on machines that tunnel their packets suggest 100 µs more. The model charges 120 in all.

## Neighbours and linger, at 25,000 edits a second

| neighbours | hops to the furthest | frames a second | linger | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 12 | 4 | 1,030 | 12 ms | 212 | 313 |
| **16** | 3 for 31%, else 4 | 1,030 | 16 | **200** | **273** |
| 20 | 3 | 1,030 | 20 | 206 | 303 |
| 24, with outages | 3 | 1,040 | 24 | 214 | 319 |
| 12 | 4 | 1,750 | 7 | 220 | 496 |
| 16 | 3 or 4 | 1,760 | 9 | 223 | 562 |
| 20 | 3 | 1,760 | 11 | 201 | 414 |

With outages, 12 gave 207 and 291, and 20 gave 204 and 287. So from 12 to 20 the choice is worth about 10 ms: for the same frames, what more neighbours save in hops they lose in linger.
With 16, only about one member in 600 is four hops away. **Shorter lingers made it worse,** since the slowest machines then filled up. The rule had been 24 edits a frame, which would have doubled the frames at 50,000.

| with 16 neighbours and 1,030 frames | p50 | p99 |
| --- | --- | --- |
| no loss and no outages | 182 | 280 |
| packets of 1,500 bytes, no outages | 211 | 286 |
| 1,000 members, with 18 | 213 | 304 |
| 6 cut off for 8 s and 60 killed for 6: level in 4.1 s at worst, offline edits everywhere in 1.0 s, 0.84% twice | 202 | 293 |
| **800 frames, as chosen,** and clients' edits at 600 µs | 213 | 300 |

**Why not 200.** An edit crosses 599 links, of which two or three are waiting for a lost packet at any time. Three hops, their lingers and one such wait are 195 ms. Without loss, the last of 600 members
is one that is paused or syncing. No hedge can beat a retransmission, since both take a round trip. Sending everything twice could, for twice the bytes. Not built.

## At 50,000 edits a second, one slow machine is the figure

The links have room: 44 Mbit/s, and 1.27 to 1.41 times that at the busiest. So the hash that chooses among equal routes stayed. We did not try other choices of a repair's source.

| 600 members and seed 1, unless it says | p50 | p99 |
| --- | --- | --- |
| while the model's compaction did not give way: 700; 1,100; 2,200 frames | 492; 846; 1,524 | 1,108; 1,396; 2,211 |
| once it did: 1,100 frames, overloaded from 95 until under 85 | 1,173 | 2,071 |
| from 88 until under 62, and an overloaded member's links linger three times as long | 222 | 633 |
| **and 800 frames,** where they can linger only twice as long | 228 | 344 |
| the same with outages, and a client's edit at 600 µs, not 400: seeds 1; 2 | **2,139**; 233 | **3,191**; 341 |
| and with 1,000 members | 251 | 353 |
| 600 members, as chosen, at `b843961`: seed 3 | 233 | 347 |

The 3,191 is one machine, 1.86 times as slow as the median, whose depot makes 400 edits a second. With no relaying left to shed, live work alone takes 93% of its core. No tuning helps that: it needs a cheaper
edit or a second core. **Whether a real run meets 500 ms depends on whether a busy depot lands on a slow machine.** The 800 frames make a bad pairing less likely to matter, for about 10 ms of the median at 25,000.

We found the rule on 150 members with 12 neighbours, where a run takes a minute. These are p99s of two seeds. The tunings drew different depots then, so only the pattern counts.

| | |
| --- | --- |
| from 95 until under 85 | 273; 391 |
| and three times the linger | 887; 260. The 887 was a member that was relieved by shedding, took up relaying again, and was swamped |
| and from 85 until under 65 | 327; 263 |

Before that, a seed whose slowest machine had the busiest depot gave 3,008, 5,478 and 8,252 ms with 700, 1,100 and 2,200 frames, and shedding from 80 or 70 changed nothing. Three other seeds gave 243 to 289.

## The hedge

150 members for 60 s, with as many outages for each edit as 600 would have.

| a link is hedged after a silence of | p99 | twice |
| --- | --- | --- |
| never, and nor is a blocked edit | 739 | 0.04% |
| 130 ms, for a round | 264 | 0.17% |
| the same, and a blocked edit after 40 ms, not 75 | 266 | 0.18% |
| 100 ms, for a round | 246 | 0.19% |
| its linger and 115 ms, until it speaks again | 259 | 0.08% |
| **and 85 ms** | 240 | 0.08% |
| and 55 ms | 235 | 0.77% |
| and 30 ms | 221 | 1.12% |

At 600, 85 ms gave 293 and 30 ms gave 283, for 1.5% twice. We kept 85, since the model charges little for starting a hedge, and real links are less regular than its own. Ending a hedge with the silence is what makes a false alarm cheap.

**Hedges that never end** were seen on real, starved processes. A bound on the share received twice (`379e6fd`, removed in `0deb413`) took six modelled members with very bad links from 36% twice to 11%, and their p99 from 846 to 1,480.
On six real members sharing two cores, far beyond their means, it gave 22% where no rule gave 25%. Not hedging while the cores are full gave 3%, and is one line. That was one run each.

**Left.** A silence on the first hop from an origin often cannot be hedged, since the neighbours that might have its edits get them through this member. It lasts until the link counts as quiet, and is our best guess for the worst edits, of 500 to 900 ms.

## What more neighbours cost on real processes

These are runs of `wide --dir /dev/shm`, on a machine that other work kept nearly full. **They show memory and idle traffic, and do not confirm the model.** "Before" is `6fbd71c`.

| members, and edits a second | | p50 | p99 | resident | idle |
| --- | --- | --- | --- | --- | --- |
| 100; 1,000 | 8 neighbours, and a linger of 50 ms | 568 | 1,157 | 48 MiB | 3.6 kB/s, counted too soon after the load |
| | 16, and 50 ms | 1,034 | 1,956 | 51 | 5.8, likewise |
| | 16, and 100 ms | 594 | 1,256 | 52 | 3.4, likewise |
| 100; 300 | 18 | 456 | 758 | 41 | 0.85, counted as usual |
| 150; 1,000, in turn | before | 294; 295; 311; 391 | 569; 702; 446; 918 | 54; 53 | |
| | after | 539; 572; 694; 478; 462 | 1,439; 1,519; 1,279; 1,080; 1,105 | 54; 55 | |
| | after, but with the old numbers in `Tuning` | 537 | 1,045 | | |
| 100; 600, side by side | before; after | 1,071; 1,278 | 3,375; 3,059 | | |
| 12; 600, side by side | before; after | 77; 77 | 96; 100 | | |
| 30; 1,000, side by side and not starved | 8; 16 neighbours, and 50 ms | 195; 143 | 235; 211 | | |
| 600; 1,000 | after | | | | was stopped after 280 s, while it checked the replicas |

In the slower runs a save to a folder in memory took 60 to 230 ms at the median, so the processes were waiting for a core. Starved like that, 150 members did worse after than before
in every run. The old numbers did not bring that back, in one run, and we did not find the cause. Among the 30, sixteen neighbours took 6.5% of a core and eight took 5.6%.
That difference is five cores for 600 members on one machine, so `wide` has less room than it had.

With 1,000 members on one machine, the lab's 20,000 descriptors allow only 10 neighbours each, so it now passes `--neighbours`. That run no longer has the overlay of a real cluster.

## Wrong guesses

- *Three hops would bring 200 ms.* They bring the median near it.
- *Without compression, short lingers are cheap.* Frames are the largest cost that the protocol can choose.
- *The live path has waits to remove.* We read it from the save to the watch. Each is a linger, a sync that R5 demands, or the watch's pause of 2 ms, and we changed none.
- *The count of a member's own edits is not needed as load, and an overload can be held for longer.* Two stories said otherwise, and both changes were undone in `b843961`.

## The model against one real run

One run on 600 real members is compared here with three seeds of the model, given that version's eight neighbours, linger and costs.

| | measured | model |
| --- | --- | --- |
| edit-to-everywhere, p50 | 259 ms | 252 to 254 |
| p99 | 412 ms; 336 to 607 in each 24 s | 341 to 366 |
| the worst edit | 864 ms | 412 to 925 |
| save p50; p99 | 3.7; 40 ms | about 3.1; 30 |
| received twice | 0.85% | 0.02 to 0.05% |
| uplink; the busiest over the mean | 23 Mbit/s; 1.41 | 21.7; 1.30 |

**Trust the median, and expect a real p99 about a fifth higher than the model's.** The measured run lasted 700 s, with cuts and kills, and the model's lasted 12 s with none.
A run of this version with a cut and a kill in 16 s received 0.84% twice. One run is all that the model has been checked against, and nothing at 50,000 edits a second.

## Where the model's numbers come from

This is how it stood on 2027-01-08, shortly before release 2.0.

Every decision is the real core's: neighbours, routes, subscriptions, hedges, lingers, load, and the sources of a repair. Package `internal/sim/fleet` models the rest. Each number has a flag.

| part | model | where its numbers come from |
| --- | --- | --- |
| edits | counted one by one, and delivered by R3. 9% go to 1,000 hot records, and so wait for each other | the standard workload |
| processor | one core, one job at a time: 4 µs to take in an edit, 1 µs to send it, 600 µs for a client's edit | profiles of real members, roughly |
| frames | 60 µs to send one, and 60 to receive it | 35 to 50 µs for both together on loopback, and about 100 more where a tunnel shares the core |
| slow machines | the slowest takes twice as long as the median | real machines |
| compaction | a third of the core, in spells of 5 s. It gives way on a full core, down to 8% | package `budget` |
| stolen time | pauses of 3 ms, with a p99 of 30 and at most 170. They take 3% of the median core, and 48% of the worst | **assumed,** apart from the 48% and the 170 ms |
| fsync | 2 ms, with a p99 of 20. An edit waits for one at its origin, and for one before a member shows it | **assumed,** to give saves like the measured ones |
| links | 60 ms round trip, and one queue each way of 100 Mbit/s for each member | the standard workload |
| loss | 0.1% of packets. Each holds up all that follows on its link, for at least a round trip and a quarter | how Linux finds a loss |
| outages | each path falls silent for about half a second, once in 90 minutes | a probe between real machines |
| faults | a cut is silent until links time out. A kill closes them, and loses what was parked | |

It leaves out TCP's congestion control and flow control, state deltas, the limits of the log and of the parking, reading links on a beat, clocks that disagree, and machines that change speed.
A restarted member keeps its origin, and starts at once. So its times for catching up are the least that the protocol allows, and are too low for a gap that the logs lack.
