# Trust30: A refilled disk never asked the heirs of a member that it had not known of

2027-01-06. Fixed. A twin of [Trust3](bug-trust3-write-that-changes-hands.md).

Found by an independent tester of the poll's fixes, on real processes.

**How it showed.** York's write was confirmed on York and on Derby, which was no founder. York lost its disk, and heard Leeds's fresh report, but its copy of Leeds broke off.
Derby handed the write to Leeds, died, and was removed by force. York copied Crewe, and answered with the overwritten value for as long as Leeds was out of reach.

**Cause.** The poll (R16) was reopened only for the removal of a member that the tracker knew of. York's roster went from the founders straight to Derby's removal, so Leeds's report from before the handover still counted.

**Fix.** A roster that has removed a member which the one before did not know of reopens the poll. That happens at most once for each removal.

**Test.** `TestARefilledDiskWaitsForTheHeirOfAMemberThatItNeverKnew`.

**Cost.** In a cluster that has ever removed a member which was no founder, a new or refilled member needs one more report from each after its first copy. That is a minute or two among 600. No format changes.
