# Clients20: `depot resolve` discarded the value that had just been kept

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. A field was in conflict between a value and an object, which had a conflict of its own. The user kept the value, answered the next question, and the value was gone.

**Cause.** A patch of the inner field replaces the outer one's other values.

**Fix.** It leaves a conflict that is inside another, and says so, as the console does.

**Test.** `TestResolveLeavesAConflictThatIsInsideAnother`.

**Cost.** Such a document may need a second run.
