# User3: A sheet imported again after the upgrade put its two-line cells in conflict

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** Each of 20 notes with CR LF in it left `doc`, for a conflict with a twin that looked the same.

**Cause.** The fix of Client8 keeps a CR that release 2.0 dropped, so the cell differed from what was stored.

**Fix.** A CSV's cell is there already if its field holds the same text with LF for each CR LF. New cells are still stored as written, and JSON is still compared exactly.

**Test.** `TestACellThatWasStoredWithoutItsCRsIsThereAlready`.

**Cost.** A CSV cannot change only a cell's line ends from LF to CR LF. Such a row is parsed once more.

No key can differ in this way, since both releases refuse a key with a line break.

**Rejected.** Dropping the CRs again would change users' text.
