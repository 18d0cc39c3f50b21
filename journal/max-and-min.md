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
