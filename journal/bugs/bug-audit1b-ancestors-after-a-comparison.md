# Audit1b: After a comparison, an edge's write may leave what a member's lost edit had replaced

2027-01-09. Open. Found by the model that fixed [Audit1](bug-audit1-what-a-lost-edit-had-replaced.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off parent replaced a value in each of three starts. An edge that had never held the first value compared its records, and replaced the last. The parent lost its disk, and the first value was back (B5).

**Cause.** A comparison learns which members' versions have gone only from the record's header, which may keep only two origins. It has none once the edits are stable, which matters only if every member is then restored. A delete lists no ancestors either, so an edge's write that it removed is not named.

**Fix.** Partly. A member's version now lists the edges' writes that it replaces: [Halt2](bug-halt2-an-edges-write-after-a-comparison.md).

**Not chosen.** That list does not stretch to members' versions. Every edit of a key that many members write would carry up to 770 bytes, and a list on a delete would break the bound on tombstones (D57).

**To avoid it.** After a member has lost its disk, check the keys that its edges wrote or deleted while it was cut off.

**Test.** `TestAnEdgeThatHasOnlyComparedReplacesWhatThreeOriginsLostEditsHadReplaced` is expected to fail.

**Not yet tried.** A comparison could send a member's signed context with each unsettled record, for the edge's write to carry to its home. Homes on 2.0 would refuse such a push.
