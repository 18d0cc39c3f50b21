# Check queries and edges from outside

2027-01-08. In force.

[The recorder](../docs/testing.md#the-recorder) knew nothing of queries, edges or the smaller new calls. A model that wrote none of the product added D58 to D69 to [the promises](../docs/guarantees.md), and rules for all but D69.

## How they are judged

- A query is judged under load, by what its member had shown, and again at each survey against a scan. Counts are asked too, since a stale entry is hidden wherever the document is read.
- A `$max` is a write that has seen every value that it beats, and a batch's condition is a read. So neither needed a rule of its own.
- An edge is one more disk, with prefixes. A second judge would have repeated the rules for counters, batches and watches.

## The runs

Each has five members and two edges, but for the first three, which have no edges or queries, and where it says otherwise. A `+` marks a recorder that was not yet committed.

| commit | seed | faults | verdict |
| --- | --- | --- | --- |
| dde3e0bf | 398928675 | plain | pass |
| dde3e0bf | 180413248 | all, 3 minutes | pass |
| dde3e0bf | 228686371 | cut, wipe, restore, copy, logloss, logflip, loss, losskill | pass |
| dde3e0bf+ | 862367273 | plain, index, edges | fail: findings 4 and 5, and two mistakes of the recorder |
| ac326e03+ | 360484803 | plain, index, edges | fail: 4 |
| ac326e03+ | 820876036 | cut, kill, wipe, restore, copy, index, edges | fail: 4 |
| ac326e03+ | 447575343 | the third's, and flip, index, edgecut, edgemove | **fail: 1 and 3** |
| 2fc957b7 | 284994872 | plain, gap, wipe, restore, copy, minority, strand, logloss, expire, remove, join, edgekill, edgecut, edgemove | pass |
| 2fc957b7 | 293267805 | cut, power, powerall, eio, full, flip, readerr, index, edgepower, edgeimage, edgecut | fail: 4 |
| 3d166be7 | 621939938 | all, 3 minutes | **fail: 1** and 4, and the recorder's pushes lacked a new field |
| a5071d37 | 668583242 | plain, edges, wipe, restore, copy, edgepower, edgeimage, index | pass |
| a5071d37 | 806662284 | plain, edgecopy; three members | pass |
| a5071d37 | 836454656 | cut, wipe, restore, copy, strand, minority, logloss, manifests, edgecut, edgemove; four members, three edges | **fail: 2,** and the judge took an edge for a disk that a refill could copy |
| a5071d37 | 405013585 | cut, kill, index, flip, logflip, fileflip, expire, restore, rollback, power, slowdisk, readerr, full; no edges | pass |
| a5071d37 | 220643411 | edgecopy, edgekill; three members, three edges | pass |
| 2da187f5 | 235525261 | plain, edges, index, loss | pass, but nothing had to be given up |
| e270e4f2 | 800976317 | plain | pass |
| e270e4f2 | 978420104 | cut, loss, edgecut, edgemove, index | **fail: what was left of 1, and 6** |
| 4f628621 | 367747010 | cut, kill, wipe, copy, minority, logloss, manifests, edgecut, edgemove, edgekill; four members, three edges | fail: the judge knew no cause for a rightful `home_unreachable` |
| 4f628621 | 48197969 | all, 3 minutes, on two cores that other tests shared | **fail: 6,** and up to 100 rounds to agree |
| dccfc2da | 507600339 | plain, gap, oneway, slowline, join, remove, expire, edges, edgepower, power, full, index | pass |
| dccfc2da | 242805193 | stock, away, flip, expire, shortdisk; six members, on four cores, of which it used 2.2 | pass, in 1 round after `away` |
| dccfc2da | 457751171 | the same without away | pass, in 2 rounds at most |
| ef59c8a1 | 61608509 | all, 3 minutes, on four cores | **fail: 6.** 4 rounds at most |
| ef59c8a1 | 123868106 | plain, wipe, edgecut, edgemove, edgekill, index; seven members, five behind NAT, four edges | pass |
| daa3834f | 748790511 | cut, loss, edgecut, edgemove | pass, but nothing had to be given up |
| 59f4df5f | 150851448 | plain, killall, wipe, copy, expire, resync, flip, logflip, power, full, index, edges, edgepower | pass |
| daa3834f | 978420104 | as before, with the fix of 6 | **fail: what was left of 1** |
| a14ebdb9 | 978420104 | the same, with the fixes of 1 and 2 | fail: the judge took a write that had waited out a give-up for given up. The corrected judge passes that record |
| a14ebdb9 | 848900437 | strand, cut, edgecut; three members, three edges | **fail: [Remade1](bugs/bug-remade1-second-making-outlives-a-delete.md)** |

Some of these commits were rebased before they were pushed. dde3e0bf was 2da6fd97 merged with 1e2d5674.

## Findings

1. **A range that is given up takes the edges' receipts,** which sort just before the documents. Both edges then waited for good, a pinned client saw replaced values return, and totals were wrong. In the simulation an increment counted twice.
2. **A home's lost edits can turn up.** A cut-off home was backed up and wiped, the edge had its writes made again, and the backup was restored a minute later.
   Values then showed twice at the members, and replaced ones came back. So did a member's value that the edge had replaced while it was lost.
3. The same range takes the declarations of indexes. Queries say `no_index`, and the runbook now says to declare them again.
4. An edge refuses the contexts of a disk that it has lost (W25). That is by design. The judge accepts it only for a moment that a recorded fault destroyed.
5. An edge gives siblings in another order than the members do (W28).
6. **An edge's set of a counter was pending when that was given up.** Its offsets were then taken off new increments, so 100 and 10 came to 106.

6 has been fixed. So have 1 and 2, but for a making that the edge never saw, and a give-up in which edits are lost too.

## Each check can fail

Every new rule has a doctored record. The product was also broken in ten ways, each for a run of 12 s with three members.

| the break | what the judge said, among other things |
| --- | --- |
| an index has only the first value of a conflict | `query-missed` |
| an index ignores a state delta | `query-missed` |
| a batch ignores a condition | `both-conditions-met` |
| `$min` keeps the greater | `lost-acked` |
| a read of many keys is slowed, and is not of one moment | `lost-batch` |
| a home ignores prefixes | `refused-write-shown` |
| a home ignores receipts | `counted-twice` |
| an edge answers before it syncs | `lost-acked`, after a power cut |
| a restored edge takes any session | `lost-shown-in-session` |
| an edge keeps its sessions when members have lost edits | `lost-shown`, in the fifth run. In the first four no edge lost an edit that it had seen |

The edge that took any session also hung. A watch asked the log to sync a position past its end, after which no lower position was ever synced.

## The scenes of earlier bugs

At dde3e0bf, 65 of the 73 scenes pass as they were written, and 21 of the 22 scripts about proxies, clients and tools. The other nine pass by way of what has replaced their mechanism, with the same final check.

| scene | is played by |
| --- | --- |
| D7, P3, P4, P12 | giving up, salvaging every folder, and importing the whole list, in place of accepting the loss |
| P9 | the same. A lost value must be in a named range, or on a line of the list |
| P2 | the same. The restored member says `old_generation`, and its folder is salvaged, where it needed no operator before |
| P10 | eight kills at a member that has been asked to salvage, and then a whole salvage |
| R7 | starting every founder once, since founders now wait for each other |
| a member's name means loopback | waiting for the founders, who take 12 s, within the 17 s that the script allowed for a link |
