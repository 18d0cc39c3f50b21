# Audit1b: After a comparison, an edge's write may leave what a member's lost edit had replaced

2027-01-09. Open. Found by the model that fixed [Audit1](bug-audit1-what-a-lost-edit-had-replaced.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off parent replaced a van's value. An edge that had never held that value compared its records, and replaced the new one. The parent lost its disk, and the van's value was back (B5).

**Cause.** A comparison learns what has gone only from the record's header. That has dots and no labels, and may keep only two origins. It has none once the edits are stable, which matters only if every member is then restored.

**To avoid it.** After a member has lost its disk, check the keys that its edges wrote or deleted while it was cut off.

**Test.** `TestAnEdgeThatHasOnlyComparedReplacesWhatAMembersLostEditsHadReplaced` and `TestAnEdgeThatHasOnlyComparedReplacesWhatThreeOriginsLostEditsHadReplaced` are expected to fail.

**What failed.** A member's own version listed the labels of the edges' writes that it replaced. That cured the first test, and was undone, since a parent on 2.0 misreads such a byline: [Shunt1](bug-shunt1-a-members-list-jams-a-tablet.md).

**Not yet tried.** A comparison could send a member's signed context with each unsettled record, for the edge's write to carry to its home.
