# Keep the plane, and try twins before rows

2027-01-10. In force. **Every figure for 144 or 600 members is modelled,** but for [one real run of each design](#on-600-real-members). The code is [only a patch](paths/hiding-lost-packets.patch).

**The problem.** On quiet hosts [the plane](two-hops.md) cannot show an edit at the last of 600 members in under about 245 ms at p99. Nearly half of all edits wait for a lost packet somewhere, and with 12 members away two in five take a third hop.
A prototype of *rows, deputies and parity* had given 130 ms, for 2.3 times the frames. But [the last real run](where-the-time-goes-with-packed-links.md) took 3,720 ms, at members whose hosts took up to half of their cores. So what would those frames cost there?

**The choice.** We built rows, and a smaller change to the plane that we call *twins*. Neither is in the product.

- **On quiet hosts both work.** Rows give a p99 of 153 to 164 ms, where the plane gives 248 to 271. Twins give 188 to 193 with the plane's frames, and 148 to 176 with twice those, which is still a quarter fewer than rows send.
- **On hosts like that run's, neither helps, and rows double the tail.** No cost of an edit changes that, since their frames fill the slow cores.
- **600 real members bore that out.** Twins gained nothing, and rows left slow members 40 s behind. Nothing here meets 300 ms on such hosts.

## The designs

| step | what it does | runs in |
| --- | --- | --- |
| `rows` | A grid of 24 by 25. An origin sends to its column every 5 ms, and each of those relays to its row every 15. The routes prefer the row, and cursors and credit are as they were. | members |
| `deputies` | Rows go in threes, with 95 links. A relay tells two of its column what it has sent. They send its row what is overdue, and the routes turn to them if it is away. | the model |
| `parity` | In each beat a member sends four of its row one GF(256) sum of the frames that have just come. | the model |
| `twins` | A link has two TCP connections. Its writes take turns, and each carries an echo of the one before. A lost packet then costs one linger, and not a round trip and a linger. | members |
| `stand-ins` | While a member of the plane is away, its neighbours all call one other, and so are still two hops apart. | members |
| `asking` | The hedge of a silent link begins 15 ms after a frame is due, and not 85. It waits for no linger at either end, and a silence that has passed causes no detour. | members |
| brakes | Nothing extra is sent for a round once messages queue for 40 ms, nor while an end is full or behind. | both |

Twins take no more writes, and an echo is dropped unread. The link is still one ordered stream, so the watermark still comes before its edits, and codebooks and credit need no change. A frame that parity has rebuilt has none of that.

## What things cost

These are **real processes,** on two cores of a busy machine. Each row changes one thing from this, which took 21.1, 20.3 and 19.8 µs an edit.

    depot-lab bench feed --documents --index --members 29 --outlets 27 --records 100000 --memory 256MiB --settle 0 \
        --warmup 4s --duration 14s --rate 12500 --frames 1200 --serve=--linger=23ms --own-rate 42

| change | µs an edit, three runs | so one costs | the model charges: quiet; crowded |
| --- | --- | --- | --- |
| 2,400 frames each way | 24.7, 25.3, 23.9 | 38 to 52 µs, to send and receive | 44; 112 |
| 300 own edits a second | 30.6, 31.5, 28.5 | 420 to 540 µs | 515; 600 |
| links read 217 times a second, and not 87 | 22.1, 19.4, 22.2, against 19.1, 18.4, 16.9 | 100 to 510 µs a beat | 300; 350 |
| 6,250 edits a second | 35.6, 38.6, 39.0 | 3 µs an edit, from there up | |
| 25,000, two runs | 15.5, 15.0 | 10 µs an edit, up to there | 10.3; 11.7 |
| twins and asking | 26.3, 21.3, 21.5, against 20.2, 19.6, 20.2 | 7.6, 2.1 and 1.6% of a core | 2.0%; 5.6% |

At 25,000 the member showed edits over 2 s late, and we did not find why, so that row is rough. The model's edit takes in all that is fixed, which makes its member use 37% of a core where the real one used 38.
A beat's parity took 4.5 µs in a loop, and is charged 24. No real grid's CPU was measured.

*Quiet* hosts take 0.5% of a core, and packets have 1,448 bytes. *Crowded* hosts are that run's: 15% slower, with packets of 60,000 bytes, and they take 4.3% of the median core and 54% of the worst.
Their tunnels took 8.8% of a core in one run at 52 bytes an edit, and 11% in another at 144. We read that as 31 µs a frame and 4.8 ns a byte, at each end.

**One thing was fitted.** With the hosts' shares taken evenly, the plane gave 210 ms typically and 343 at p99, far under the real 779 and 3,720. So hosts now take nearly twice their share, and then little, in spells of 5 s.
That was our first guess. With that run's bytes it gave 1,083 and 3,192 among 144 members. The model now also reads links on [a beat](work-in-beats.md), as members do.

## 600 members, modelled

25,000 edits a second of 55 bytes, 0.1% loss, and 12 members away. Times are in ms, at the last member. Live work leaves out compaction and the index, which take 9 or 10% more.

    internal/sim/fleet/compare/play.sh quiet twins,stand-ins,asking --seed 2

| quiet hosts, 4 s; a figure for each seed | typical | p99 | frames a second | Mbit/s: mean; most | live work, %: mean; most | % twice |
| --- | --- | --- | --- | --- | --- | --- |
| **the plane** | 179, 180, 180 | 248, 254, 271 | 1,200 | 12; 21 | 28; 45 | 0.0 |
| with a linger of 11 ms | 159 | 228 | 2,390 | 13; 20 | 34; 53 | 0.0 |
| with stand-ins and asking | 177 | 212 | 1,270 | 12; 26 | 29; 46 | 0.8 |
| twins | 145 | 212 | 1,200 | 24; 39 | 30; 48 | 0.0 |
| and stand-ins | 138 | 215 | 1,230 | 24; 50 | 30; 47 | 0.0 |
| **and asking** | 136, 137, 138 | 193, 188, 190 | 1,270 | 24; 61 | 30; 48 | 0.4 |
| **and a linger of 11 ms,** asking after 8 | 112, 113, 112 | 148, 176, 153 | 2,480 | 25; 62 | 36; 57 | 0.4 |
| rows | 152 | 216 | 2,880 | 14; 23 | 42; 65 | 0.0 |
| and deputies and asking | 151 | 178 | 3,250 | 15; 31 | 46; 70 | 5.5 |
| **and parity** | 125, 124, 125 | 157, 153, 164 | 3,300 | 18; 40 | 46; 72 | 6.7 |

From here on, *twins* and *rows* mean all of their steps, and *quick twins* have the linger of 11 ms.

| quiet hosts, one seed: typical; p99 | the plane | twins | quick twins | rows |
| --- | --- | --- | --- | --- |
| 60 are killed at once, a second into the 4 s | 181; 269 | 144; 221 | 119; 242 | 125; 179 |
| no path ever falls silent | 179; 238 | 136; 169 | 111; 132 | 125; 157 |

**A silent path sets the twins' p99,** since it stops both connections, and asking takes a round trip. Parity comes from a third member, and hides that too. **Rows also bear kills best.**
Twins take twice the bytes: at 80 bytes an edit they send 32 Mbit/s, and the limit is 26.

| crowded hosts, 10 s; a figure for each seed | typical | p99 | p99, all but six | frames a second | Mbit/s | live work, %: mean; most |
| --- | --- | --- | --- | --- | --- | --- |
| the real run of the plane, with 144 bytes an edit | 779 | 3,720 | 970 | | 29 | |
| **the plane** | 912, 613 | 2,771, 2,569 | 260, 298 | 1,180 | 12 | 41; 81 |
| twins | 932, 850 | 3,501, 2,718 | 239, 547 | 1,360 | 24 | 47; 84 |
| rows | 2,147 | 5,590 | 1,710 | 3,340 | 18 | 75; 96 |

With the hosts' shares taken evenly, the plane gave 210 and 343, twins 194 and 340, and rows 1,700 and 3,062. So the verdict on rows does not rest on what was fitted.

## Where the winner changes

A run of 600 takes 2 to 10 minutes, so these have 144 members, with frames, loss and saves scaled to cost each as much (`small-quiet` and `small-crowded`). Each cell is one seed unless it has more.
**This is hard on rows:** 17% of their edits come twice, and their p99 in the first row is 264 where 600 members give 157.

| hosts | µs an edit | the plane | twins | quick twins | rows |
| --- | --- | --- | --- | --- | --- |
| quiet: typical; p99 | 10, as today | 177; 275 | 135; 202 | **111; 172** | 128; 264 |
| | 20 | 192; 275 | 145; 216 | **124; 184** | 133; 338 |
| | 27 | 202; 301 | **156; 250** | 160; 834 | 155; 563 |
| crowded: p99 | 12, as today | 2,023, 5,253, 3,162 | 1,650, 2,893, 3,332 | 2,180 | 3,835 |
| | 5 | 460, 1,708, 1,741 | 623, 1,205, 1,089 | | 3,362 |
| | 0.5 | 296 | 290 | | 1,049 |
| crowded, with no tunnel: p99 | 5 | 375 | **271** | 395 | 591 |

- On quiet hosts rows beat the plane's p99 until an edit costs between 10 and 20 µs, and quick twins until between 20 and 27. Twins won at every cost.
- On crowded hosts rows lose even when edits are nearly free. With no deputies or parity they gave 4,510, and with lingers of 12 and 24 ms they gave 3,649.
- There, twins and the plane cannot be told apart: each won about half of the pairs, and the plane won both among 600.

## Overload

144 modelled members on quiet hosts, one seed. A surge lasts 6 s. Its cells are the thousands of edits taken a second, the share that came twice, and the time until all are live again.

| | the plane | twins | with no brakes | rows | with no brakes |
| --- | --- | --- | --- | --- | --- |
| four times the load, which fills the cores | 77; 2%; 6 s | 77; 2%; 6 s | 79; 2%; 6 s | 62; 20%; 8 s | 69; 31%; 8 s |
| three times, of cheap edits of 80 bytes, which fills lines | 73; 1%; 0 s | 72; 2%; 2 s | 68; 2%; 2 s | 61; 23%; 4 s | 61; 38%; 6 s |
| the usual load on lines of 32 Mbit/s: p99, ms | 275 | 426 | 1,843 | 919 | over 6,000 |

No surge made a fleet collapse, even with no brakes. Those matter on a line that has room for one copy and not for two, and even there the plane is better. Holding them for 5 s gave twins 360 ms.
Our brakes are too weak for deputies, which still sent a fifth of the edits twice. Probably they take an overloaded relay's longer linger for a missed beat.

## On real processes

Twins ran on the kernel's TCP, with real packets of which 1% were dropped. These are three runs of each in turn, of one hop. With no loss the plane's p99 was 62 ms.

    unshare --net depot-lab bench wide --packets --members 4 --records 2000 --rate 1000 --skew 1 --away 0 --idle 0 \
        --loss 1 --warmup 4s --duration 25s --sample 100 --serve=--linger=22ms --serve=--spread=twins

| | p99 at the last member, ms | p99 of a save | bytes an edit |
| --- | --- | --- | --- |
| one connection | 140, 134, 137 | 9, 7, 14 | 106, 106, 114 |
| twins | 76, 87, 110 | 7, 17, 40 | 196, 214, 198 |

`depot-lab field` ran 60 members on one machine, with kills, as `--serve=--spread=twins,stand-ins,asking`, as `rows,asking` and as `plane`. Each audit was whole, and found nothing lost. Six cores starved all three, so their times of 3 to 6 s say nothing.

## On 600 real members

The patch ran on `890b8502`, on the 200 machines of [the run with 40 million documents](where-the-time-goes-at-40-million.md), within twelve minutes. Each design ran once, for 50 s at 25,000 edits a second, with 2 million documents, three indexes and 12 members cut off. The limits were 124 to 133 ms.

| typical; p99, ms | the plane | `twins,stand-ins,asking` | `rows,asking` |
| --- | --- | --- | --- |
| its own member | 13; 192 | 17; 246 | 26; 204 |
| the first hop's members | 91; 284 | 96; 327 | 79; 250 |
| half of the members | 124; 324 | 131; 401 | 132; 305 |
| 90% | **188; 395** | 200; 589 | 379; 1,476 |
| all but six | **338; 599** | 344; 1,038 | 4,112; 5,824 |
| the last | **957; 4,741** | 1,060; 6,619 | 40,496; 49,462 |
| µs an edit | 20 | 21 | 23 |
| % of the median core in interrupts and tunnels; idle | 10; 21 | 11; 16 | 15; 8.8 |
| % that the host took: median; 90th percentile | 8.6; 28 | 8.6; 30 | 6.7; 21 |
| Mbit/s sent | 13 | 24 | 14 |
| audited, of 600 | 600 | see below | 595 |

**So the plane stays.** Rows shorten the first hop, as designed, and their frames then fill the slow cores. These rows had no deputies or parity, which would add more frames.

**The twins' run was tainted by our mistake, and its audit failed.** It had the same identities and seed as the plane's, and began while three machines of that run still served. One machine then missed the start.
The audit found five of d125's first eleven writes still there after they had been replaced. The old d125 had overlapped the new members by four seconds, and its writes had the same names, so we infer that those were its copies. No other member was named.
The budget allowed no second run, so its figures show only that twins are no large gain here.

## Wrong guesses, and what failed

- *Lost packets are the whole of the plane's tail.* Twins alone gave 212 ms. The rest is third hops, and silent paths. Each silence also made its link a detour for ten seconds, so stand-ins alone left 18% of edits with three hops.
- *Reading on a beat is nearly free.* The rows' beat of 5 ms takes about 4% of a core more than the plane's.
- **Deputies sent all of their own edits twice,** at first. They hold those a hop before the relay does, so every receipt seemed late.
- **Brakes that held for 5 s** were still on from the start's routes, and rows gave 209 ms. They now hold for a round.
- **A twin could pass a large write,** which goes by the first connection alone. A numbered write now follows it, and a test with random delays holds that.
- We did not build parity across the plane, which should hide silent paths with no more frames, or three connections with sums in place of echoes, which should take 1.5 times the bytes.

## The patch

It applies with `git apply` to the commit "budget, admission: send a full core's answers together". It adds the hidden flag `depot serve --spread`, and the library `klauspost/reedsolomon`. `depot-lab field found` passes the flag on with `--serve`. Quick twins also need `--linger 11ms`, and then ask after 15 ms.
Most runs were made on a slightly earlier base, and the first seed of twins with asking had the brakes of 5 s. We played one run again on a later base, and it gave the same figures.

What it lacks:

- **Deputies and parity have no shell in a real member,** which refuses them. Their decisions and the sums are real code, in package `row`. A row's frame must first be one encoding for all its links, and carry the watermark. A deputy's link tells only of its column's clock, which would make `Depot-Behind` wrong.
- Rows are not sorted by site. Nothing was tried behind NAT, on a thin line, beside an import, with unequal round trips, or in a cluster of mixed levels.
- Every link gets a twin, even if it is idle or the cluster is small. A stand-in relays twice as much whatever its host, and has no stand-in of its own.
- It has no guide or metrics, and CI has not run on it. We ran its own tests, which include a story of 58 whole members, and the protocol's short ones.
- With the flag off, three things still differ: routes are chosen with less work, a hedge wakes only its own link, and ticks follow a beat's readers.
