# Break each rule on purpose, and see which test notices

2027-01-04. In force, but [fewer mutations](test-tiers.md) have replaced these.

In this entry, the *turn* is the replica's write lock; a *receipt* is an idempotency record; a *stage* is an incoming state delta, and to *land* it is to install it; to *fold* is to merge a record's stored changes.

[The guide](../docs/testing.md#mutations) says how rules are broken. All 53 took 11 minutes on 6 cores, at `698eb23`. The rows for R17 were added later, in `0cd7391`.

In this run, on `698eb23`, all 53 were caught, 39 of them by a schedule. Which seed fails first differs from run to run. Dots are shortened.

| rule | how it is broken | caught by |
| --- | --- | --- |
| R1 fresh origin | every start takes the same origin | losses 60: d shows k16=v69, though it has 0000-23, which replaced that |
| R2 no skipping | an edit is delivered before its origin's earlier ones | losses 1: b shows k15=v45, though it has db39-22, which replaced that |
| R2 duplicates | an edit that the clock covers is delivered again | losses 54: b shows k27=v10, though it has 20a2-2, which replaced that |
| R2 duplicates in a transfer | a state delta adds versions that the clock has come to cover | `TestEveryDepotShowsWhatTheSlowModelDoes` |
| R3 dependencies | an edit does not wait for what it replaces | schedule 101: read at c: key k00: it shows b09e-69, though it has delivered 9e66-107, which replaced that |
| R4 pending removals | a dot that was replaced before it arrived is shown | losses 60: c shows k25=v8, though it has 7c4e-8, which replaced that |
| R4 late removals | an edit that arrives already replaced removes nothing itself | schedule 260: scan at b: key k00: it shows 60cc-70, though it has delivered 60cc-72, which replaced that |
| R4 on disk | pending removals are kept only in memory | losses 60: c shows k25=v8, though it has 04eb-8, which replaced that |
| Ancestors | a write over an unseen version leaves that version's ancestors | schedule 260: read at b: key k00: it shows 35eb-23, though it has delivered 227f-2, which replaced that |
| R5 acknowledging | a write is answered before the log is synced | losses 39: k36=v133, which b acknowledged as a5ab-11, is lost |
| R5 showing | a read does not wait for the sync of what it shows | schedule 219: b has lost [92aa-2], which it had acknowledged or shown |
| R5 reporting | a clock is reported before it is on the disk | losses 9: k1=v209, which c acknowledged as c230-30, is lost |
| R5 sending | own edits are pushed before they are on the disk | schedule 100: b has 4989-36, which left a before it was on the disk |
| R5 failed sync | a sync that fails is tried again | `TestAFailedSyncIsNeverTriedAgain` |
| R6 listing keys | the asker does not list its keys with pending removals | schedule 241: scan at c: key k01: it shows f681-17, though it has delivered 6373-25, which replaced that |
| R6 sending pending removals | the sender leaves out its pending removals | losses 45: with equal clocks, b shows |
| R6 other pending keys | a key with a pending removal is sent only if it has news | schedule 129: read at c: key k25: it shows 4236-18, though it has delivered 360f-25, which replaced that |
| R7 removing | the asker keeps dots that the sender has dropped | losses 60: b shows k17=v28, though it has 7330-10, which replaced that |
| R7 dots beyond | the asker drops dots that the sender never had | losses 37: with equal clocks, b shows |
| R7 full resync | a key that the sender lacks is left as it is | losses 45: with equal clocks, b shows |
| R8 no second path | edits are pushed and delivered while a transfer is staged | `TestDuringATransferWritesGoOnAndDeliveryWaits` |
| R9 joining the watermark | a transfer lands without the sender's watermark | `TestAnAskerBehindTheWatermarkGetsEveryKey` |
| R9 own pending removals | those that the new clock covers are not carried out | losses 58: b shows k30=v90, though it has 41f5-23, which replaced that |
| R9 after a crash | a start does not finish the removals of a landing | losses 58: with equal clocks, b shows |
| R9 one step | the records land first, and the clock after them | losses 37: with equal clocks, b shows |
| R9 tombstone queue | landed tombstones are not queued for trimming | schedule 253: b has finished trimming, and still has a tombstone for k01: [{78e1-39 false []} {78e1-53 true []} {2a73-70 fal |
| R10 every member | the watermark does not wait for a member that is silent | schedule 246: a watermark has reached [18b3-8 c436-5 c86b-5], which e lacks |
| R10 counting reports | a report counts before its author's edits are delivered | `TestAReportCountsOnlyOnceItsAuthorsOwnEditsAreHere` |
| R10 watermark on disk | tombstones are trimmed by a watermark that is only in memory | schedule 250: read at a: key k00: 91bb-55 is not stable, and has forgotten that it replaced 91bb-37 |
| R10 trimming | a tombstone is trimmed by the clock, not the watermark | losses 60: b shows k31=v58, though it has 93a8-17, which replaced that |
| R10 tidying | a record is tidied by the clock, not the watermark | schedule 300: read at a: key k05: 225b-44 is not stable, and has forgotten that it replaced 9e02-39 |
| R10 folding | ancestors are dropped by the clock, not the watermark | schedule 46: read at c: key k00: 8f8d-10 is not stable, and has forgotten that it replaced 8f8d-9 |
| R11 full transfer | an asker behind the snapshot's watermark gets only a delta | `TestAnAskerBehindTheWatermarkGetsEveryKey` |
| R11 refusal | nobody who is behind a watermark is refused | losses 41: b shows k29=v45, though it has 858d-47, which replaced that |
| R12 once | an edit is applied each time that it comes under another dot | `TestEveryDepotShowsWhatTheSlowModelDoes` |
| R12 removing | an edit that came as a copy cannot be replaced | losses 45: a shows k23=v54, though it has b441-32, which replaced that |
| R12 on disk | which origins are copies is kept only in memory | losses 53: with equal clocks, b shows |
| R12 in a transfer | the asker is not told which of the sender's origins are copies | losses 29: with equal clocks, c shows |
| R12 the asker's copies | a state delta adds a version that the asker had as a copy | `TestAStateDeltaDoesNotBringBackAnOriginalWhoseCopyWasReplaced` |
| R12 own dots | a resumed member uses a dot that a copy carries | `TestAResumedMemberReusesNoDotThatACopyCarries` |
| R12 trimming | a copied tombstone waits for its original to be stable | `TestACopiedTombstoneGoesOnceTheCopyIsStable` |
| R15 digests | two branches have the same digest | `TestAContextFromOneBranchRemovesNothingOfTheOther` |
| R15 first contact | a peer's digests are not looked at | `TestAPowerCutAtAnyStepOfARenameLosesNeitherBranch` |
| R15 records | a peer with no log says nothing of a step | `TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended` |
| R15 open links | digests are compared only at a link's start | `TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound` |
| R15 links | a batch may follow another branch's | `TestAReplicaNeverJoinsTheStartOfOneBranchToTheRestOfAnother` |
| R15 the old log | entries under the old name outlive a rename | `TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw` |
| R15 old contexts | a context from before a rename is taken as it is | `TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw` |
| R15 marks | a context removes another edit that has its dot | `TestAContextFromOneBranchRemovesNothingOfTheOther` |
| R15 contexts as proof | a reverted machine uses a dot that a context has named | `TestAContextFromOneBranchRemovesNothingOfTheOther` |
| R15 shared sums | what both branches had added counts twice | `TestACounterThatBothBranchesAddToCountsEachIncrementOnce` |
| R15 retired origins | a fork of one is not looked for | `TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended` |
| R16 majority | a stale disk answers once it is level with one peer | `TestWhatEndsAWait` |
| R16 fresh reports | a report from before the wait vouches for a stale disk | `TestOnlyAReportMadeDuringTheWaitVouches` |
| R16 waiting members | one stale disk vouches for another | `TestAWaitingMemberVouchesForNobodyAndMovesNoWatermark` |
| R16 floor | any full resync ends a refused member's wait | `TestAResyncFromAStalePeerEndsOnlyTheRefusal` |
| R16 refusal on disk | a restart forgets that the member was refused | `TestAChangeThatCouldNotBeSavedIsSavedNextTime` |
| R16 greeting | a start answers before it has asked its peers | schedule 170: c is syncing, though it has its disk and has not expired |
| R16 sole founder | a stale disk that names no other member trims at once | `TestASoleFounderThatForgotTheOthersDoesNotSendThemIntoAResync` |
| R17 coverage | an origin that has left the clock counts as never seen | `TestAMemberThatIsFilledFromAnAgedOneIsAsYoung` |
| R17 the sender's table | a resync keeps what a retired origin's tombstone deleted | `TestAnExpiredMemberReopensARetiredOriginAndResurrectsNothing` |
| R17 the asker's table | a state delta is asked for without the retired origins | `TestAStateDeltaStillSkipsOldRecordsAfterOriginsRetire` |
| R17 landing | a state delta brings no retired origins | `TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended` |
| R17 summaries | a peer that still lists a retired origin seems to be ahead | `TestAnExpiredMemberReopensARetiredOriginAndResurrectsNothing` |
| R17 digest | the digest leaves out retired origins | `TestAClusterThatIsRestartedOverAndOverKeepsItsClocksShort` |
| R17 waiting | an origin leaves the clock before every member has its retirement | `TestAMemberThatMissedARetirementCatchesUpByAReplay` |
| R17 replays | a sender takes it that a peer lacks what it leaves out | `TestAReplayLeavesOutAnOriginThatOnlyTheAskerHasSwept` |
| Call back | a member that cannot be called is never asked to call | schedule 96: no convergence in 20 rounds and 0s for transfers: |
| Progress | pings keep a state delta alive | `TestWhenASenderIsLeft` |
| Slow sender | a state delta stays with a slow sender | `TestWhenASenderIsLeft` |
| Retention | each member expires others by its own setting | `TestOneMembersShortRetentionExpiresNobody` |
| Lease | a sender reports past the snapshot that it is lending | `TestAMemberIsNotTrimmedPastWhileItResyncs` |
| Sessions | a disk is taken to hold every earlier run | schedule 141: b answered a pinned client who had seen [2a42-37], which it lacks |
| Retries | a receipt is not looked for | schedule 244: a retry at a made 212f-16, beside 212f-14 |
| Trap, ingest outlives writes | nothing is flushed before an ingest | losses 60: b shows k17=v28, though it has 2ae2-10, which replaced that |
| Trap, store ahead of log | the store flushes before the log is synced, and a start does not notice | schedule 194: no convergence in 20 rounds and 2.803588867s for transfers: |
| Trap, eviction | log entries are dropped before the store holds them durably | schedule 238: c has lost [8d50-7 0c83-10 4bfa-8 8dbb-11], which it had acknowledged or shown |
| Trap, empty record | a record that is left empty is dropped, and uncovers an older value | losses 27: d shows k28=v6, though it has 7dc5-7, which replaced that |
| Trap, manifest first | a manifest can outlive the names of its tables | `TestTablesWithBooksOutliveCrashes` |
| Trap, long chains | a hot key's chain of operands is never cut | `TestALongChainIsReportedOnceAndNotAtEveryRead` |
| R6 old tables | a state delta skips tables that the asker may lack | losses 15: with equal clocks, d shows |
| R6 old blocks | a compaction makes new records look old | `TestNoEntrySeemsOlderThanItIs` |
| R6 listed keys | a state delta skips a listed key that is in an old table | losses 15: with equal clocks, d shows |

## Reading the table

- **Some rules are kept twice,** and their patch breaks both guards. R8 is kept by the replica and again by pausing pushes. A landing flushes
  before it takes the turn, and its ingest flushes again. The store is never ahead of the log, and a start checks that too.
- **The weakest catch is R8.** Its damage needs an edit to be pushed, staged and overwritten within one transfer. The schedules missed it in
  this run, and caught it on `3b29a62`; `TestDuringATransferWritesGoOnAndDeliveryWaits` does not depend on luck.
- **Four of R12's seven were caught only by a named test.** That for the asker's copies was written when the slow model missed it at `e4b3032`.
- **R15's and R17's** were added later, and tried only against the named tests.
- **Not here:** the traps that cost only speed, or that lie outside the replica (`ServeMux`'s redirects).
