# View9b: The feed listed an edge's write again once its first making had left the log

2027-01-09. Fixed. Found by the model that fixed [View9](bug-view9-feed-lists-both-makings.md), as a case that its fix left.

**How it showed.** In a test. An edge's write was made on both sides of a cut. A reader had the first making, and the log dropped that before the cut healed. The reader then got the write again (D18).

**Cause.** The feed knew a repeat only by an earlier making in its own log.

**Fix.** It also goes by the stream's receipts from before its log. Each is still in the store, or was replaced by one in the log. A receipt that replaces several now lists their numbers.
A receipt also notes the last operation that was skipped or set aside. It proves no making up to there, so the feed then goes by its log alone, and never leaves out the only making.

**Test.** `TestAReaderOfTheFeedGetsAWriteOnceThoughItsFirstMakingHasLeftTheLog`, at the home and at its stand-in.

**Cost.** A page that meets a write with two makings waits for a sync, and reads the log to its end once.

**Not chosen.** The notes of remakings, since an increment or a delete leaves none.
