# Ops4: The upgrade after going back to 1.0 left every member syncing

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A cluster went back to release 1.0, and was upgraded again. Each member said `stale_disk`, and none could vouch for another.

**Cause.** The first upgrade leaves a `served-*` note, which release 1.0 ignores. It then names another folder than the current one.

**Fix.** None in the program. The guide's steps for going back now remove the note, which avoids it.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.

**Cost.** None.

**What else was tried or weighed.** Ignoring the note for a folder that 1.0 left whole would also trust one that had been moved aside, and put back after a later folder was served.
