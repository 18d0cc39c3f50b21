# Tablet1: flush() succeeded for saves that were gone

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** An open tablet was evicted with an unsent save. A later `flush()` returned normally. Another tester, also a model, read that it did the same for saves that had been set aside, and that was so.

**Cause.** `flush()` compared the store with the one that it found when it was called, and looked only for pending saves.

**Fix.** A `Tablet` remembers the store that it opened, and how many saves that had set aside. The next `flush()` after either changes throws `evicted` or `set_aside`, as does each that is waiting.

**Test.** `flush` in `TestATabletTellsTheTruth`. `TestATabletSetsAsideItsWriteInDoubtAndSendsTheNext`.

**Cost.** A page that calls `setAside()` and then `flush()` must catch `set_aside`.

**Other ways.** Throwing for ever would leave a page no way to confirm its later saves.
