# Lead15: After a give-up, a made write passed for unmade

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** With the receipts given up, a replaced status and a deleted record came back, and no operator was asked (D65).

**Cause.** `weighDoubt` took any drop in a write's draft as proof that it was unmade. But any write drops a version that has no live part.

**Fix.** The home looks for the proof itself: a live part that the write removes. A remaking or a salvage's copy does not count, since it may have come later.

**Test.** `TestOnlyALivePartShowsThatAWriteWasNeverMade`.

**What failed.** A story could not show it, since the simulated member collapses the dead version first. To do without all proof would have every offline edge wait for an operator after a give-up.
