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

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Each member makes a **report**: a rising beat, and its durable clock less the entries at its watermark.
Reports follow their author's tree. The interval is a tenth of a round for each member, so every node
hears ten a round at any size, and a report whose claims have not changed is only its beat. A report
counts once its author's own edits up to it have been delivered, which shows whom the author has admitted. The oldest that is still waiting for those is kept, beside the latest.
After a restart, beats go on from a limit kept on the disk or from the wall clock, whichever is higher. If a lost disk had made higher ones, whoever holds one passes it towards the author, which overtakes it. One that is only a little higher may just have come sooner, and starts back only while the author waits (R16), whose every report then has its claims. Once started, it goes all the way.

- **R10. The watermark is the least of the counted reports of all declared members, and only rises.**
  A node may take a peer's watermark if its own clock covers it. A link tells it once, so a node that cannot take it yet keeps it until it can. No tombstone is dropped durably before
  the watermark that allows it. A queue counts the tombstones, and brings on a compaction as they become stable. Stable
  log entries go once the store holds them durably.
- **R11. A node whose clock does not cover a peer's watermark is refused:** it is sent only reports and a full
  resync. Its own edits leave meanwhile, since that may not fit on its disk. A sender tests the asked clock against its *snapshot's* watermark, and makes the
  transfer a full one if it falls short. This needs no time and no vote.

A member is **expired** once it has been silent, or behind the majority without advancing, for
`--retention`. Only time in which this node was running, ready and hearing from a majority counts, so a
lone depot never expires the rest. Links carry a **sighting** of each member with no route, which is its last beat and resync and the time held against it, so a member that missed its return does not count on from the outage before. The verdict travels in reports. An expired member is left out of the
minimum, and refused until its report shows a later full resync. A wrong expiry costs a resync and
never an answer, which is why membership needs no consensus. A refused node is `syncing` (R16), and
still serves transfers, since two nodes may refuse each other. Reports carry each member's `--retention`, and the one in force is the shortest
that satisfies over half of the members heard from, so one wrong setting expires nobody.

**Copies are never counted from the watermark,** which says nothing of a member that has expired, or was declared after it rose. `Depot-Copies` and `unsent_edits` go by each member's own answer or report, at the moment of asking. An expired member whose disk takes no edits cannot read a report in full, so its `unsent_edits` also takes a linked neighbour's own watermark as that neighbour's word.

**A newcomer is no copy.** That is a member which this one's identity does not list, and whose admission has not been reported by a *witness*: another member that is no newcomer. An empty disk here would not wait for it (R16). The witness is remembered across starts, until it is removed or says that it is waiting. If the identity lists no other member, any could vouch for that disk, so one that they all know of is its own witness. That is remembered from when all have reported its admission. A member that has yet to report is passed over only if the same origin admitted it later.

**Unshared edits** are those of any author that no member in reach has reported, since it was last out of reach. An author that is in reach and whole is taken to hold those of its edits that came in the last 15 to 30 rounds, or a busy cluster would always have some.
A report's clock leaves out what is stable, so it counts only if its author's own total of edits is enough for that clock and the watermark together. One member's report is kept on the disk, at most a minute old, for a start with no link.
The report of a member that [may have lost records](../docs/protocol.md#damage-to-the-store) says so, and counts as no copy. Its answer counts only for the edits that came after all that it may have lost, and it tells no removed member that nothing is owed.
