# Trust24: Reports that were queued on a slow line passed for fresh

2027-01-06. Fixed. Until format 2 is in use it is [Upgrade1](bug-upgrade1-before-the-finalization.md).

Found by an independent tester of the operator's tools, on real processes.

**How it showed.** York overwrote one key and deleted another, each on two disks: its own and Crewe's. Crewe's line to Leeds had half a minute queued. York lost its disk, and came back in reach of Leeds alone.
It was ready after 3 s, and for 23 s showed the old value and the deleted record. Nothing was lost.

**Cause.** The second report that was *heard* since a wait began was taken to have been *made* since ([who may answer](../who-may-answer.md)). Any number of old ones can be on their way.

**Fix.** Each poll has a random nonce, which the waiting member's reports carry. Every member's reports echo the nonces that it had heard before it read its clock, and only a report that echoes this poll's is fresh (`replication/stability/echo.go`).

- A beat would not do for a nonce, since an empty disk's may start below its old ones.
- A poll that begins again, for heirs or because an empty disk has learned of format 2, draws another.
- Members that wait echo too, so they can all wait at once. A link sends only the echoes that differ from those of its last report, and nobody reports sooner for hearing a nonce.

**What failed.** At first only the nonces of declared members were echoed. An identity that nobody had declared then waited for ever, as would a new member while another's disk was too full to take its admission.
So a stranger's nonce is echoed too. Its reports are not relayed, so the rest take it from that echo, and pass it on no further.

**Tests.** `TestARefilledDiskTakesNoQueuedReportForAFreshOne`, `TestAMemberJoinsWhileAnothersDiskIsFull`, and those of `replication/stability/poll_test.go`.

**Cost.** A report of format 2 has two more fields while any member waits: 9 bytes for the nonce, and about 12 for each echo that differs. When the echoes change, a member sends its claims once more, and not a stamp alone.
A wait now needs the member's own report to reach every other, and an answer to come back. That is a round or two more on good lines. Across a queue it is up to four crossings, with the route and the subscription, where it took none.
