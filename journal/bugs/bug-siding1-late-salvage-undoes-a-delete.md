# Siding1: A late salvage brought back a record deleted since the give-up

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A range was given up while a member was away. A record was imported, and later deleted. The salvage of that member's folder brought it back everywhere. No release had this bug.

**Cause.** The fix of [Rescue1](bug-rescue1-given-up-range-stays-gone.md) took an empty record for one that nobody had written since the give-up. A trimmed tombstone leaves the same.

**Fix.** That fix is undone, so a given-up key is only listed, as in release 2.0.

**Test.** `TestALateSalvageUndoesNoDeleteSinceTheGiveUp`, and this bug's scene.

**Cost.** Rescue1 is open again.
