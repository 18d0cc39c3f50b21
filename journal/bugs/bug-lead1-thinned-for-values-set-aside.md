# Lead1: Setting writes aside lost a reading that was made

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Readings of 120 and 110 were set aside. One of 100 was made, and yet 90 showed (D63).

**Cause.** The last write thinned 100 for the two better values.

**Fix.** A write from before the operator's word no longer thins the versions of a stream that has had some set aside. A later write thins them.

**Test.** `TestAnExtremeIsNotThinnedForBetterOnesThatAreSetAside`.

**What failed.** To thin only for values in the view would let falling readings pile up at an offline edge, until it refused them. That was not built.

**Tablets.** They had the same fault, and now have the same rule: `thins` in `TestATabletKeepsSyncing`.
