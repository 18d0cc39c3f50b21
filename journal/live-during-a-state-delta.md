# Stay live during a state delta

2027-01-10. In force.

**The problem.** R8 used to stop all delivery from the ask until the install. After a long split the larger side needs a state delta too, so members that had never lost each other stopped showing each other's edits: nine of them for 69 s, when three came back.
[Among 600 members](where-the-time-goes-with-cursors.md) it made a trap. Each state delta took 80 to 100 s, and left its asker that far behind in every origin. Whatever its spool had missed then needed another.

## What the join needs

A key is joined against the asker's record when its part arrives, and the result is installed minutes later. Two things can go wrong in between.

1. An edit that the snapshot covers is delivered. Its version is then added twice, or outlives the edit that removed it at the sender, which will never be delivered.
2. An edit beyond the snapshot is delivered. It can remove only versions that the asker has (R3), and the staged change adds only those that the asker lacks. So the two commute, as the asker's own writes always had.

So the rule is now that the asker holds back just what the snapshot covers.

The slow model now stages a key at a time, and between two steps writes, delivers, raises its watermark, compacts and restarts. It passed 1,500 histories of values and 900 of counters, and so did real replicas whose transfers are cut anywhere.
One more case came from reading the rules: the staged header repeated the running sums that the asker already had. If such an origin ended meanwhile, and its sum was spent and dropped (R36), the install would bring the sum back without its offset. Those sums are now left out.
The new steps also found [an older fault](drop-spent-sums.md) of R36.

## The options

| option | |
| --- | --- |
| Join at the install, so that nothing is held back | The write lock would be held for a pass over the store. |
| Keep the parts unjoined until all have come, and hold back only during the join | The join is most of the time on a fast line, and it doubles the writes. |
| Send every edit through the spool, and deliver from that at once | One path, but no link has credit any more, and live edits queue behind the backlog after the install. |
| **Spool only the origins that have a gap, or wait for one** | Chosen. |

**The sender is a moment ahead in every origin,** so at first sight all have a gap. The asker therefore hears the sender's heads, gives its links up to a round to bring the same, and only then holds back and sends its own heads. That order also keeps R15: no origin can change branch between the comparison and the hold. The frames are those of release 3.0.

**An origin that stays parked for a quarter of a round joins the spool.** Once any member has installed, its edits replace versions from the gap, and wait at all the others. Credit would stop that origin, and a short log would drop it meanwhile.

**The spool outlives its state delta.** It used to be thrown away if its edits waited for three rounds, as they do when the sender itself had a gap. An origin that one state delta has made current now stays so through the next, so a member needs at most one for each side of a split.

**It is given up only if another state delta would be quicker, counting the spool which that would leave.** The old test left that out, so under a steady load a slow member could give up every spool in turn.

On link 3 nothing is delivered before the install, as before. Release 3.0 feeds a spool even if its owner has expired, and such a member must not deliver (R11).

## Measured

**Among 600 members,** at `05c0347b`, with 8 million documents, one index and 25,000 edits a second. The halves were apart for 51 s, with logs of 32 MiB. That build did not yet [share state deltas](one-state-delta-for-a-side.md).

- The trap is gone. 598 members installed one state delta, and two installed a second. Two left a slow sender first.
- A state delta of about 600,000 edits took 36 s at the median, 59 at the 90th percentile and 78 at the 99th. Its line needed 10.
- Half were current 54 s after the heal, and over a tenth were not when the load ended at 70 s. **The target of 45 s for the last is missed.**
- The cores were the obstacle. In three profiles, sending took up to 34% of one, staging 19 to 30%, and the index's copy up to 33%. Sharing takes away the first.
- One member said `index_behind`, for 8 s. One said `index_failing` for a moment, which was a false alarm at the swap of its index, and is fixed.
- 103 said `hashes_awaited`. The logs had lost the heads, so they kept an escrow (R15). Nothing waits for that.
- A folder seemed to take 11 GiB. The lab counted a table again for each snapshot and escrow that linked it, and no longer does. The real figure is not known.

**Members that stayed linked are live only until the first of them installs.** Its next edit of a record from the gap then waits at the others (R3), and so do all its later ones (R2). With 7% of the records in the gap, that takes it under a second.
So the mean member went on applying its own side's 12,500 edits a second, but one of the last to install fell to between 1,200 and 3,000. **The target of 1 s among linked members is missed,** by about the time between the first install and the last.
Only installing in step could meet it, at the pace of the slowest.

**Twelve members on four crowded cores,** with lines of 20 Mbit/s, 500,000 values, 4,000 edits a second and logs of 2 MiB. Three were away for 60 s. These are one run each, and the cores were saturated, so read the times loosely. Members were polled every two seconds or so.

| | at `8431a0db` | with sharing |
| --- | --- | --- |
| longest time with no delivery, s: the nine that stayed | 6 to 16 | none, but 9 at one that had no link to the three |
| the same: the three | 18 to 25 | none, but 7 at one |
| worst p99 in 5 s among six of the nine, s | 14 | 9.4 |
| the last is current after, s | 43 | 47 |
| MB that the three sent, with their live edits | 52 | 30 |
| MB of a state delta of 150,000 records | 10 | 7 |

**Not measured:** twelve hours at full size, a shared trunk, and a third of the depots each alone. `bench split` has `--trunk` and `--alone` for the last two.

**A depot's own offline edits** still leave at 2,000 to 11,000 a second, to about eight neighbours. A line of 100 Mbit/s would carry one copy at some 90,000 a second, but every member must apply them beside the live load, at 18 µs each. Members that lack them now say `Depot-Behind`.
