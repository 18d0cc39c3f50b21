# Clients27: `import --skip-existing` wrote beside a crew's value, and put back a removed field

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. At a member that had no value when the import began, a crew's value got the file's as a sibling, however long before its line was read. And a second run put back a field that a crew had removed.

**Cause.** An empty member's keys were never looked up. A document counted as edited only if it had a value that the file lacked.

**Fix.** With that flag keys are always looked up. A line is written whole, so a document now counts as edited if it has a value that comes from no line which it has whole, or which this run writes.

**What it cannot tell.** A line of which nothing is left looks like one that an interrupted run never wrote, as a deleted key does, and is imported again. A document from an older file, to whose line the new file only adds fields, looks like one that lost them, and is now skipped.
Without the flag, a first load still looks nothing up, so its count of conflicts leaves out values that crews write meanwhile. Those are kept, and `depot conflicts` lists them.

**Tests.** `TestSkipExistingLooksUpKeysThoughTheMemberWasEmpty`, `TestSkipExistingBringsNoRemovedFieldBack`.

**Cost.** With the flag, a first load reads as a second run does: two calls for a thousand keys in order, or else one for each.
