# Ticket1: Go's UpdateDoc refused to change a quoted 5 to 15

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Clerk5](bug-clerk5-a-changed-string-was-written-back.md), which had caused it.

**How it showed.** A `json.Number` over the string `"5"` could be set to 6, but not to 15 (G55).

**Cause.** `hides` called the respelling a loss, and `moved` found the old bytes inside the new.

**Fix.** That fix is undone.

**Test.** `TestUpdateDocChangesAValueThatItsTypeRespells`.

**Cost.** Clerk5 is open again.
