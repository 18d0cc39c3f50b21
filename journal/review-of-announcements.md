# Eighth review: mend announcements and the copies made by salvage

2027-01-04. Replaced by [the leaver's own claim](edits-of-the-removed.md) and [copies that carry their originals](salvaged-copies.md).

This is an [independent review](independent-review.md) of [announcements](announce-refills.md), [copies](salvaged-copies.md) and [the CPU budget](one-cpu-budget.md).

Another reader took `f84e91c` to `5101027`. Five new stories failed there, and pass now.

| what happened | now |
| --- | --- |
| A removed member that still owed edits went on calling, as a ready peer. **An empty disk was made ready by it, and showed a deleted record** | it is ready only for its own clients (`3bfbfb3`) |
| **A delete that had seen a copy left the original for good,** if it was made at a member that held only the original | a copy's context names the original (`b922887`) |
| With a name given again, `remove --force` hit the new member: on a second try at a reopened removal, or when the old one's key was stolen | `NAME@ID` (`7acc01b`) |
| Each edit of a twin that was left running cost an announcement, and so a record and a clock entry for good. An announcement is itself such an edit | one in a run (`ff71104`) |
| An emptied member that had been told of its removal still reopened it | it announces nothing (`ff71104`) |

Two more were shown and not mended; the promises now say them. A copied disk whose only peer is full stays `syncing`, where at `6de30d3` it was ready.
And one salvage of 20,000 edits to 5,000 keys left 3,170 pending removals at a peer, which nothing clears, and which each round's sweep reads.

By reading only: a copy of a copy is not swept when the first original turns up, unless the copy between them does too.
A removal reopened by an expired member, after trimming, lost nothing. The stories of removal and salvage show no race under `-race`.
