# Kiosk7: An edge listed as lost an increment that the members had

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 kept no orphans.

**How it showed.** A give-up took the receipts, and none of the edge's keys. The edge said `orphans_kept`, and exported an increment that still counted. Entering it again would count it twice (D52, D26).

**Cause.** The edge kept each write of a given-up stream whose record was staged. After a give-up, even unchanged records are.

**Fix.** A write is no orphan if its record is unchanged, still has its version, or has a running sum that includes it.

**Rejected.** Going only by the ranges that were given up, as a tablet does. A restore may have undone a delete outside them, and a parent on 2.0 lists none.

**Test.** `TestAnEdgeListsNoIncrementAsLostThatAGiveUpHasLeft`.

**Cost.** None. A write that was replaced, in a record that has since changed, is still listed, as the guide says.
