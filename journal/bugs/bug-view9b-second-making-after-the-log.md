# View9b: The feed lists an edge's write again once its first making has left the log

2027-01-09. Open. Found by the model that fixed [View9](bug-view9-feed-lists-both-makings.md), as a case that its fix leaves.

**How it showed.** In a test. An edge's write was made on both sides of a cut. A reader had the first making, and the log dropped that before the cut healed. The reader then got the write again (D18).

**Cause.** The feed knows a repeat only by an earlier making in its own log.

**To avoid it.** Have a reader of the feed skip any edit whose `dot` it has had already.

**Test.** `TestAReaderOfTheFeedGetsAWriteOnceThoughItsFirstMakingHasLeftTheLog` is expected to fail.
