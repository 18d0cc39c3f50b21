# Disks38: lost retired origins stranded the writes on a disk that took no more

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** On a full disk the member rebuilt its table ten times a second, and made no link. On a read-only disk it did not start.

**Cause.** A start does not wait for room, so the rebuilt table was never saved. A store that is only read cannot mend its small tables, and its error did not say why. And a replica keeps only its first failure, so nothing heard of a page that was found lost after the disk had failed.

**Fix.** Each of those now leads to a shadow, which reads the whole table first and rebuilds it in memory.

**Test.** `TestWritesLeaveADiskThatTakesNoMoreThoughItsRetiredOriginsAreLost`. For the third cause, `TestAMemberKeepsALinkThoughItFindsItsRetiredOriginsLostAfterItsDiskHasFailed`.

**Cost.** Such a member holds its whole table of retired origins in memory.
