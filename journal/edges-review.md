# What a second reading of the edges found

2027-01-08. In force.

The edge, the member's side and the tablet were read whole, and then paired with the members' other features and faults. The stories are in
`internal/sim/edges/pairs_test.go`, `internal/api/sync_forged_test.go` and the tablet's `unseen`.

## Faults

| fault | cure |
| --- | --- |
| **A concurrent edit was lost.** A home cut every `$max` that an edge's beat, seen or not, and the edge's next offline set removed it | The edge thins as a member does, and names the cuts. The home's own thinning has gone, and empty objects are thinned too |
| **A deleted value showed again** at an edge whose delete was pending, once the lost write had been made again | An overlay notes the names that it lacked, and is rebuilt if one arrives |
| **A member's lost value that an edge had replaced came back** with its backup. The recorder showed this one | The home bans a named dot whose origin has ended without it |
| An offset with a future dot hid all of an origin's later increments | Offsets stop at their sums, unless the origin has ended |
| Twenty small pushes gave a document 80 MiB of sums, and no member could delete it | A home stops at 28 MiB. A tablet refuses from 16, as a member does |
| One key through 200 offline restarts took 5,144 rounds and 9.2 MB to send | An operation follows only the latest on its key, and waits at the edge. The test allows 50 rounds and 60 kB |
| After every member was restored, an edge's stream waited for good | The home passes over the gap, once it has heard from every other member |
| Two edges with one tag saw each other's receipts, and answered `outcome_unknown`. Among 5,000 that is an even chance | Receipts are chosen by the edge's name |
| A tag could be a member's ID, so that no home waited for its labels | A tag's highest bit is set |
| An edge's token read the status, members and indexes | It opens only the sync calls |
| A tablet took a matching tag in place of the context given with it | It does as a member does |
| With no edge at all, a key with 1,800 siblings kept a small member's collector reading for ever | The collector's read asks for no collapse |

Clamping every offset was rejected: an offline set would then not replace a lost increment that is salvaged later. So was passing over a gap
at once: a home on an old disk would write a running sum that lacks increments.

## Sums that the members have lost

After a give-up or a restore of every member, a stream's sum went on from what its record had left. One label then named two amounts, and an offset
with the old one took the lost increments off later ones: 100 + 10 read 106. An increment now carries the sum that it continues, and an edge
draws new streams after a loss. The stories are in `given_up_counter_test.go`.

Two other cures were rejected on paper. Dropping the offsets from before a give-up revives the pending increments that a set had replaced.
An offset of zero where a sum begins again misses a context that was read between two pending increments.

## What held

An expired member with an edge of its own, and an increment whose tombstone had been trimmed. The feed of an edge's increments. The guide's
commands on real processes, with a change of prefixes. In Chromium, 4,000 offline increments of one key, and 100 reopenings.

## The comparison with a member

It had left out a context sent with a tag, and an increment's context after a move. Neither hid a loss, but both were wider than need be.

- With both a tag and a context, 5 of 300 histories differed. The context of an absent key is always empty at an edge, so the tag stands in for it. The tag shows that the writer had read what goes.
- After a move an increment may be alone in its sum, so an edge accepts a context that a member must refuse.

The test now leaves out just those two cases.

## Left

- A salvage lists, and does not enter, a member's own edits of a key that an edge wrote too.
- A tablet's saves to one key averaged 2.7 ms over 1,000 and 5.5 ms over 4,000, in one run. The cause was not traced.
- Migration, indexes and rival heirs were read, and not tried with edges.
