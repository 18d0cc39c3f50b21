# Crew4: The archive named a remover of a part that was not there

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the connectors.

**How it showed.** After a null for a part on a wagon that never had it, `who` said that the author had removed it.

**Cause.** The fix of [View6](bug-view6-the-archive-named-a-remover.md) asked whether the wagon had the part only for a removal of all its parts.

**Fix.** It asks that for every removal.

**Test.** The script `changes.txtar`.

**Cost.** None.
