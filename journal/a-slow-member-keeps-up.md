# Make being behind cheap, and shed relaying only for lateness

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-cursors.md), a few fell behind without bound at the usual load, and returns were slower than in 3.0. We expected that those members still relayed, and read their logs for others.

**That was wrong.** Their own readings show that they had shed all relaying within 25 s: they sent 100 kB/s, where the median sent 1,500. Their hosts were about 2.7 times as slow as the median, by the time of a delivery, and an edit cost them 40 to 100 µs once they were behind.

## Being behind was dear

| | % of one such member's time | now |
| --- | --- | --- |
| acknowledgements | 10.5 | see below |
| a round's passes over 27 neighbours' clocks | 6.0 | one pass for each use, and no copies |
| asking whether it is behind, at each client's call | 2.2, in returning members | the routes are counted as they change |

Any frame may free another link's parked edits, so each frame made an acknowledgement due on every link that waited. Each of those built a map of all 600 origins, and was a packet.
Those links are now told once an eighth of all that was parked may have gone, or if others wait for one of their origins, and otherwise four times a round. Each costs only the link's own origins.

A saturated member is also sent frames 125 ms apart while it is behind, and sends its own as seldom. Its own edits had cost it a frame on every link, which was 12% of its time in `bench feed`.

The feeder now keeps to a member's credit, and says when edits wait. Without that no benchmark on one machine had these costs. We did not get it to hold a member more than 5 s behind, which is about where credit runs out, so **the gain on acknowledgements is shown only by their count,** in a test.

    depot-lab bench feed --documents --members 29 --frames 1200 --outlets 0 --own-rate 42 --serve=--linger=23ms --records 300000 --memory 256MiB \
        --settle 0 --warmup 4s --duration 40s --rate 20000 --steal 0.93

| one pair, side by side on a crowded machine | before | with packed links and the store's changes too |
| --- | --- | --- |
| µs an edit | 11.2 | 8.5 |
| edits applied a second | 17,600 | 19,700 |
| shown p99, ms | 4,664 | 1,851 |

## Too many shed their relaying

| seconds into that run | 12 | 25 | 50 | 100 | 175 |
| --- | --- | --- | --- | --- | --- |
| members that sent under 400 kB/s, and so relayed little or nothing | 13 | 63 | 100 | 186 | 140 |

Twelve of those were cut off from second 20, and by second 100 another 60 had been down. A member shed at 88% of its core, and took relaying up again under 65%. But an index's work fills any core for a while, and the median member was above 65% in any case. So few ever came back.
Two members of a plane have one neighbour in common, so each that sheds adds a hop for some. With a sixth shedding, nearly every edit takes three hops to its last member.

A full core now counts only while over 8% of the member's messages wait for 50 ms, which is what that hop takes, and until under 2% do. These are three seeds of the model, with 140 members of which a fifth have cores full of work that can wait (`--filled 0.2`).

| | before | after |
| --- | --- | --- |
| % of edits that take three hops | 80, 82, 81 | 0, 0, 3 |
| typical at the last member, ms | 222, 226, 225 | 177, 179, 179 |
| p99, ms | 325, 353, 329 | 279, 291, 304 |

With no such work, and cores that live work filled to 54% on average, four seeds' p99 went from 336, 352, 348 and 336 ms to 330, 321, 346 and 336. At 40% it went from 319, 323, 327 and 314 to 354, 324, 331 and 314.

## A return crowded its origins on a few links

A member that comes back fills its own line or core, so all its links queue. It took those that queued first for bad relays, and then froze that judgement, since most were late.
In the model one link was left with 58 of 70 origins. The others each ran far ahead with one origin, whose parked edits then took the room of any link that it moved to.
A member that is behind now shuns no link for a short queue. This is the model with 70 members and cheap edits, so that the line is the limit. That needs 12 s for a cut of 90 s.

| the slowest to be level again, s | before | after |
| --- | --- | --- |
| three cut off for 90 s, the worse of two seeds | 27.3 | 17.8 |
| six cut off for 60 s, four seeds | 11.6, 18.7, 12.1, 13.2 | 12.6, 14.7, 12.1, 12.5 |

**Letting the origins that are not parked share a quarter of a room** took a second more off the median, and nothing off the slowest. In one story a tenth of the edits then often came twice, so it is [only a patch](paths/shared-reserve.patch).

Among 600 real members a return was bound by its core, at 50,000 to 90,000 edits a second. The slowest took 298 s, probably because the load was doubled 69 s after they came back. A return in 20 s needs 137,000, or 7 µs an edit on those hosts.

## Shorter lingers do not pay

This is the model with 140 members, the slowest twice as slow as the median, and frames as dear in all as among 600. Each cell has two seeds.

| linger, ms | live work, % of a core | typical at the last member, ms | p99 |
| --- | --- | --- | --- |
| 12 | 50 | 178, 245 | 531, 699 |
| **23** | 39 | 168, 162 | 276, 276 |
| 35 | 33 | 174, 174 | 268, 271 |

So the linger stays. Frames did not become much cheaper, and the slowest member sets the figure. Sending at each own edit, within the same number of frames, would gain about 4 ms at the last member by arithmetic, since the relays' longest wait then grows.

## Traps

The model now charges a link that is behind for what it passes over, and a sender for its messages. Our first charge placed each edit in the log by interpolating between rounds. The error in that cost a fleet 12% of its goodput, so it now goes by when edits were made.

`TestNoPairOfTroublesTrapsTheFleet` draws pairs of a surge, members down, a restart of all, longer delays, slow relays and a split, among 57 to 146 members with logs of 20 s.
Of 26 seeds that were played to their end, 25 were live again within 58 s, and 19 of those within 20.

**Seed 19 was a trap for one member,** and is now always played. Ten of 69 members had a tenth of a core during a surge, and fell off the end of their neighbours' logs. The last of them took no state delta for 110 s, and was two minutes behind when the load ended.

It could always fetch a few origins from their authors' own logs, by bridges. Each that moved began the wait for logs again, though the other origins waited for those, and it received only half of the load.
The wait now begins again only if the member lacks no more than when it began. That fleet is live after 52 s, and those of seeds 1 to 13 within 60.

## Beside a starved relay

`depot-lab bench starved` times the others before and while one member loses its core. **The target of a fifth is not shown on real processes.** On a machine with three times as much work as cores, 12 members' p99 went from 181 to 348 ms. But their saves slowed as much, probably since the disk's work shared the stolen core, and no member's core showed any idle time.

## The next run of 600

It had all of this, and the store's changes. No member fell behind without bound, and the fleet was live 39 s after a surge. Half of the members had an edit after 114 ms and nine in ten after 160, against 123 and 188.
The p99 at the last was 3.7 s, at members whose hosts took 20 to 47% of their cores. Returns from a cut of 90 s took up to 65 s. [A fault in the codebooks](packed-links.md#old-codebooks-never-died-out) nearly tripled the bytes in that run.
