# Signal13: A batch that was not sent again still had its increment counted

2027-01-09. Fixed. Found by an independent tester, a model, at a tablet. Edges had it too.

**How it showed.** A tablet incremented a counter before a backup, in a batch under two prefixes, and again afterwards. It dropped one prefix, and every member was restored. It listed the batch as set aside, yet the count had its increment (D8, D26).

**Cause.** A later increment continues its stream's running sum, and so carried in that of the emptied batch.

**Fix.** A tablet's spare that continues the sum of an emptied one is emptied too. Edges, and saves that are still unsent, are left: [Shunt5](bug-shunt5-a-later-increment-carries-a-dropped-one.md).

**Not chosen.** To send the rest of the batch would break D8. To take the increment out of the later sums would give a label two amounts.

**Test.** `TestATabletCountsNoIncrementOfASaveThatItHasSetAside`.

**Cost.** After such a restore, the later increments must be entered by hand too.
