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
