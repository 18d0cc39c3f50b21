# Transfers1: An expired member was refused again by its own slow resync

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** If the install was slow and writes went on, a member needed a second full resync, or one after another.

**Cause.** The asker said that it was done before the install, and the lease ended 15 rounds later. The watermark then passed the snapshot before the asker had reported.

**Fix.** The asker says so after the install. The sender then drops the snapshot, but keeps the lease until the asker's report shows it, or the lease runs out.

**Test.** `TestAnExpiredDepotIsNotTrimmedPastWhileItInstallsItsResync`.

**Cost.** Trimming waits for the install. If the asker vanishes just after it, trimming waits for the lease, which is ten minutes at most.
