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
