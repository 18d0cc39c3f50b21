# Stump1: What a delete left of a patched document was listed nowhere

2027-01-10. Fixed. Found by a model that tried release 3.0 as a railway's engineer would.

**How it showed.** York deleted an order while Leeds added `"hours": 2`. Every member then had `{"hours": 2}`, with no conflict.

**Cause.** That is the right merge, but nothing pointed a person to it.

**Fix.** A document that lacks a top-level field which its schema requires is `missing` it, and is listed with the conflicts. The index's checkpoint has a digest of the required fields, and a change of that owes a sweep.
Tombstones could not serve: once they are trimmed, a stump's record equals a new document's. A mark written at creation would miss every document that is stored already.

**Test.** The scene `Stump1`, and `TestTheIndexFollowsWhatSchemasRequire`.

**Cost.** Without a schema no stump is found. The sweep now merges every document that has required fields, where it passed over those with one patch. An edge lists stumps, but its count of conflicts leaves them out.
