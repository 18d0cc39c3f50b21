# Clerk5: Go's UpdateDoc writes back a string that its type has changed

2027-01-09. Fixed. A lead of a tester's, a model, reproduced by another.

**How it shows.** In a test. A type reads the unknown grade `cracked` as `other`. An edit of another field of that array's element stores `other`, with no error. So does a move of the element.

**Cause.** `hides` compares fields, elements and numbers, but no strings.

**What failed.** Comparing strings too. A respelling cannot be told from a loss, so that refused ordinary programs ([Ticket1](bug-ticket1-a-quoted-number-could-not-be-changed.md), [Ticket6](bug-ticket6-an-element-with-a-quoted-price-could-not-be-edited.md)), and was undone.

**Fix.** A string that the type shows in place of a stored one may not be written, so `UpdateDoc` [refuses where it guessed](../update-without-guesses.md). Quoted numbers and times are compared by value, so their respellings pass.

**Test.** `TestGoWritesBackNoStringThatItsTypeHasChanged`.
