# Take a silent link's edits from other neighbours

2027-01-04. Replaced by [the protocol core](protocol-core.md), whose one hedge keeps the idea.

In this entry, to *borrow* is to hedge, or take the same edits from a second neighbour; *starved* means overloaded.

**Problem.** With the slow machines [out of the way](shed-relaying.md), most of the tail was edits that took 500 to 1,000 ms while no process had paused.
A probe that sent UDP between 400 pairs of the machines found 17 silences of 0.25 to 2.1 s in four minutes, most on one path alone. An edit crosses 199 of the 1,600
one-way links, so by our estimate about one in a hundred meets such a stall. A cut begins in the same way. A link counted as quiet only after 625 ms and the next look.

| option | |
| --- | --- |
| Change routes sooner | Each change is told to the whole subtree, and a false alarm costs it twice. Not built. |
| Receive everything from two neighbours | Twice the bytes and the decompression, where 2% of duplicates are allowed. Not built. |
| **Borrow** what the silent link carries from the next best neighbours, for a round | No route changes and no new message. A false alarm costs an eighth of one member's edits twice, for a second. |

It acts after 130 ms of silence, which is longer than TCP takes to repair one loss at 60 ms, and only on a link that brought 200 batches in the last
second. So an idle or starved member does not look, and pays nothing but one wakeup a second.

## Figures

Two hundred machines, one run each: every window from about 65 to 285 s, in order. They are 18 s long in the first row and 20 s in the others, and hold a heal, a return and a cut.
The first row also lacks the fix for bridges, which accounts for its 1,168 and 816.

| | p99 of each window, in ms | received twice, whole run |
| --- | --- | --- |
| without, about `43d4e92` | 567, 445, 406, 410, 569, 478, 493, 1,168, 816, 741, 768, 935 | 1.3% |
| with, `f501fbd` | 351, 349, 372, 742, 360, 360, 348, 359, 365, 359, 382 | 0.8% |
| with, `1f8ca60`, and the clocks set | 328, 301, 274, 1,581, 360, 310, 298, 386, 676, 307, 317 | 0.9% |

The worst edit at a cut of four members was 1,102 and 1,064 ms in two runs without, and 691 and 852 with. We put the fall in duplicates down to the bridges.
It cannot help a member that hears nothing on any link, and a stall still costs the 130 ms and a round trip.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

Hedges may add 2% to what a member receives, and nothing while it is behind.
