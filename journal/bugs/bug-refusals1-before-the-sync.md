# Refusals1: Two refusals told of an edit that a crash could take back

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** An increment was refused since it would overflow, or a patch since the document would be too large. After a crash the document was not there.

**Cause.** Those two were missing from the refusals that wait for a sync (R5).

**Fix.** They wait too.

**Test.** `TestACrashDoesNotTakeBackTheEditThatLeftNoRoomForAPatch`.

**Cost.** Such a refusal may wait for one sync.
