# A second reading of the arguments that no cure is possible

2027-01-09. In force.

A model that wrote none of them read each argument. It ran nothing.

| argument | verdict |
| --- | --- |
| [Whose retry is it?](whose-retry.md), Shed8, Audit5 | Sound. Shed8's bound of 64 is a choice, and Audit5 rests on D32. |
| A disk that only pretends to sync; dots reused with every clock frozen; a retry after ten minutes; a write in doubt after a give-up; a third `$max`; every copy destroyed; a stolen member | Sound. |
| Absence1 | Sound only on the words of B15. Its entry has a cure that gives those up. |
| Stale reads and rights at a cut-off site | Sound for cuts. It does not cover a restored member. |
| An expired member that answers until it is told | Sound only for cuts. |
| A refill that lacks an unknown member's edits | Sound. The two waits that were listed with it are choices. |
| Audit7 | Not sound. A member that was down can know for how long, and a tie can be broken. |
| Keep2 | Not sound. Waiting is safe in both histories. |
| Resumed2b | Not sound. The promises do conflict, but a refusal or a kept sibling would lose nothing. |
| Lead5c | Not sound. Its entry names a cure that has not been built. |
| Member2b | Not sound, since a caller could name itself in its first bytes. Its point about slow lines holds. |

So the last five still have a fix to try.

## Nine more

Another model, which wrote none of them, tried to refute these. It built none of the cures. Resumed2b has been rewritten since the first reading.

| argument | verdict |
| --- | --- |
| [Rescue1](bugs/bug-rescue1-given-up-range-stays-gone.md) | Sound for a folder of any age, which is all that it claims. Its entry has a cure to try for one that comes within the retention. |
| [Resumed1b](bugs/bug-resumed1b-state-delta-between-non-keepers.md) | Sound only while no keeper is in reach, and then as a cost: a wait cures it, against D40. Among over eight members a keeper in reach may go unasked, and asking needs no wait. |
| [Resumed2b](bugs/bug-resumed2b-context-that-nobody-can-judge.md) | Sound in that Leeds can give no exact answer, and D3 forbids a refusal. It does not show that the write must be lost. With the context's head in the ban, York could keep it for a salvage. |
| [Ops2c](bugs/bug-ops2c-format-1-lists-a-replaced-value.md) | Sound for the replaced value. Not for an unsent batch, which the cluster lacks in both histories, and which could be entered whole from the folder's log. |
| [Buffer1b](bugs/bug-buffer1b-old-export-of-a-cut-off-depot.md) | Sound for rules of merging. Not for a refusal, which a flag can end, since the operator knows where the file came from. |
| [Oath2](bugs/bug-oath2-a-limited-read-covers-what-others-replaced.md) | Sound only at a member that lacks a shown version. One that has them all needs nothing of the header, and that is the case in the bug's own scene. |
| [Tally1](bugs/bug-tally1-a-write-in-doubt-shows-beside-its-replacement.md) | Sound only if no later write proves the one in doubt, and the recorded run had such a write. For the rest, a refusal of those keys would end with the operator's decision. |
| [Resumed7](bugs/bug-resumed7-restored-member-takes-a-revoked-token.md) | The two histories are alike, but there is a cure: refuse older tokens until the first link. A command's own token still gets the status. Leaving it out is a choice. |
| Seed2b, which is now part of [Seed2](bugs/bug-seed2-refill-before-a-forced-removal.md) | Sound in that the disk must not link as it is. Its entry names a cure that has not been built. |

So each of the nine still has a fix to try, for all of it or a part.

Another model later read three more. None is shown incurable.

| bug | verdict |
| --- | --- |
| [Kiosk2b](bugs/bug-kiosk2b-edits-that-look-like-a-removal.md) | Sound for slices of values. Pointers and maps have addresses that tell the histories apart, and a refusal would cure the rest. |
| [User7b](bugs/bug-user7b-evicted-before-the-hand-over.md) | Sound in that no exact answer exists. But a refusal would meet only a save whose key another edge had used. |
| [Merge7b](bugs/bug-merge7b-two-dots-during-an-upgrade.md) | Sound in that no naming agrees in every history. But to keep the dot while any member runs 2.0 would disagree only for writes that are made twice. |
