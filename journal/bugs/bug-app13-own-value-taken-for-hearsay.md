# App13: An edge's removal of its own value was undone by a lost disk

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and connectors.

**How it showed.** A member replaced an edge's value. From an earlier read, the edge's crew added a note, and then removed that value. The member lost its disk, and the value was back (D64).

**Cause.** An answer's context kept the edge's own versions that had gone only as hearsay, which no write replaces, as if the edge itself had removed them.

**Fix.** One becomes hearsay only if the view has it whole, or it is pending. Any other is a known ancestor.

**Test.** `TestAnEdgesRemovalOfItsOwnValueHoldsThoughALostEditHadReplacedThatFirst`.

**Cost.** A long chain of patches with no read may carry up to 64 ancestors.

**Tablets.** They had the same fault, and now have the same rule: `TestATabletAgreesWithGo`.
