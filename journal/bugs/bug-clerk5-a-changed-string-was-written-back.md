# Clerk5: Go's UpdateDoc wrote back a string that its type had changed

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by the model that fixed it.

**How it showed.** In a test. A type read the unknown grade `cracked` as `other`. An edit of another field of that array's element stored `other`, with no error. So did a move of the element.

**Cause.** `hides` compared fields, elements and numbers, but no strings.

**Fix.** It compares strings too. Two spellings of one time in one zone are equal, since JavaScript and Go spell most times differently.

**Test.** `TestUpdateDocWritesBackNoStringThatItsTypeHasChanged`.

**Cost.** Other respellings cannot be told from a loss. So an element whose ID the type turns to lower case is refused with `ErrUnseenField`, and needs `Patch`.
