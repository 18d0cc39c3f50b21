# Lead4: An edge deleted the last copies of a member's lost writes

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads.

**How it showed.** Twenty confirmed writes, which the edge had shown, were nowhere after their member's refill.

**Cause.** An install removed whatever the parent lacked.

**Fix.** An install that tells of a loss first keeps those versions and sums for the export, and raises `orphans_kept`. See [last copies at edges](../last-copies-at-edges.md).

**Test.** `TestAnEdgeKeepsTheLastCopiesOfWhatItsParentLost`.

**Cost.** Orphans stay on the disk for good, and may include values that were only replaced. Tablets keep none.
