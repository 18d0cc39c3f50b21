# Ticket2: A conflict in a map's key `A` made Go's UpdateDoc refuse a change to `a`

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Signal16](bug-signal16-a-respelled-name-in-conflict.md), which had caused it.

**How it showed.** The error said that `a` was stored as `A` (G55).

**Cause.** A name in another case that was not shown counted as a twin, and a conflict is never shown.

**Fix.** The name is tried with its first value. It is no twin if the type shows it as it is.

**Test.** `TestUpdateDocTellsAMapsKeyFromAConflictInAnotherCase`.

**Cost.** One more trial. A type that cannot read that value is still refused: see [Ticket2b](bug-ticket2b-an-unreadable-conflict-in-another-case.md).
