# Have a push prove what its edge has seen

2027-01-09. In force.

An edge's write may replace another edge's that the members have since lost. Its maker then bans that label, in case it is made again or a backup brings it back.
A forged push asked for the same ban of labels that were yet to be made. Three guards [guessed which was which](bugs/bug-known1-forged-bans.md), and were wrong [both](bugs/bug-known1b-forged-bans-without-a-home.md) [ways](bugs/bug-yard3-honest-ban-taken-for-a-forgery.md).

## The decision

A pull brings a *voucher* for each label in its records: a MAC under the cluster's secret. It says that the stream has been made that far, which stays true whatever is lost.
An edge keeps each stream's latest. A member that knows no making of a claimed label asks for its voucher, and the write waits without one. So a usual push carries none, and none goes unasked to a member of 2.0.

A write goes without its unproven claim in three cases: the operator gives `--remake`; the stream's receipt was given up; or the stream is the edge's own. The last two may never come.

Only the first and the last of these were built.

| option | why it lost |
| --- | --- |
| Ask the label's home whether it has lost a disk | It may have, or be removed, or be unknown across a cut |
| Every making doubts a banned label, unless its edge saw it made | Honest bans then need an operator, and a ban that arrives after the making still erases it |
| The victim sends its write under a new label | After a lost answer, or on a restored disk, it cannot know that the write was never made |
| A secret in each version | Release 2.0 cannot read a longer byline, and an increment has no version |
| **Vouchers** | |

## What it costs

- About 11 bytes in a pull for each write of an edge's, and one more entry in the edge's log. A comparison syncs that log after each frame that has new vouchers.
- An edge or a tablet keeps about 30 bytes for each stream that it has seen, for good. A member keeps more, as that stream's receipt.
- An edge of 2.0 has no vouchers, nor has any edge for what a parent of 2.0 showed it. If that is lost for good, `--unblock` leaves the write in doubt. `--remake` makes it, and the lost write then shows beside it if it ever comes back.
- A member of 2.0 still takes a forged push.
