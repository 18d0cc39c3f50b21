# Known1: One push erased another edge's later writes

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A push named the next million labels of another edge's stream as its ancestors. That edge's later writes of the key were acknowledged and then nowhere, even after the first edge's token was revoked (D64).

**Cause.** A label beyond its stream's receipt was taken for a lost write, and banned, on the edge's word alone.

**Fix.** A receipt now has the disk that its stream began under. Before a member bans such a label, it asks the stream's home. If that still has the same disk, nothing was lost, and the push waits for the label, even if it is unblocked.
A member that has no receipt of the stream, as across a cut, can ask nobody. So a home does not make a write whose label is banned already: it waits, and can be set aside. And an edge that sees a ban of its unused labels draws a new stream.

One case is left. If a stream's home has lost its disk or been removed, nothing tells a forged ban of its unsent writes from a true one. The same holds if the ban was made across a cut and another member then stands in.

**Test.** `TestNoPushRemovesWritesThatAnotherEdgeHasYetToSend`, `TestAnEdgeUsesNoLabelThatItSeesBanned` and `TestAWriteWhoseLabelWasClaimedAcrossACutNeedsNoOperator`.

**Cost.** About 25 bytes in each receipt. A write that replaces a remaking which was lost with a stand-in's disk cannot be unblocked, but only set aside.

**What failed.** To ban only remakings passes the reproduction, but a backup brings back first makings: `TestAnUnblockedWriteReplacesAFirstMakingThatABackupBringsBack`. Signed labels would strand existing outboxes. The check at the home alone would hold up every offline victim until an operator came.

**Tablets.** They had the same fault, and now have the same rule: `TestATabletAgreesWithGo`.

**Since then** the fix of [Known1b](bug-known1b-forged-bans-without-a-home.md) has replaced all of this but the new stream.
