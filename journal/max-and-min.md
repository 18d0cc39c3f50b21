# Keep `$max` and `$min` as parts that thin their rivals

2027-01-08. In force.

An odometer or an `updated_at` that two depots wrote was a conflict, though everybody knows which value is wanted.
The operator had to need no context, and so could not replace by one. Yet its record must not grow with each use.

| option | why not, or why |
| --- | --- |
| an entry for each origin in the counter table | not built. Entries stay for ever, one for each run of each depot, and the table holds only integers |
| the origin turns it into a plain write, or into nothing | not built. Two such writes conflict, and a patch is kept as it was written |
| a part that cuts only the rivals which it equals or beats | exact, but `{"first_seen": {"$min": now}}` never beats any, so it gains a version with each use |
| a part that also cuts all but the best one that beats it | bounded. But York resets an odometer from 130 while Leeds reads 5, 7 and 6, and the result is 6 |
| **a part that leaves the best two values that beat it** | chosen. The same history gives 7, and a field has at most three values from one depot's writes |

No bounded design is exact under every removal: any value of a falling sequence shows if a context has seen just those before it. The guide states the case that is left.

Three depots that made 900 patches of four such fields (rising, falling, constant and scattered) never held more than 1,500 bytes (`TestExtremesDoNotPileUp`).

Three details came from working through histories:

- **Ties are not broken by dots.** Take three equal values A, B and C, where B has cut A. A writer that has A and C could cut C, while one that has B and C cuts B, and none would be left. So a part is cut only for a strictly better one, or a later one.
- **A token that cannot read must not learn the value.** The answer to a write that leaves nothing unseen is a read's context, so its length would have said whether a probe had won. The answer now treats every unseen rival as live.
- **`$min` after `$max` is refused.** Its result depends on their order, which the parts do not record.

The slow model keeps every leaf, and says which ones a write may and must outdo. Its one objection was to itself: a writer that reads a document in part cannot cut rivals that it has not read.

## At an edge

2027-01-09. An edge thinned as a member does, and [that lost acknowledged writes](bugs/bug-extreme1-edge-cuts-for-a-lost-value.md). A member's edit waits for the better values, and shares their disk. An edge's write outlives them.

| option | why not, or why |
| --- | --- |
| also spare the outbox's best | built. Another edge's value was still cut |
| also spare the best that any edge wrote | built. Another member's was still cut, when a one-way link had brought it |
| the home skips the cut if the better values are lost | not built. A later reset at the edge no longer names that value |
| spare every better value of a member, count only edges' values, and spare the outbox's best | built. Edges added at most four values to the members'. But one edge's value was still cut for two of another, which was then lost with their home |
| **spare every better value of a member, and the best two of each stream** | chosen. A stream is made in order, so a value cannot come back without the two that it was cut for. The outbox need not be asked |

It costs up to three values for each stream, which is one start of an edge, where the last option kept four in all. That takes a field to which every write is worse than the one before,
since a write cuts all that it equals or beats. Any member's write cuts them down to three.

What is left takes an operator: a value can be cut for two better ones of its own stream that are then set aside.
