# Lead16: After a set-aside, a write had removed a value that it never saw

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Two crews each replaced only their own value. When one crew's write was set aside, its earlier value was gone too (B4).

**Cause.** A write replaces the hearsay that the outbox has replaced, and hearsay has all of a stream's earlier names.

**Fix.** It spares the hearsay of each version that its context has not seen. That may spare too much, and a value whose successor is set aside then shows as a sibling.

**Test.** `TestAWriteLeavesAnUnseenValueWhoseSuccessorIsSetAside`.

**Tablets.** They had the same fault, and now have the same rule: `TestATabletAgreesWithGo`.

**Since then** the fix of [Lead16b](bug-lead16b-spared-hearsay-shows.md) has replaced the sparing.
