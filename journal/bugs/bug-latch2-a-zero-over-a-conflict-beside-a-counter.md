# Latch2: Go's UpdateDoc dropped a zero that was set over a conflict, beside a Counter at 0

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Wicket4's fix](bug-wicket4-an-increment-set-its-neighbours.md). Release 2.0 has it too, and Kiosk11's fix had brought it back.

**How it showed.** In an `omitzero` struct, a plain field in conflict was set to 0. The update returned nil, and wrote only its other changes (G55).

**Cause.** A struct that its type leaves out was excused from every check of zeros, that for conflicts too.

**Fix.** The conflict is looked for first.

**Cost.** While such a field is in conflict, any update that leaves it zero is refused, as for any other plain field.

**Test.** `TestUpdateDocLeavesOutAZeroStructThoughItHasACounter`.
