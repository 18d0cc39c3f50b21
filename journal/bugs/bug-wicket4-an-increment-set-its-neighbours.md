# Wicket4: Go's UpdateDoc set the fields beside a Counter that it added to

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Kiosk11](bug-kiosk11-a-counter-kept-a-zero-struct-in.md), which had caused it.

**How it showed.** An `omitzero` struct was all zero. Adding to its `Counter` also set its other fields to zero, in conflict with another depot's edits (G55).

**Cause.** The struct was left out of the first encoding, and so looked new.

**Fix.** That fix is undone, and replaced by one that changes no patch.

**Test.** `TestUpdateDocLeavesOutAZeroStructThoughItHasACounter`.

**Cost.** Adding to the `Counter`, or setting it, is refused again while a plain field beside it has no stored value. The undone fix had sent that field's zero, which was this bug.
