# Removals1: A removal shut out the only good copy of damaged records

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** One of two members had damaged ranges, and was repairing them from the other, which was then removed by the runbook. It said that its disk could go, and 102 records went with it.

**Cause.** A removal compared only clocks, and a damaged member's clock still covers what it cannot read.

**Fix.** A member finishes no unforced removal while it has a damaged range. The leaver stays a source of repairs until then.

**Test.** `TestARemovalWaitsForTheRepairOfTheMemberThatStays`.

**Cost.** Such a removal waits for the repair, or for the loss to be accepted. Any sound member can finish it meanwhile.
