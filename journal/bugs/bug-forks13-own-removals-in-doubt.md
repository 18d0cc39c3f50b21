# Forks13: A life that was recovered in doubt did not replace its own writes

2027-01-06. Fixed. Found by its developer while fixing Forks12, in seed 4472 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A resumed machine writes a value, replaces or deletes it, and loses its store. Nobody can compare its edits, so they are kept on the operator's word. Every replica then shows the old value again.

**Cause.** A copy's removal looks under the twin's name only if it is marked as one of a version that its origin did not have. Edit recovery did that only where a trail showed the dot to be another edit's.
With no trail, the removal went to the first life's version.

**Fix.** It also marks each removal of a dot that it has itself renamed. `TestALifeThatIsRecoveredInDoubtStillReplacesItsOwnWrites` shows it. It costs nothing.
