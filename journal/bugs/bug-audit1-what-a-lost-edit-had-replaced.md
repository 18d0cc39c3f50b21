# Audit1: An edge's write left what a member's lost edit had replaced

2027-01-09. Fixed. Found by an independent tester, a model. Another found the same after a restore of every member (Van2).

**How it showed.** A cut-off parent replaced a value. Its edge replaced or deleted the new one, and the parent lost its disk. The first value was then back everywhere, for good (B5).

**Cause.** A member's version lists no [ancestors](../ancestors.md), so the edge's write named only the lost one.

**Fix.** A parent gives such a version the dots that have gone from its record. The edge or tablet adds the names and the ancestors of the versions that it sees it replace. Members store nothing new.

**Test.** `TestAnEdgesWriteReplacesWhatAMembersLostEditsHadReplaced`. The oracle of `sim/edges` now follows an edge's ancestors through members' writes.

**Cost.** An edge reads its record for each member's edit that replaces something, and keeps about 12 bytes for each ancestor.

**Not chosen.** To match ancestors by dot as well as by name. A limited read leaves siblings out by name, so its write would then remove one unseen.

**What is left.** [Audit1b](bug-audit1b-ancestors-after-a-comparison.md) is open.
