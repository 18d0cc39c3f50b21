# Disks42: a rebuilt table can claim copies that were never made

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Some edits came as copies, and later as themselves with more after them. Both origins were retired, and both their pages are lost. The rebuilding takes the later edits for copies too, so the copies' entry is too high.
No entry ever fell, so the member's clock and its digest still differed from the others' after the resync.

**Cause.** A stretch of copies has no length but that entry, and a version does not say how it came. Raising the original's entry is worse, since it would claim an edit that may still come.

**Fix.** The guess is now only for the time being. The sender of the resync has all that the member had retired, so the install lowers such an entry to the sender's, in the same durable step. A member that is alone keeps its guess, from which no other differs.

**Test.** `TestARebuiltTableClaimsNoCopyThatWasNeverMade`.

**Cost.** None.
