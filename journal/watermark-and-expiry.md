# Find the watermark from reports, and expire members without consensus

2027-01-04. In force.

**Problem.** A tombstone may go only when every member has it, and some member is always away. Waiting must be nearly
free, and giving up on a member must be safe with no vote, since no majority may be in reach of a vote.

## Finding what everyone has

| | why not |
| --- | --- |
| drop tombstones after a fixed time | a depot that is away for longer brings deleted records back |
| gossip only a running minimum | tiny, but cannot say who is holding it back, so cannot name or expire them |
| send reports as ordinary edits | ordering for free, but every heartbeat moves the clock, so an idle cluster never has equal digests |
| every member's clock to every member, each round | 600 × 6.6 kB a second |
| **reports along the trees, ten a round in all** | chosen |

These were reasoned, not built. A report is its author's clock beyond its watermark: up to 6.6 kB with 600 active
origins. The interval grows with the members, to a minute at 600. A stalled, idle cluster would still send 66 kB/s, so
a report whose claims have not changed travels as its beat alone. Reports are kept packed, and the minimum is a merge of
sorted lists that stops when nothing is left above the watermark. With a member away that is the usual case.

The price of a minute's interval: at 600 members trimming runs a minute or two behind, and "how long has it been away"
can be a minute too high. *Who* is away comes from the routes, and takes seconds.

## Giving up on a member

Safety does not rest on the decision. Whatever watermark a node trims by, a peer that does not cover it gets a full
resync (R11), and that test needs no clock and no agreement. So each node decides alone, and a wrong decision costs a resync.

Three things make wrong decisions rare.

- **Only time between two hearings of a majority counts.** "While a majority was heard lately" is not enough: a depot
  that has just been cut off has heard everyone lately, and with a short retention would expire them all.
- **A member is behind only if it is behind the median.** Against this node's own clock, a depot whose edits cannot
  get out would find everyone else behind.
- **Verdicts travel in reports, and are adopted.** Otherwise a node whose timer ran out just as the member came back
  would hold it expired for ever, since the member would never hear that it had to resync.

A cluster of two can never expire anyone, since a majority is both.
