# Tablet6: The repeat of a save that was made was refused

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** A keyed repeat got `disk_full` on full storage, and `not_held` after its prefix was dropped. Both say that the save was not made.

**Cause.** The prefixes were checked before the key was looked up, and the transaction put the head even if nothing had changed.

**Fix.** The key is looked up first, and a repeat puts nothing. If the store cannot be read for lack of room, or has yet to be filled, a keyed save throws `OutcomeUnknown`.

**Test.** `repeated` in `TestATabletTellsTheTruth`.

**Cost.** Each write compares the head before and after.
