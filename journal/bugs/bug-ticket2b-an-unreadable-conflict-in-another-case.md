# Ticket2b: A conflict in a map's key `A` that its type cannot read makes Go's UpdateDoc refuse a change to `a`

2027-01-10. Fixed. It is the remainder of [Ticket2](bug-ticket2-a-conflict-blocked-a-key-in-another-case.md), whose fix named it.

**How it shows.** A map of integers has `A` in conflict, and the first value is a string. A change to `a` is refused, with an error that says it is stored as `A` (G55).

**Cause.** `A` is tried with its first value. The type refuses that, so nothing shows that it keeps the two names apart.

**Fix.** Nothing is tried on the type, since `UpdateDoc` [refuses where it guessed](../update-without-guesses.md). A name that is stored as the type spells it can be changed.

**Test.** `TestGoChangesAMapsKeyBesideAnUnreadableConflictInAnotherCase`.
