# Disks18: A read that failed during a start hid a lost write

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A disk lost the log's last write, which had been acknowledged. In the next start one read of `log/synced` failed. The member answered without that write, and with no sign of damage.

**Cause.** The converse of [Disks15](bug-disks15-failed-read-sets-a-log-aside.md). Any failure to read that file was taken to mean that it said nothing, so the loss looked like a torn tail.

**Fix.** It is read again, as the log is. While the disk fails its reads, that is the error.

**Test.** `TestAWitnessThatCannotBeReadForAMomentStillTellsOfALostWrite`. **Cost:** none.
