# Merge1: An edge's export of orphans had fields that nobody wrote

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** After its parent lost a disk, an edge exported the patch `{"a":0,"result":"pass"}`. Nobody had written `a`.

**Cause.** The fix of [Edge7](bug-edge7-replaced-values.md) puts placeholders in a stored patch, which only its cut hides. That of [Lead4](bug-lead4-edge-deletes-last-copies.md) saved the patch without its cut.

**Fix.** An orphan that has a cut is kept as a patch of its live parts, as in a salvage.

**Test.** `TestAnOrphanHasOnlyFieldsThatWereWritten`.

**Cost.** Such an orphan no longer shows its nulls, or the values that later writes replaced.
