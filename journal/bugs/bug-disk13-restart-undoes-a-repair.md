# Disk13: A restart undid an edge's repair

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** Repaired records answered `damaged` again after an offline restart.

**Cause.** The end of a hole is durable only with the next flush, and none was asked for.

**Fix.** Ending a hole begins a flush.

**Test.** `TestRecordsThatAnEdgeHasRepairedStaySoThroughARestart`.

**Cost.** One flush for each repair.
