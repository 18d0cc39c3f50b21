# View13: The feed answered session_lost, with no resume

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** After damage to both copies of a member's record of its starts, a reader got 409 for ever.

**Cause.** The feed passed on the error by which the engine says that it cannot place a position.

**Fix.** Such a position gets `position_gone`, with a `resume`.

**Test.** `TestAReaderOfTheFeedCanResumeAtAMemberThatHasForgottenItsEarlierStarts`.

**Cost.** None.
