# Shed7: An increment dropped a context's witnesses

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A context that had seen a trimmed delete was used at an expired member for an `$inc`, and that answer's for a field. The deleted value then showed beside the new one (B5).

**Cause.** An increment checks no [witness](bug-known3-trimmed-delete.md), and its answer took the answering member's in place of the request's.

**Fix.** It keeps the request's. There is no cost.

**Test.** `TestAnIncrementAtAnExpiredDepotDoesNotMakeItTakeAContext`.
