# Crew12: The repeat of a tablet's update was said not to be made

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A keyed `update` was made, and repeated after its prefix was dropped, or after an eviction with no link. It threw `not_held` or `syncing` (D2).

**Cause.** `update` reads first, and let that refusal out without looking for the key.

**Fix.** It throws `OutcomeUnknown`, unless the store shows that the key is new.

**Test.** `repeated` and `recalled` in `TestATabletTellsTheTruth`.

**Cost.** None.
