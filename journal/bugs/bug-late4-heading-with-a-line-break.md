# Late4: A heading with CR LF names another field than it did in 2.0

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** A CSV that 2.0 had imported was imported again. Each record gained a second field that looked alike.

**Cause.** The fix of Client8 keeps CR LF inside quotation marks, and that of User3 allows for it only in values.

**Fix.** A heading's CR LF becomes LF, as it did in 2.0.

**Test.** This bug's scene in `TestEachFixedBugStaysFixed`.
