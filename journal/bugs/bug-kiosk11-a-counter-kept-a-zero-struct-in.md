# Kiosk11: Go's UpdateDoc refused every update of a document that lacked a struct with a Counter

2027-01-10. Fixed. Found by an independent tester, a model. [App1's fix](bug-app1-a-zero-was-not-saved.md) had caused it.

**How it showed.** An `omitzero` struct had a `Counter` and a plain field, and the document lacked it. Every update got `ErrUnseenField` (G55).

**Cause.** Each `Counter` is marked with its field, so the struct was not zero, and was encoded. Its plain field was then a zero with no stored value.

**Fix.** The value is encoded before it is marked, and is unmarked before it is encoded again. A zero `Counter` that replaces a conflict inside such a struct is still refused.

**Test.** `TestUpdateDocLeavesOutAZeroStructThoughItHasACounter`.

**Cost.** Each update walks its value twice more.
