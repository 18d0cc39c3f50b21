# Ops4: The upgrade after going back to 1.0 left every member syncing

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A cluster went back to release 1.0, and was upgraded again. Each member said `stale_disk`, and none could vouch for another.

**Cause.** The first upgrade leaves a `served-*` note, which release 1.0 ignores. It then names another folder than the current one.

**Fix.** Release 1.0 renews the folder's marker. A migration drops the note if the folder has no owner file, and its marker is newer than the note. A folder that was moved aside and put back has an older marker, and still waits.

**Test.** A scene, which was deleted with the fix in 4.0, since that offers no way back to 1.x.

**Cost.** It compares two files' times, so a clock that was set back in between can mislead it.

**Still open.** [Ops4b](bug-ops4b-second-upgrade-after-a-clock-step.md).
