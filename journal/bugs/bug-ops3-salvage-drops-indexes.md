# Ops3: A salvage dropped index declarations in silence

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** An index that was declared only in the salvaged folder was missing afterwards, and one that was deleted there stayed. The report named neither.

**Cause.** The salvage looked only at clients' keys and at the policy's.

**Fix.** It enters the indexes' records as it does values, and warns of one that is in doubt.

**Test.** `TestASalvageDeclaresAndDeletesTheIndexesThatItsFolderDid`.

**Cost.** None.
