# Conditions, copies and "behind" are answered by one member alone

2027-01-05. In force.

**The problem.** At a single depot, 200 read-and-write decrements of a stock of 1,000 left 949: each pair that overlapped made
siblings, and the application took one. And a client could learn neither that its write had a second copy, nor that its depot was cut off.

**The tag.** The context cannot serve as an ETag. It changes when a tombstone is trimmed or a version becomes stable, with no edit, and
it can be hundreds of kilobytes. The tag is a hash of the dots that are not tombstones, and for a document of what it shows too. It
is checked before the write lock is taken, and the write starts again if the key has changed by then, as it already did for a large record.
So a conditional write holds up nobody. The condition is tested after the search for an earlier answer, or a retry would fail on its own write.

A write with a matching tag and no context replaces what the tag names. The other reading, "no context replaces nothing", would turn
every ordinary HTTP client's `If-Match` into a new sibling.

**Copies.** Three ways were considered, and not measured against each other.

| way | wait | cost |
| --- | --- | --- |
| Reports, which every member already sends | a tenth of a round for each member: a minute at 600 | none |
| Neighbours' summaries | up to a round and a quarter | none; but asking for one early costs a whole clock on every link |
| **A question on each link** | a round trip and a sync | 11 bytes or so each way, and only for such writes |

The question holds no state at the neighbour, which syncs, says how far it has that origin, and is asked again every 100 ms. Reports
are counted too, so that a small cluster can confirm all its members. Writes that wait have a limit of their own: at a cut-off depot
they all wait five seconds, and would otherwise use up the places of those that asked for nothing.

**Behind.** "Has no link" is not enough, since three depots that share a mast keep each other company. A member is level if it has
routes to most of the cluster and no gap to close. The time of that is saved every ten minutes, so that a depot which was
switched off for a week does not say "2 seconds".
