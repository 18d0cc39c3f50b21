# Kiosk11: Go's UpdateDoc refused every update of a document that lacked a struct with a Counter

2027-01-10. Fixed. Found by an independent tester, a model. [App1's fix](bug-app1-a-zero-was-not-saved.md) had caused it.

**How it showed.** An `omitzero` struct had a `Counter` and a plain field, and the document lacked it. Every update got `ErrUnseenField` (G55).

**Cause.** Each `Counter` is marked with its field, so the struct was not zero, and was encoded. Its plain field was then a zero with no stored value.

**Fix.** The zeros of a struct are in no doubt if the value leaves it out once it is unmarked. An update that adds to the `Counter` is still refused until the plain field is a pointer, or is tagged, as the guide asks.

**What failed.** Finding the patch from unmarked values: [Wicket4](bug-wicket4-an-increment-set-its-neighbours.md).

**Test.** `TestUpdateDocLeavesOutAZeroStructThoughItHasACounter`.

**Cost.** Each update copies and encodes its value once more.
