# Disks42: a rebuilt table can claim copies that were never made

2027-01-05. Open.

**How it shows.** Some edits came as copies, and later as themselves with more after them. Both origins were retired, and both their pages are lost. The rebuilding takes the later edits for copies too, so the copies' entry is too high.
An entry never falls, so the member's clock and its digest still differ from the others' after the resync.

**Cause.** A stretch of copies has no length but that entry, and a version does not say how it came. Raising the original's entry is worse, since it would claim an edit that may still come.

**A design, which has not been built.** Remember which entries were guessed, and let the resync lower those that its sender has lower, if it has the originals.

**Test.** `TestARebuiltTableClaimsNoCopyThatWasNeverMade`.
