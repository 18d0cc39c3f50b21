# Ticket6: Go's UpdateDoc refused to edit an element with a respelled string

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Clerk5](bug-clerk5-a-changed-string-was-written-back.md), which had caused it.

**How it showed.** An element had `"12.50"` in a `,string` field, or the duration `5m`. No other field of it could be edited (G55).

**Cause.** `hides` took every respelled string for a loss.

**Fix.** That fix is undone.

**Test.** `TestUpdateDocChangesAValueThatItsTypeRespells`.

**Cost.** Clerk5 is open again.
