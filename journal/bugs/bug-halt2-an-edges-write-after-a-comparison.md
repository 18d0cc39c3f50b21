# Halt2: After a comparison, an edge's write left another edge's that a lost edit had replaced

2027-01-09. Fixed. It was the case that [Audit1b](bug-audit1b-ancestors-after-a-comparison.md) first showed.

**How it showed.** In a test. A cut-off parent replaced a van's value. An edge that had never held that value compared its records, and replaced or deleted the new one. The parent lost its disk, and the van's value was back (B5).

**Cause.** A comparison learns what has gone from the record's header, which has dots. An edge's write names another edge's by its label.

**Fix.** A member's own version lists the labels of the edges' writes that it takes from. While those are not stable, it also lists the labels that they list.

**Not chosen.** To match ancestors by dot as well. A limited read at an edge of 2.0 leaves siblings out by name, so its write would remove one unseen. It would also miss a write that is made again under a new dot.

**Test.** `TestAnEdgeThatHasOnlyComparedReplacesWhatAMembersLostEditsHadReplaced`, `TestAMembersVersionListsAnEdgesWriteOnlyUntilItsRemovalIsStable`.

**Cost.** About 16 bytes on a member's version that replaces an edge's, and 12 for each further stream while the key is never stable. Other versions are as they were. Members on 2.0 keep the list and ignore it.
