# Intersect the concurrent versions of a role, and write a delete as a version

2027-01-08. In force.

A token had one prefix, and whoever could write could delete. Roles must change at any depot, link or no link, and concurrent changes must never grant more than both did.

## Concurrent changes

These were compared by argument. Only the last was built.

| option | what goes wrong |
| --- | --- |
| The latest version wins, as for an index | Head office takes a prefix away while a cut-off depot adds another. The later one keeps the prefix |
| Grant nothing until someone settles it | Safe, but one script run at two depots locks out every fitter |
| Intersect the versions, and delete with a tombstone | A tombstone is trimmed, and the concurrent change is then the only version. The deleted role is back |
| Intersect the versions, and delete by writing `null` | A deleted name keeps one small record for good |

The intersection is of the prefixes as they are written, so `GET` shows exactly what is enforced. It can be narrower than need be: `stock/{depot}/` and `stock/york/` share nothing, even for York.
A property test checks that it is never wider, and is exact for prefixes without claims.

## Claims

`stock/{depot}` would give the claim `y` both York and Yeovil. So a separator must follow a placeholder, and a claim may hold neither that nor a slash. Different claims then give disjoint keys.

## What `edit` refuses

No patch can delete a document, since one that only removes fields leaves `{}`. That is a delete in all but name, so `edit` refuses it. Refusing every `null` would have stopped a fitter clearing a note, or taking a part from a set.
The check is made where the patch is accepted, so patches at two depots can still remove a field each. `edit` can overwrite anything anyway: it keeps a record in existence, and no more.

## Edges

Declarations ride in the hello, and not as records of the view, which a tablet would then have to hold and hash. The edge sends their digest, so an unchanged set is not sent again.
It also sends the clock of their versions, and a parent waits for that as it does for the view's. Without it, moving to a parent that is behind would bring a deleted role back. A counter in each value could not tell a parent that is behind from a cluster that has lost the edit.

A sync token takes no role. An edge has already acknowledged what it pushes, so a role that narrowed meanwhile would block its outbox.

## Several prefixes

A scan walks each prefix in one snapshot. Filtering a scan of their common stem would have read the whole store, and shown other keys as `next`. An indexed query does filter, since its entries are in the order of their values.

A 1.1 member ignores the claim `prefixes`, and would have granted every key. So such a token also has its first prefix as `prefix`.

## Cost

One member on one core of a busy shared machine, with 200,000 documents and 8 clients on loopback, which chose keys unevenly and checked each answer. A token with no prefix and one with a role of three prefixes took 50 turns each.
The figure is the member's processor time for a call, at the lower quartile of the turns. The target was 1.10 times.

| call | without a role, µs | with one: run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- |
| read a document | 48 | 1.02 | 1.04 | 1.00 |
| patch | 133 | 0.94 | 1.09 | 0.94 |
| batch of 100 | 1,043 | 1.05 | 1.04 | 1.03 |
| scan 1 | 64 | 1.09 | 0.99 | 1.03 |
| scan 100 | 779 | 1.00 | 0.99 | 1.03 |
| query 50 | 684 | 1.01 | 1.03 | 1.00 |
| count 50 | 74 | 1.00 | 1.04 | 0.97 |
| count 200,000 | 24,249 | 1.10 | 0.98 | 1.00 |

A first attempt took the median of 10 longer turns, and was too noisy to judge by: 0.82 to 1.27 for the batch, and 0.97 to 1.24 for the read.
The large count was 1.23, 1.10 and 1.05 then, when each entry searched the prefixes. It now tries the last one first.

Three more runs, once sign-on and schemas were merged, gave at most 1.08 for every call but the large count. That was 1.04, 1.25 and 1.15, so **it misses the target in some runs**.
It is the one call that checks a prefix for each entry, and an entry takes only 120 ns.

## Under load

Three members took writes from 18 clients for 90 s, while one was killed every 6 s (14 in all), and the role moved to a new prefix 1,572 times.
No member honoured a prefix after it had honoured or confirmed a later one. Every member ended with all 143,456 accepted writes, and none of the 297,885 refused ones.
