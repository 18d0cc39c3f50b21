# Ticket5b: Go's UpdateDoc takes quadratic time if its type needs a long field

2027-01-09. Fixed. Found by the model that fixed [Ticket5](bug-ticket5-trials-took-quadratic-time.md), of which it is the remainder.

**How it shows.** A type needs one entry of a long map, or the map is the document itself, and hundreds of entries change. The update takes seconds. Release 2.0 was quick, but could change the wrong value.

**Cause.** Each changed entry is tried in the whole document, since nothing says which part the type needs.

**Fix.** Nothing is tried on the type, since `UpdateDoc` [refuses where it guessed](../update-without-guesses.md). That update is now refused at once, and `Edit` makes it.

**Test.** `TestGoRefusesToEditManyPartialEntriesWithoutReadingEach`.
