# Disk7: A lone founder trimmed nothing for a week

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** A cluster of one that was installed as the guide says kept its tombstones and its edges' outboxes, with no condition.

**Cause.** Any lone member that had waited was taken for an old disk that may have forgotten others.

**Fix.** A fresh founding folder is exempt. Any other lone disk names that wait in `trimming_waits`.

**Test.** `TestALoneFounderThatWasInstalledFromACopyTrims`.

**Cost.** A founder that is rebuilt on its first day, from a copy taken before the cluster grew, may cost the others a resync.
