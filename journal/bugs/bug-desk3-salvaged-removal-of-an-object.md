# Desk3: A salvaged removal of an object is fed as a change

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools. Release 2.0 fed no removal at all.

**How it showed.** A crew removed a part, which was an object, at a cut-off depot whose folder was then salvaged. The feed gave a null for each of the part's fields, so the archive said "changed", and never "removed". The store was right.

**Cause.** `removedPaths` in `salvage/spell.go` names only leaves.

**Fix.** Each null goes to the highest path at which the salvage leaves no value, and none goes above a value that stays.

**Test.** The scene Desk3, and `TestTheFeedGivesEachSalvagedRemovalAndIncrementItsOwnAuthor`.

**Cost.** One more reading of the member's patches of such a document.
