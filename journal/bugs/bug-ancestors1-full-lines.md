# Ancestors1: A full line of ancestors forgot the latest values

2027-01-05. Fixed. Its cure has since been replaced by [that of C14](bug-c14-older-value-shows.md). Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** After 16 writes of a record, two overwrites during a cut were still enough for [C14](bug-c14-older-value-shows.md). The first cure for that also made a case worse:
a tablet that read such a record, and wrote it twice at a cut-off depot, no longer hid the value that it had read.

**The cause.** A full line kept its parents and its 15 oldest, so it never changed again. Once every replica inherited lines, nearly all were full.
Long lines also used up the room that siblings share in a context, and the 16 ancestors that a patch cuts again.

**The fix.** A line keeps the parents, the 7 before them, the first of all, the last of each origin, and only then the oldest. Shared room is given out a generation at a time.

A line of 32, which would have kept all that the old one did, was tried first. It took a document's context from under 2,000 bytes to 3,400.

**The test.** `TestADeleteHidesTheLastValuesOfARecordWithALongPast`, `TestATabletThatWritesWhileCutOffStillHidesTheValueThatItFirstRead`, `TestTheContextOfManySiblingsWithLongLinesNamesEachOnesParent`,
and for documents `TestAPatchsContextRemembersTheValueThatItWasShownInADocumentWithALongPast` and `TestOneFieldsLongPastDoesNotKeepAPatchFromCuttingAnothersLastValue`.

**The cost.** A line of over 16 no longer keeps its 9th to 15th oldest, unless one is the last of its origin. What that leaves is within C14. No format changes.
