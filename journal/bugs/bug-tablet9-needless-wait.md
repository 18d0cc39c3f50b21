# Tablet9: A save waited for a lost write that it did not replace

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** After a member lost its disk, an `update()` of one field waited for another tablet's write of another field.

**Cause.** A write named every version that its context had seen, and its home waits for each.

**Fix.** As at an edge, it leaves out those that are whole after it, and a patch of nothing but increments names none.

**Test.** `TestATabletAgreesWithGo`, whose expected pushes had the tablet's old rule and now have the edge's.

**Cost.** None.
