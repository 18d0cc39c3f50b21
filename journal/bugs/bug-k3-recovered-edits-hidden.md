# K3: After a bad bit in its log, a depot answered without writes that it could read

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** A cut-off depot lost power, and one bit of its log flipped. With any other depot away, it answered "fit to run" though it had acknowledged "cracked axle", for up to a week.

**Cause.** Copies of the edits after the damage waited until every member had reported. After ten rounds the depot answered all the same.

**Fix.** Edits that fit are put back at once. Copies are made when no neighbour has had an original to bring for ten rounds, so they leave while the depot still waits (R16). It answers only after a pass that left nothing which a copy could bring back.

**Tests.** `TestRecoveredEditsLeaveAndAreNeverHiddenWhileAnotherDepotIsAway` and `TestAMemberThatIsToldToAnswerShowsAllThatItsDamagedLogStillHas`.
A test that demanded the old wait was replaced by `TestEditRecoveryDoesNotWaitForAMemberThatHoldsTheOriginalAndKeepsItsDelete`, with the same scene and the same final values.

A damaged log waits for every member, as an old disk does, unless the indexes of its damaged files say what they held and all that has come back. The newest file has no index, and `log/synced` names only own edits:
naming every origin there would cost kilobytes at each sync. `TestADamagedLogWaitsForAnAbsentMemberOnlyIfThatMayHoldWhatItLost` shows both.

**Cost.** Some copies are made that were not needed. A value whose original was deleted at a member that is away is shown until that delete comes, as any value is.
