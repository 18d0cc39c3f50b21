# Spread edits in two hops, by one route

2027-01-08. In force.

**The problem.** Among 600 real members, edit-to-everywhere had a p99 of [513 ms](hollin-for-version-1.md), against a target of 300. With 16 neighbours on hashed rings an edit took three or four hops.
Each hop costs 30 ms and a linger. Nearly every edit also waits for one lost packet on some link, and for one paused host. The bytes of an edit were not to grow by more than a fifth, and its CPU was to halve.

**The choice.** From 57 members on, the overlay is the polarity graph of a projective plane. It joins any two of 600 members in two hops with 26 links each, where a grid needs 48. The first ring adds two more,
since its neighbours keep each other's hashes. Each edit still comes once, and a member sends 1,200 frames a second in place of 800. **Two routes are faster on quiet hosts, and we did not take them,** so the hedges stay.

## The designs

All figures are [the model's](../docs/testing.md#the-fleet-model), for 600 members and seed 1, unless they say otherwise. Each is one run of 4 to 6 s, whose p99 moves by about 25 ms between seeds. The designs that lost are in `67a1ba7b`.

    depot-lab simulate --edit-bytes 79 --edit-cost 2.5us --send-cost 500ns --save-cost 500us --compaction-cost 2us --warmup 2s --duration 6s

| setting | more flags |
| --- | --- |
| noisy: hosts that pause, and frames of 120 µs | none |
| quiet | `--frame-cost 20us --packet-bytes 1448 --stolen 0.005 --stolen-skew 2 --pause 1ms --pause-p99 10ms --sync 1ms --sync-p99 4ms --duration 4s` |
| wild | as quiet, and `--uneven --nat 180 --thin 6` |
| 50,000 | `--rate 50000 --warmup 6s --duration 4s` |
| faults | `--cut 8 --together 4 --cut-for 7s --backlog 293s --kill 60 --kill-at 3s --kill-for 8s --first-call 300ms --duration 17s` |

A member took second routes only while its core was under 70% and its line had no queue. The cells are p99s, in ms. The faults were run with [the new backlogs](backlogs-once.md), at the stage that each had reached.

| design | frames a second | Mbit/s | live work, noisy | noisy | quiet | wild | 50,000 | faults |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 neighbours on rings, as before | 800 | 16.3 | 21% | 289 | 279 | 360 | 319 | 459 |
| **a plane** | 1,200 | 16.8 | 26% | **265** | 251 | 326 | **286** | **361** |
| a plane, and a second route of three hops | 1,200 to 1,300 | 32.2 | 30% | 244 | 178 | 226 | 271 | 491 |
| a grid, by two routes of two hops | 2,350 | 33.1 | 44% | 339 | 153 | 192 | 3,978 | not run |

In the noisy column every member took second routes. These others were run only there:

| design | frames a second | p50 | p99 | p99 to the last but six |
| --- | --- | --- | --- | --- |
| 16 neighbours on rings | 800 | 211 | 289 | 224 |
| 26 neighbours on rings | 1,300 | 202 | 290 | 212 |
| a plane | 800 | 192 | 286 | 211 |
| **a plane** | 1,200 | 176 | 265 | 190 |
| a plane | 2,000 | 171 | 313 | 194 |
| a grid, by one route | 1,600 | 188 | 274 | 216 |
| a grid, by two routes | 1,600 | 175 | 281 | 172 |
| the same, while a core is under 60% | 1,600 | 177 | 271 | 168 |

**Why not two routes.** They hide a lost packet, which is worth 70 to 100 ms on quiet hosts and would meet the aim of 200 there. They cannot hide a pause of the last replica itself, so on noisy hosts they gain 20.
They double the bytes, and at 50,000 edits a second the busiest line is 97% full. A second route that is only announced was not built: asking for the edit takes a round trip, and so does TCP's own repair.

**What the plane costs.**

- Half as many frames again, and 28 links' summaries in place of 16. On a thin line those are the floor of its traffic.
- The busiest uplink is 1.66 times the mean, where it was 1.38. It was 2.0 until the points that have two members were laid along parabolas, and the ring was added.
- Only primes are used, so 870 members have 40 links. At eight sizes, one more member changes nearly every link. The old links stay until the new ones are up.
- About 280 lines, with the next two sections and the backlogs. Nothing could be deleted for them.

## On real processes

Sixty members on an otherwise idle machine of 32 cores, three runs of each commit in turn. Each cell is the median, with the worst.

    depot-lab bench wide --dir /dev/shm --members 60 --records 20000 --rate 3000 --sample 50 --away 1 --idle 0 --loss 0.1 --duration 40s

| | 8 neighbours on rings, `40b8b131` | a plane with 10, `185920e7` |
| --- | --- | --- |
| p50, ms | 128 (129) | 91 (92) |
| p99, ms | 199 (204) | 163 (164) |
| p99 of the worst ten seconds, ms | 204 (212) | 174 (190) |
| wire bytes an edit | 82.4 (82.5) | 84.7 (85.3) |
| a member's CPU, % | 14.6 (15.8) | 15.4 (16.7) |
| the busiest uplink over the mean | 1.70 (1.87) | 1.94 (1.96) |

At 150 edits a second, with `--packets`, one run of each gave a p50 of 129 and 102 ms, and a p99 of 265 and 277. Links that are nearly idle probably find a loss only by a timeout.

One member under `bench feed`, at 25,000 edits a second on loopback, took 10.8 to 11.0 µs an edit with 16 links and 800 frames, and 10.6 to 11.6 with 28 and 1,200. So the frames are dear only through a tunnel.

## A relay on a line that is nearly full

In the wild setting the plane first gave 1,111 ms. Six members had 25 Mbit/s, which carries the stream of 17, but not the most that a relay sends. Their messages queued for less than the second at which a link counts as slow.
Now a peer is avoided as a relay once its messages queue for 250 ms. By itself that took 928 ms to 326.

## Heavy streams

In two hops, each neighbour of a writer sends 25 copies of its edits. So 5,000 a second from one writer fill those lines, and every other member's edits pass through one of them.

| beside an import (`--bulk`) | members | its edits a second | p99 |
| --- | --- | --- | --- |
| rings | 600 | 7,000 | 360 |
| a plane | 600 | 7,000 | 792 |
| the writer says that it is ten hops from itself, and long routes keep to 8 links | 600 | 7,000 | 1,571 |
| **each member sees the rate for itself, and keeps that route to 8 links** | 600 | 7,000 | **285** |
| a plane | 310 | 9,000 | 500 |
| the writer says that it is ten hops away | 310 | 9,000 | 739 |
| **each member sees the rate for itself,** two seeds | 310 | 9,000 | **254; 273** |

In the first three rows the model's import did not yet wait for its own line. The third design was good once it had settled, and was not committed. But a rise of ten hops is bad news to distance vectors:
stale routes circled for most of a second while the stream stood still, and the burst that followed took five seconds to clear.

## A split

`go test ./internal/sim/stories -run HalvesOfAPlane -v -split-members 600 -timeout 0` runs 600 whole nodes with this overlay, on fake time, so that they have all the processor that they need. It takes 14 minutes and 16 GB.
As the story stood at `2272e34f`, the halves made 2,400 edits, and every member needed a state delta. They agreed **1.8 rounds** after the heal. The model, with real round trips and replays of 12 s at 1,000 edits a second, took 2.7. Neither has stores of real size.

## Wrong guesses

- *Two hops need a grid, and so dear frames.* A plane needs half as many links.
- *More rings would do as well.* With 26 neighbours, a third of the members are still three hops away.
- *The failures' tail needs a second route.* It was [two mistakes in hedges and backlogs](backlogs-once.md). Second routes made it worse.

## A question for real machines

Do 600 members with a core each keep p99 under 300 ms, and under a second in the worst ten seconds? The model's p99 has been 150 to 200 ms under the real one, since real hosts stall for longer and their cores were fuller.
It also cannot say whether 400 more frames cost the slowest hosts more than a hop saves. One machine has too few cores to tell. `all_but_six_p99` should be near 190 ms if the design is right, whatever the hosts do.
