# Merge3: A salvage removed a field that no salvaged write named

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** A batch that rewrote `defect` was lost to damage in both logs. The salvage of a later patch of `km` then removed `defect` at every member, and listed nothing.

**Cause.** Since the fix of [Core2](bug-core2-dead-parts.md), an edit's cut also took the parts that earlier edits had cut. A salvage enters an edit past a lost one.

**Fix.** An edit cuts only the parts that it replaces, at a member or for an edge. That was not enough after a collapse, which forgot the last dead parts: a cut takes every part past its end. So a collapsed patch notes how many it had. See [dead parts](../dead-parts.md).

**Test.** `TestARelayedPatchCutsOnlyTheFieldsThatItNames`. `TestLongHistoriesGiveTheSameAnswersWithACollapseAlwaysAndNever` now also checks that no part is cut again, and that a collapse changes no edit's cuts.

**Cost.** About ten bytes in a collapsed patch. A cut has a bit for each part again, as in release 2.0.
