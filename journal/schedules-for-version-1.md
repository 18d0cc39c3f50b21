# Run a quarter of a million schedules, and every mutation, on the final code

2027-01-05. In force, as a record of that release.

**The problem.** The suite plays about 1,500 schedules, on the same seeds each time. Faults that meet once in ten thousand need many more.

## The schedules

All 13 families were played at `a1aba96` on 100 machines, from seed 1,000,000. On the 97 that finished, **248,136 passed.** The other three were stopped part way, and their passes are not counted.
28 are known to have failed, on all the machines together. The script that counted them cut a family's log short at a binary byte seven times, so a few more failures may be hidden, and those logs' later passes are not counted either.

| failures | what happened | outcome |
| --- | --- | --- |
| 19 | A member stopped with `disk_failed`. Three attempts at one table had each met a write that went astray. | **Fixed.** A flush or compaction now tries 16 times. Seventeen of the seeds were played five times each: each failed before, and none after. Another passed ten plays after it, and the last one's seed was cut from its log. |
| 1 | After a machine was reverted, two replicas differed with equal clocks. | It failed 18 plays of 20. [Since fixed](check-dependencies-by-link.md). |
| 1 | A value could not be decoded, with a rotting disk. | It failed 1 play of 10. [Since fixed](accepted-losses.md#the-other-seeds). |
| 3 | A loss could not be accepted, since a member did not answer. | They failed most plays. [Since fixed](accepted-losses.md#the-other-seeds). |
| 3 | Trimming did not catch up in 40 rounds. In the one that we read, it waited for a member that had been admitted and never started. | [Since traced](accepted-losses.md#the-other-seeds): that one was the test's fault, and the other two are fixed. |
| 1 | A write was answered with the dot after the one that the oracle had predicted. Its member had just met a removed one, and probably wrote that into the roster first. | It was the oracle's fault, and [that check was replaced](tests-changed-for-version-1.md). |

Three more runs followed, of all 15 families and on fresh seeds each time.

| code | first seed | passed | failed | what they were |
| --- | --- | --- | --- | --- |
| `f9489c7` | 3,000,000 | 219,388 | 8 | Six were a counter with three lives, and one a late sum after a set. In one, a member that had started on a full disk [showed edits under an old session](durable-stamps.md). All are fixed. |
| `90195d6` | 6,000,000 | 265,928 | 7 | Three were the oracle's. One was a member that did not say `no_good_copy`, which is fixed. **Two are a folded counter's conflict with `null`, and one a lost dictionary's values.** Our script cut two families' logs short, and we found their failures by playing those seeds again. |
| `64e8a87`, whose product is the last | 7,000,000 | 76,324 | 1 | **Three damaged members did not converge in 20 rounds.** It did not replay, and is not traced. Five machines were lost or too slow, and are not counted. |

Each run has found something that the last did not, so the next probably would too. The seeds that were left open have since been traced: see [the bugs](bugs/README.md).

## The mutations

All 178 were tried, at `4e97dfb` or `a1aba96`, whose products are the same. **165 were caught, 2 were not, and 11 are not shown to be:** those are credited to seed 56 of the rotting disks, which sometimes fails with nothing broken.
The tests were also run four times with nothing broken. Two passed, one failed on that seed, and one failed `TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes`, which did so again in several hundred more runs, with a pending removal too many. Seed 56 failed 3 plays of about 96 before the fix above, once with replicas that differed, and none of 96 after it, which is too few to say that it is cured. It was not: [it had two causes](accepted-losses.md).

Each of those 13 now names a test that must catch it. Nine were already caught by one. "R18 few" needed data that changes in every sample, since a training that gains nothing rests anyway. "R26 listed keys" needed a document, since a plain record with one value is passed over earlier.
"R23 ending a series" was caught only by a random model, and "R18 second copy" only by a panic. With its mutation each test failed all of 10 or 20 runs.

A later run of the whole suite found a data race, between the delivery of a parked batch and the look for what it awaits. Delivery now takes a copy.

**All 254 were tried again at `90195d6`, and 253 were caught.** The other has since been given a test, which fails 20 runs of 20 with it. Three runs with nothing broken passed. The table is of that trial.
"R14 reach" came later. Its test fails without the change that it undoes, but it has not been through the command.

| rule | how it is broken | caught by |
| --- | --- | --- |
| R1 fresh origin | every start takes the same origin | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: c shows k39=v24, though it has 0000-21, which replaced that |
| R2 no skipping | an edit is delivered before its origin's earlier ones | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: k3=v47 was replaced, and is shown |
| R2 duplicates | an edit that the clock covers is delivered again | `TestSchedulesOfEditRecoveryAndRemovals`, seed 37: c shows k39=v195 as 6dd4-7, which was acknowledged as c5d1-7 |
| R2 duplicates in a transfer | a state delta adds versions that the clock has come to cover | `TestRepairedRecordsAreWhatTheSlowModelShows` |
| R3 dependencies | an edit does not wait for what it replaces | `TestRandomSchedules`, seed 88: read at c: key k02: it shows d9c2-88, though it has delivered 7af7-67, which replaced that |
| R4 pending removals | a dot that was replaced before it arrived is shown | `TestSchedulesOfEditRecoveryAndRemovals`, seed 54: b shows k27=v10, though it has d4fb-2, which replaced that |
| R4 late removals | an edit that arrives already replaced removes nothing itself | `TestAVersionThatComesAlreadyReplacedStillRemovesWhatItReplaced` |
| R4 on disk | a pending removal is forgotten once its batch is committed | `TestAVersionMeetsMorePendingRemovalsThanLeaveTheStoreAtOnce` |
| R4 one group | a version does not meet the pending removals that are applied with it | `TestAVersionIsCutByAnEditThatIsAppliedWithIt` |
| R4 after a start | the filter leaves out the pending removals on the disk | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: a shows k30=v46, though it has b16d-43, which replaced that |
| R4 many | a version meets only as many pending removals as leave the store at once | `TestAVersionMeetsMorePendingRemovalsThanLeaveTheStoreAtOnce` |
| Ancestors | a write over an unseen version leaves that version's ancestors | `TestRandomSchedules`, seed 267: scan at a: key k04: it shows d9f3-54, though it has delivered fe7a-42, which replaced that |
| R5 acknowledging | a write is answered before the log is synced | `TestSchedulesOfEditRecoveryAndRemovals`, seed 31: k1=v76, which c acknowledged as 3bfb-39, is lost |
| R5 showing | a read does not wait for the sync of what it shows | `TestRandomSchedules`, seed 253: c has lost [cce9-31], which it had acknowledged or shown |
| R5 reporting | a clock is reported before it is on the disk | `TestSchedulesOfRottingLogs`, seed 53: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R5 sending | own edits are pushed before they are on the disk | `TestRandomSchedules`, seed 288: b is syncing, though it has its disk and has not expired |
| R5 failed sync | a sync that fails is tried again | `TestAFailedSyncIsNeverTriedAgain` |
| R6 listing keys | the asker does not list its keys with pending removals | `TestAVersionThatComesAlreadyReplacedStillRemovesWhatItReplaced` |
| R6 too many to list | the asker lists none, and does not take every key | `TestAnAskerWithTooManyKeysToListTakesEveryKey` |
| R6 lost dots | the asker lists keys whose removed versions the sender lacks too | `TestAStateDeltaLeavesOutThePendingRemovalsThatTheAskerHas` |
| R6 sending pending removals | the sender leaves out its pending removals | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: c shows k25=v8, though it has b83d-8, which replaced that |
| R6 many pending removals | only the last of them are sent | `TestARepairAndAStateDeltaBringEveryPendingRemovalOfAKeyThatHasMany` |
| R6 old pending removals | every state delta sends them all again | `TestAStateDeltaLeavesOutThePendingRemovalsThatTheAskerHas` |
| R7 removing | the asker keeps dots that the sender has dropped | `TestSchedulesOfEditRecoveryAndRemovals`, seed 31: b shows k35=v58, though it has 7fd7-68, which replaced that |
| R7 dots beyond | the asker drops dots that the sender never had | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: k20=v62, which a acknowledged as 6520-24, is lost |
| R7 full resync | a key that the sender lacks is left as it is | `TestSchedulesOfEditRecoveryAndRemovals`, seed 39: with equal clocks, only c shows |
| R8 no second path | edits are pushed and delivered while a transfer is staged | `TestDuringATransferWritesGoOnAndDeliveryWaits` |
| R9 joining the watermark | a transfer is installed without the sender's watermark | `TestSchedulesOfRottingLogs`, seed 15: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R9 own pending removals | those that the new clock covers are not carried out | `TestAVersionMeetsMorePendingRemovalsThanLeaveTheStoreAtOnce` |
| R9 after a crash | a start does not finish the removals of an install | `TestAVersionMeetsMorePendingRemovalsThanLeaveTheStoreAtOnce` |
| R9 one step | the records are installed first, and the clock after them | `TestSchedulesOfEditRecoveryAndRemovals`, seed 45: with equal clocks, only b shows |
| R9 tombstone queue | installed tombstones are not queued for trimming | `TestRandomSchedules`, seed 297: c has finished trimming, and still has a tombstone for k00: [{8c20-62 true 2999 []  false}] |
| R10 every member | the watermark does not wait for a member that is silent | `TestRandomSchedules`, seed 172: a watermark has reached [41ef-13 9575-22], which a lacks |
| R10 counting reports | a report counts before its author's edits are delivered | `TestAPinCountsOnlyOnceItsAuthorsEditsAreHere` |
| R10 watermark on disk | tombstones are trimmed by a watermark that is only in memory | `TestRandomSchedules`, seed 250: read at a: key k10: 08f4-29 is not stable, and has forgotten that it replaced 08f4-2 |
| R10 trimming | a tombstone is trimmed by the clock, not the watermark | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: b shows k31=v58, though it has cc71-17, which replaced that |
| R10 collapsing | a record is collapsed by the clock, not the watermark | `TestRandomSchedules`, seed 267: read at b: key k02: 12bf-29 is not stable, and has forgotten that it replaced 12bf-21 |
| R10 folding | ancestors are dropped by the clock, not the watermark | `TestRandomSchedules`, seed 88: read at a: key k01: 6f23-6 is not stable, and has forgotten that it replaced 6f23-5 |
| R11 full transfer | an asker behind the snapshot's watermark gets only a delta | `TestAnAskerBehindTheWatermarkGetsEveryKey` |
| R11 refusal | nobody who is behind a watermark is refused | `TestSchedulesOfEditRecoveryAndRemovals`, seed 53: with equal clocks, only b shows |
| R12 once | an edit is applied each time that it comes under another dot | `TestRepairedRecordsAreWhatTheSlowModelShows` |
| R12 removing | an edit that came as a copy cannot be replaced | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: a shows k16=v70, though it has 1d8e-15, which replaced that |
| R12 on disk | which origins are copies is kept only in memory | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: with equal clocks, only b shows |
| R12 in a transfer | the asker is not told which of the sender's origins are copies | `TestSchedulesOfEditRecoveryAndRemovals`, seed 45: with equal clocks, only b shows |
| R12 the asker's copies | a state delta adds a version that the asker had as a copy | `TestAStateDeltaDoesNotBringBackAnOriginalWhoseCopyWasReplaced` |
| R12 own dots | a resumed member uses a dot that a copy carries | `TestAResumedMemberReusesNoDotThatACopyCarries` |
| R12 trimming | a copied tombstone waits for its original to be stable | `TestACopiedTombstoneGoesOnceTheCopyIsStable` |
| R16 majority | a stale disk answers once it is level with one peer | `TestWhatEndsAWait` |
| R16 fresh reports | a report from before the wait vouches for a stale disk | `TestOnlyAReportMadeDuringTheWaitVouches` |
| R16 waiting members | one stale disk vouches for another | `TestTwoEmptyDisksAreRefilledFromOneSender` |
| R16 leavers | one drains before half of the others know, so a refill can forget that | `TestALeaverThatLosesItsDiskTakesNoWriteThatItsRemovalWouldStrand` |
| R16 floor | any full resync ends a refused member's wait | `TestAResyncFromAStalePeerEndsOnlyTheRefusal` |
| R16 refusal on disk | a restart forgets that the member was refused | `TestAChangeThatCouldNotBeSavedIsSavedNextTime` |
| R15 other branch first | a removal that meets another edit under its dot is forgotten | `TestARemovalThatMeantNeitherKnownBranchWaitsForAThird` |
| R16 stamps | a resumed member takes a session of its other life, once its log is as long | `TestNoSessionOfAnotherLifeIsHeldAndEveryOwnOneIs` |
| R16 stamps after a restart | a session of the other life is taken once its incarnation has ended | `TestNoSessionOfAnotherLifeIsHeldAndEveryOwnOneIs` |
| R16 stamps in a replay | a crash makes a member's own sessions look like another life's | `TestNoSessionOfAnotherLifeIsHeldAndEveryOwnOneIs` |
| R16 stamps of state deltas | two lives that have installed different ones look alike | `TestNoSessionOfAnotherLifeIsHeldAndEveryOwnOneIs` |
| R16 after a start on a full disk | a client's edit is shown under a session that an older disk holds | `TestAfterAStartOnAFullDiskNoEditIsShownUnderAnOldSession` |
| R16 after a start on a full disk | a peer's edit is shown under a session that an older disk holds | `TestAfterAStartOnAFullDiskNoEditIsShownUnderAnOldSession` |
| R16 greeting | a start answers before it has asked its peers | `TestRandomSchedules`, seed 269: a is syncing, though it has its disk and has not expired |
| R16 sole founder | a stale disk that names no other member trims at once | `TestASoleFounderThatForgotTheOthersDoesNotSendThemIntoAResync` |
| R15 digests | two branches have the same digest | `TestSchedulesOfRevertedMachines`, seed 37: with equal clocks, only b shows |
| R15 first contact | a peer's digests are not looked at | `TestSchedulesOfRevertedMachines`, seed 11: no convergence in 20 rounds and 13.790024ms for transfers: |
| R15 records | a peer with no log says nothing of a step | `TestAForkIsFoundByTheRecordsAfterTheMachineHasRestarted` |
| R15 open links | digests are compared only at a link's start | `TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound` |
| R15 links | a batch may follow another branch's | `TestAReplicaNeverJoinsTheStartOfOneBranchToTheRestOfAnother` |
| R15 the old log | entries under the old name outlive a rename | `TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw` |
| R15 old contexts | a context from before a rename is taken as it is | `TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw` |
| R15 marks | a context removes another edit that has its dot | `TestSchedulesOfRevertedMachines`, seed 68: k00 has lost "4592b892d029", made as 375a-26, which no writer had seen, after the forks [] |
| R15 contexts as proof | a reverted machine uses a dot that a context has named | `TestAContextFromOneBranchRemovesNothingOfTheOther` |
| R15 shared sums | what both branches had added counts twice | `TestSchedulesOfRevertedMachines`, seed 37: the counter is 554, and its increments come to between 546 and 546, after the forks [{49e8bdee604 16 753544773 |
| R15 replaced sums | an amount that the renamed branch had replaced is restored | `TestACounterThatBothBranchesAddToCountsEachIncrementOnce` |
| R15 trails in a state delta | the asker has no digests for what it is sent | `TestARemovalThatMeantNeitherKnownBranchWaitsForAThird` |
| R15 install | a state delta of another branch is installed | `TestNoReplicaTakesABranchUnderBothItsNames` |
| R15 astray | an edit that was made over one branch is applied to the other | `TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval` |
| R15 astray on another key | only a version that the record holds is compared | `TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval` |
| R15 old marks | an edit that has left the memory is not looked up in the trails | `TestAnEditThatWasMadeOverOneBranchIsNotAppliedToTheOther` |
| R15 old name in a batch | a branch that is known to be renamed is delivered again | `TestNoReplicaTakesABranchUnderBothItsNames` |
| R15 old name at the asker | a holder of a branch installs it under its new name too | `TestNoReplicaTakesABranchUnderBothItsNames` |
| R15 old name at the sender | a state delta brings a renamed branch under its old name | `TestNoReplicaTakesABranchUnderBothItsNames` |
| R15 third branch | a removal that meant neither known branch is forgotten | `TestARemovalThatMeantNeitherKnownBranchWaitsForAThird` |
| R28 three branches | only one renamed branch of a folded sum is known to be late | `TestAFoldedCounterStaysCertainThoughThreeLivesGoOnWithItsSum` |
| R15 foreign contexts | a write names another branch's version as delivered | `TestAWriteWithTheContextOfAnotherBranchSpreadsAsAnyOther` |
| R15 no digest | a trail that knows no time is taken to show another branch | `TestATrailWithNoDigestsKeepsNoRemovalPending` |
| R15 carried contexts | a removal of what its origin lacked goes by the dot alone | `TestAContextFromALostLifeRemovesNothingThatTheNextWrites` |
| R15 pending marks | a pending removal takes whatever comes under its dot | `TestSchedulesOfRevertedMachines`, seed 68: k00 has lost "4592b892d029", made as c5a3-26, which no writer had seen, after the forks [] |
| R15 two pending removals | the second of a dot takes the place of the first | `TestEachOfTwoPendingRemovalsOfOneDotTakesTheEditThatItMeant` |
| R15 retired origins | a fork of one is not looked for | `TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended` |
| R17 coverage | an origin that has left the clock counts as never seen | `TestSchedulesOfRottingLogs`, seed 16: a shows k38=v40, though it has cff9-32, which replaced that |
| R17 the asker's table | a state delta is asked for without the retired origins | `TestSchedulesOfAgingClusters`, seed 38: scan at a: key k10: it shows 8ebb-2, though it has delivered 45de-2, which replaced that |
| R17 the sender's table | a resync keeps what a retired origin's tombstone deleted | `TestSchedulesOfRottingLogs`, seed 37: with equal clocks, only b shows |
| R17 install | a state delta brings no retired origins | `TestSchedulesOfRottingLogs`, seed 37: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R17 summaries | a peer that still lists a retired origin seems to be ahead | `TestSchedulesOfUnevenMembers`, seed 15: a is syncing, though it has its disk and has not expired |
| R17 replays | a sender takes it that a peer lacks what it leaves out | `TestAReplayLeavesOutAnOriginThatOnlyTheAskerHasSwept` |
| R17 waiting | an origin leaves the clock before every member has its retirement | `TestAMemberThatMissedARetirementCatchesUpByAReplay` |
| R17 digest | the digest leaves out retired origins | `TestAClusterThatIsRestartedOverAndOverKeepsItsClocksShort` |
| Call back | a member that cannot be called is never asked to call | `TestSchedulesOfUnevenMembers`, seed 96: no convergence in 20 rounds and 0s for transfers: |
| Progress | pings keep a state delta alive | `TestWhenASenderIsLeft` |
| Slow sender | a state delta stays with a slow sender | `TestWhenASenderIsLeft` |
| Retention | each member expires others by its own setting | `TestSchedulesOfUnevenMembers`, seed 16: a watermark has reached [a8c6-38 9a4b-66 8007-88], which b lacks |
| Lease | a sender reports past the snapshot that it is sending | `TestAMemberIsNotTrimmedPastWhileItResyncs` |
| Sessions | a disk is taken to hold every earlier run | `TestRandomSchedules`, seed 151: b answered a pinned client who had seen [2184-33], which it lacks |
| Retries | an idempotency record is not looked for | `TestRandomSchedules`, seed 242: a retry at c made 3451-7, beside 3451-4 |
| Trap, ingest outlives writes | nothing is flushed before an ingest | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: b shows k17=v28, though it has 5a8c-10, which replaced that |
| Trap, store ahead of log | the store flushes before the log is synced, and a start does not notice | `TestSchedulesOfDocuments`, seed 111: b has lost [5dc1-33 57d6-10 82c7-28 1e5e-5 c36f-23], which it had acknowledged or shown |
| Trap, eviction | log entries are dropped before the store holds them durably | `TestRandomSchedules`, seed 290: b has lost [4816-38 b113-39 c902-2], which it had acknowledged or shown |
| R19 removals | a wide fold drops removals whose versions are in older tables | `TestSchedulesOfWideRecords`, seed 1: read at b: key k00: it shows dd71-1, though it has delivered f755-3, which replaced that |
| R19 summaries | a walk takes a summary of entries that are newer than it | `TestAWideRecordReadsTheSameHoweverItIsFolded` |
| R19 pieces | a piece of a delta removes dots beyond its own | `TestSchedulesOfWideRecords`, seed 29: read at c: key k00: it has lost abe0-32, which it delivered and nothing replaced |
| R19 resuming | an incoming delta that is resumed inside a record joins its first dots again | `TestSchedulesOfWideRecords`, seed 45: scan at c: key k00: it has lost da12-55, which it delivered and nothing replaced |
| R19 repair | a piece of a repair removes dots beyond its own | `TestSchedulesOfRottingWideRecords`, seed 29: scan at a: key k02: it has lost 8c3d-3, which it delivered and nothing replaced |
| R19 partial | a context that leaves siblings out does not say so | `TestNothingHoldsAWholeRecordInMemory` |
| R19 own share | past the limit, a write may add to its member's share | `TestOneWriteSentToEveryDepotCannotGrowAKeyForEver` |
| R19 merging | past the limit, merges may add to a member's share for ever | `TestOneWriteSentToEveryDepotCannotGrowAKeyForEver` |
| R19 key lock | a wide record is measured with the write lock | `TestALargeDocumentIsDraftedWhileOtherKeysAreWritten` |
| R19 late dot | a large document's sum keeps the dot that it was drafted with | `TestSchedulesOfCounters`, seed 75: scan at c: key k00: it shows [" {}" "/n 336"], and its edits make [" {}" "/n 330"] |
| Trap, empty record | a record that is left empty is dropped, and uncovers an older value | `TestSchedulesOfEditRecoveryAndRemovals`, seed 43: with equal clocks, only b shows |
| Trap, manifest first | a manifest can outlive the names of its tables | `TestSchedulesOfRottingDisks`, seed 92: b answered: this member's copy of that key is damaged, and is being repaired; ask another member, or try again |
| Trap, long chains | a hot key's chain of operands is never cut | `TestAHotKeysChainOfChangesIsCut` |
| R6 old tables | a state delta skips tables that the asker may lack | `TestSchedulesOfEditRecoveryAndRemovals`, seed 45: with equal clocks, only b shows |
| R6 old blocks | a compaction makes new records look old | `TestOldEntriesStayOldThroughCompactionsAndRestarts` |
| R6 listed keys | a state delta skips a listed key that is in an old table | `TestSchedulesOfRottingLogs`, seed 46: with equal clocks, only c shows |
| R13 refusing | a key in a hole is read from what is left of it | `TestSchedulesOfDictionaries`, seed 41: read at a: key k01: it has lost b7dd-20, which it delivered and nothing replaced |
| R13 remembering | a compaction forgets the holes of the blocks that it passed over | `TestSchedulesOfDictionaries`, seed 59: scan at a: key k03: it has lost a6d2-11, which it delivered and nothing replaced |
| R13 no older | a peer answers before it has the asker's edits | `TestSchedulesOfRottingDisks`, seed 76: scan at b: key k07: it has lost a36a-52, which it delivered and nothing replaced |
| R13 no newer | a repair is installed before the asker has the peer's edits | `TestSchedulesOfDictionaries`, seed 71: scan at a: key k30: it shows 9504-11, though it has delivered 2f69-38, which replaced that |
| R13 meanwhile | a repair brings back what was removed since it began | `TestARepairBringsBackNothingThatWasReplacedSinceItBegan` |
| R13 pending removals | a repair brings back only the last of those that were lost | `TestARepairAndAStateDeltaBringEveryPendingRemovalOfAKeyThatHasMany` |
| R13 stale remnants | a repair keeps versions whose removal was lost | `TestSchedulesOfDictionaries`, seed 50: read at b: key k00: it shows 4fc0-2, though it has delivered 176d-4, which replaced that |
| R13 backdating | a backdated repair forgets what was removed since the damaged table was written | `TestSchedulesOfRottingDisks`, seed 75: scan at c: key k00: it shows 4c97-41, though it has delivered b0c5-54, which replaced that |
| R13 come and gone | a backdated repair takes versions that were added and removed here since | `TestSchedulesOfDictionaries`, seed 50: scan at b: key k01: it shows 10f0-24, though it has delivered 1d99-14, which replaced that |
| R13 missed removals | a backdated repair takes a copy from before a state delta that was installed on the hole | **nothing,** and then `TestABackdatedRepairBringsBackNothingThatAStateDeltaReplacedInTheHole` |
| R14 locality | a sound member takes a sender's holes | `TestSchedulesOfRottingDisks`, seed 136: a refuses [{"k00" "k01"}] for another member's damage |
| R14 unsent edits | the log's limit forces out edits that have reached nobody | `TestUnsentEditsPassTheLogLimitOnlyWhileTheDiskHasRoom` |
| R14 sent edits | the log stays past its limit once they have left | `TestADamagedBlockNeitherLosesNorStrandsTheEditsThatReachedNobody` |
| R14 short disk | unsent edits stay in the log of a disk that is full | `TestALogThatIsWaitingForRoomStillGivesUpItsOwn` |
| R14 roster | a new member knows nothing of the roster's records in its sender's hole | `TestANewMemberKnowsOfARemovalWhoseRecordIsInItsSendersHole` |
| R14 invitation | an accepted loss does not get the edits out | `TestSchedulesOfDictionaries`, seed 59: not every member has said that it has no good copy: this member's edits are still on their way to a |
| R14 reach first | members are invited to take holes while one is away | `TestALossIsAcceptedAmongMembersThatCannotBeCalled` |
| R14 relays | no loss can be accepted while a member cannot be called | `TestALossIsAcceptedAmongMembersThatCannotBeCalled` |
| R14 withholding | a sender names its holes at once | `TestAHoleFromASenderIsFetchedElsewhere` |
| R14 naming | a state delta does not name its sender's holes | `TestSchedulesOfRottingDisks`, seed 63: scan at a: key k14: it has lost 4f19-4, which it delivered and nothing replaced |
| R14 removing | the asker removes what a sender could not read | `TestSchedulesOfRottingDisks`, seed 53: scan at a: key k15: it has lost 3d77-16, which it delivered and nothing replaced |
| R18 dependency | an edit does not wait for its dictionary | `TestSchedulesOfDictionaries`, seed 75: b answered: "k08": the value cannot be decoded |
| R18 second copy | a dictionary is used without a file | `TestADictionarysFileIsWrittenAgainFromItsRecord` |
| R18 restoring | a dictionary that the store has lost is not declared again | `TestADictionaryWhoseRecordIsLostEverywhereIsDeclaredAgain` |
| R18 edit recovery | a recovered edit is put back without its dictionary | `TestARecoveredEditBringsItsDictionaryFromTheFile` |
| R18 one trainer | every member trains | `TestOneMemberTrainsForAllAndOnlyWhenTheDataChangesInKind` |
| R18 few | each dictionary follows the last as soon as it gains | `TestDictionariesStayFewThoughTheDataKeepsChanging` |
| R18 declared length | an edit is logged whatever length its value declares | `TestAnEditThatDeclaresTooLongAValueIsNeverLogged` |
| R26 passed over | an edit whose record is not read leaves no sweep owed | `TestSchedulesOfSlowTransfers`, seed 30: a counts 17 conflicts and lists ["k00" "k01" "k02" "k04" "k05" "k06" "k08" "k09" "k10" "k11" "k12" "k13" "k15" |
| R26 installs | a state delta leaves no sweep owed | `TestRandomSchedules`, seed 164: b counts 7 conflicts and lists ["k02" "k04" "k05" "k13" "k19"], where a scan finds ["k01" "k02" "k03" "k04" "k |
| R26 starts | a run trusts the table that the last one left | `TestRandomSchedules`, seed 223: b counts 8 conflicts and lists ["k02" "k06" "k07" "k09" "k10" "k11" "k12"], where a scan finds ["k00" "k01" "k |
| R26 repairs | the records of a repaired range are taken as checked | `TestSchedulesOfDictionaries`, seed 71: a counts 13 conflicts and lists ["k00" "k02" "k04" "k06" "k07" "k09" "k11" "k17" "k18" "k21" "k22" "k25" "k31" |
| R26 checkpoint | edits that were passed over are saved as checked | `TestRandomSchedules`, seed 297: b counts 7 conflicts and lists ["k01" "k03" "k05" "k06" "k07" "k08" "k10"], where a scan finds ["k01" "k03" "k |
| R26 behind | a member that is behind does not flag its edits | `TestABusyMemberCountsTheConflictOfADepotThatWroteWhileItWasBehind` |
| R26 lagging | a member that is sent only late edits does not flag its own | `TestADepotThatLagsFlagsItsEdits` |
| R26 spreading | a late edit is taken to spread as fast as any | `TestABusyReplicaFindsTheUsualConflictsWithoutASweep` |
| R26 floods | suspects that find no room wait for a routine sweep | `TestAFloodOfLateEditsIsSweptUpAtOnceAndAlone` |
| R21 merged once | a patch uses its read's merge, whatever has come since | `TestSchedulesOfDocuments`, seed 14: scan at a: key k05: it shows [" {}" "/a {}" "/a/a \"918ccb0154667fab72364674a3829cd8fe" "/a/n 2" "/b \"58daf9 |
| R26 resolved | a sweep does not look again at what is listed | `TestRandomSchedules`, seed 258: a counts 4 conflicts and lists ["k00" "k02" "k03"], where a scan finds ["k00" "k02" "k03"] |
| R26 listed keys | a page shows a listed record whether or not it has a conflict | `TestAPageLeavesOutADocumentWhoseConflictHasJustBeenResolved` |
| R20 cuts add up | a second cut of a version takes the place of the first | `TestSchedulesOfCounters`, seed 20: read at a: key k00: it shows [" {}" "/n 1146"], and its edits make [" {}" "/n 146"] |
| R20 cuts in a transfer | a state delta leaves out the cuts of versions that the asker has | `TestSchedulesOfCounters`, seed 38: scan at a: key k01: it shows [" {}" "/b 1" "/n 66"], and its edits make [" {}" "/n 66"] |
| R20 pending cuts | a cut that waits for its version removes all of it | `TestSchedulesOfCounters`, seed 75: scan at a: key k01: it shows [" {}" "/n 1370"], and its edits make [" {}" "/n 1280"] |
| R20 two pending cuts | the second takes the place of the first | `TestARepairAndAStateDeltaBringEveryPendingRemovalOfAKeyThatHasMany` |
| R20 pending cuts on disk | one that is read back is a whole removal | `TestARepairAndAStateDeltaBringEveryPendingRemovalOfAKeyThatHasMany` |
| R20 ancestors | a reader is taken to have seen a version from which an unseen cut was made | `TestSchedulesOfDocuments`, seed 150: scan at a: key k00: it has lost ["/b \"97741c63b10f1ca743bcce722f1dcd87eefe"], which it delivered and nothing |
| R21 context | a patch overwrites fields that its context had not seen | `TestSchedulesOfCounters`, seed 38: read at d: key k01: it has lost ["/b 1"], which it delivered and nothing replaced |
| R21 ancestors | a patch leaves out an ancestor that another crew's edit has removed here | `TestAPatchCutsAnAncestorThatAnEditWhichItHasNotSeenRemovedHere` |
| R21 descriptions | readers ignore the cuts that a carried context made | `TestSchedulesOfCounters`, seed 1: scan at e: key k01: it shows [" {}" "/n 0" "/n 1000"], and its edits make [" {}" "/n 1000"] |
| R21 markers | an object that has no field left is gone | `TestSchedulesOfCounters`, seed 38: read at b: key k02: it shows [], and its edits make [" {}"] |
| R21 carried contexts | a patch's context drops the ancestors that its replica lacks | `TestAPatchsContextKeepsWhatItsReplicaNeverHad` |
| R21 own patches | a patch does not wait for the one with which its writer removed the field | `TestAFieldThatIsRemovedAndSetAgainIsNeverShownBesideItsOldValue` |
| R21 own tombstones | a patch's context drops a tombstone that it has overtaken | `TestAPatchWaitsForItsWritersDeleteThatAnEarlierPatchOvertook` |
| R23 carried contexts | a patch's context drops a sum that was replaced at its replica | `TestAStocktakeReplacesASumThatWasGoneWhereItsContextPassed` |
| R22 running sums | an increment takes up its origin's sum without the amount | `TestASetReplacesOnlyTheIncrementsThatItSaw` |
| R23 offsets | a write that replaces a running sum leaves none | `TestASetReplacesOnlyTheIncrementsThatItSaw` |
| R23 collapsing | a replica drops a sum that only an offset has replaced | `TestFoldedCountersShowWhatTheSlowModelDoes` |
| R27 seals | an origin goes on with a series of a sealed generation | `TestFoldedCountersShowWhatTheSlowModelDoes` |
| R27 unanimity | a generation is folded before every member has its seal | `TestFoldedCountersShowWhatTheSlowModelDoes` |
| R27 expired members | a roll call does not wait for them | `TestNoCounterIsFoldedWhileADepotIsExpired` |
| R27 old contexts | the sums that one had seen are not taken off a fold | `TestStocktakesThatWereReadBeforeAFoldReplaceOnlyWhatTheySaw` |
| R27 replaced folds | a sum that is in one is subtracted again | `TestAnOldContextSubtractsNothingThatWasInAReplacedFold` |
| R27 quiet counters | only a read notices one that should be folded | `TestAQuietCounterIsOneNumberHoweverOftenItsDepotsRestart` |
| R27 tags | a fold makes a conditional write fail | `TestStocktakesThatWereReadBeforeAFoldReplaceOnlyWhatTheySaw` |
| R21 tags | a patch that descriptions have emptied is in the tag until it is collapsed away | `TestATagOutlastsTheCollapseOfAPatchThatHasNothingLeft` |
| R5 feed | the last page can lack an edit that a read has shown | `TestTheLastPageOfTheFeedHasAnEditThatAReadHasJustShown` |
| R27 feed | a fold is listed as a delete | `TestAQuietCounterIsOneNumberHoweverOftenItsDepotsRestart` |
| R28 late sums | one that the fold may have in part is added as if it had none | `TestATotalThatCannotBeKnownIsAConflictUntilItIsSet` |
| R28 no fold | a counter that was never folded is a conflict | `TestRealReplicasShowTheDocumentsThatTheSlowModelDoes` |
| R28 new series | one that began after the fold is a conflict | `TestIncrementsAtAMachineThatHasGoneBackToBeforeAFoldCountOnce` |
| R28 awaited sums | a fold drops the offset of a sum that it lacks | `TestAReplacedIncrementStaysReplacedThoughItArrivesAfterItsFold` |
| R28 counted sums | one that a fold took from an offset is a conflict when it comes | `TestAReplacedIncrementStaysReplacedThoughItArrivesAfterItsFold` |
| R28 set since | a late sum is a conflict if its fold has been replaced | `TestALateIncrementCountsThoughTheFoldThatLacksItHasBeenReplaced` |
| R28 folded late | a late sum is taken to be in a replaced fold of its generation | `TestALateIncrementCountsThoughTheFoldThatLacksItHasBeenReplaced` |
| R28 forks | a series that has forked since it was folded is a conflict | `TestIncrementsAtAMachineThatHasGoneBackToBeforeAFoldCountOnce` |
| R28 lost sums | a set takes off an increment that an accepted loss has taken | `TestAFoldThatMeetsASetTakesOffNoIncrementThatWasLost` |
| R28 lost before a fold | a set takes off a fold what that may lack | `TestASetIsAConflictIfAFoldMayLackWhatItSawBeforeALoss` |
| R28 lost folds | a set that saw one is a conflict, though nothing of it is left | `TestASetThatSawALostFoldTakesNothingOffLaterIncrements` |
| R28 folded again | a lost fold is taken off one that does not go on from it | `TestASetIsAConflictIfLaterFoldsMayNotGoOnFromTheOneThatItSaw` |
| R28 ended series | an origin goes on with a sum that has lost increments | `TestASetFromBeforeAnAcceptedLossTakesOffNoIncrementThatWasLost` |
| R13 undone cuts | a disk from before an accepted loss keeps a cut that was lost | `TestADiskFromBeforeAnAcceptedLossGetsTheFieldThatThatBroughtBack` |
| R13 undone cuts of a wide record | so does one whose document is patched by pages | `TestADiskFromBeforeAnAcceptedLossGetsTheFieldThatThatBroughtBack` |
| R28 loose offsets | a sum that no fold has is taken off one | `TestAnIncrementThatAFoldMayLackIsNotQuietlyTakenOffIt` |
| R25 absent members | a new format is used without waiting for the expired | `TestAnUpgradeWaitsForAMemberThatWentBackWhileItWasAway` |
| R25 pins | a new format is used once every member was last heard to read it | `TestAPinCountsOnlyOnceItsAuthorsEditsAreHere` |
| R25 folders | an older release opens a pinned folder | `TestAnUpgradeWaitsForAMemberThatWentBackWhileItWasAway` |
| R25 links | those of the earlier format stay open | `TestLinksOfTheEarlierFormatEndBeforeTheNewOneIsUsed` |
| R25 handshakes | a member goes on offering the earlier format | `TestAnEmptyDiskLearnsTheFormatBeforeItIsFilled` |
| R25 empty disks | a member takes in data before it has marked its folder with the format | `TestAnEmptyDiskLearnsTheFormatBeforeItIsFilled` |
| Log witness | damage to the last write is taken for a torn tail | `TestDamageToAnyEntryIsReportedAndNeverRead` |
| Edit recovery | a damaged log is deleted though it may hold an only copy | `TestADamagedFileIsKeptUntilAllThatItMayHoldIsElsewhere` |
| Scrubber | a pass is made only when it is asked for | `TestTheScrubberFindsDamageBeforeAReadAndGoesOnAfterARestart` |
| Backup | a block that fails its checksum is copied | `FuzzRestore` |
| R12 stretches | a batch may stray from its origin's stretch of copies | `TestAForgedStretchOfCopiesIsNeitherLoggedNorRelayed` |
| R13 every flush | a store forgets the flush to which a repair could be backdated | `TestARepairIsBackdatedPastALongStateDelta` |
| R25 admissions | a pin counts before its author's edits have come | `TestAPinCountsOnlyOnceItsAuthorsEditsAreHere` |
| R13 sparing | a partition whose compaction waits for a repair holds up all the others | `TestAPartitionThatIsSparedHoldsUpNoOthersCompaction` |
| R13 depth | a partition that grows deep while it waits for a repair is merged whole | `TestARepairIsBackdatedPastMoreFlushesThanAStoreKeepsApart` |
| R13 backdated twice | a repair removes the versions that an earlier one put back | `TestASecondRepairKeepsWhatTheFirstPutBack` |
| R13 undone removals | a replica takes for removed what an accepted loss has brought back | `TestSiblingsThatAnAcceptedLossBroughtBackCanBeReplacedAgain` |
| R15 repair | a hole is filled from another branch | `TestAHoleIsNotRepairedFromAnotherBranch` |
| R15 tag | a tag matches another edit under the same dot | `TestATagDoesNotMatchAnotherEditUnderTheSameDot` |
| R19 long batch | many documents are drafted with the write lock | `TestABatchOfManyDocumentsIsDraftedWhileOtherKeysAreWritten` |
| R21 batch size | descriptions make a batch that no link carries | `TestASmallRequestCannotMakeABatchThatNoLinkCarries` |
| R21 pending descriptions | a version takes on those that fit none of its parts | `TestAVersionThatIsHeldGathersNoDescriptionsThatMissIt` |
| R21 held versions | one gathers the small descriptions of depots that lack it | `TestAVersionThatIsHeldGathersNoDescriptionsThatMissIt` |
| R21 gone versions | descriptions of one are stored | `TestAVersionThatHasGoneGathersNoDescriptions` |
| R21 versions in the group | one that the store has yet to get is taken to have gone | `TestAVersionIsCutByAnEditThatIsAppliedWithIt` |
| R21 objects | a description of all inside an object fits none of its fields | `TestAVersionThatIsHeldGathersNoDescriptionsThatMissIt` |
| R17 backdated | an old flush is taken to have had an origin that is only retiring | `TestABackdatedRepairBringsBackNoValueOfARetiringOrigin` |
| R17 retired meanwhile | a peer's copy is taken to have had an origin that was retired after it was made | `TestARepairKeepsAValueWhoseOriginIsRetiredMeanwhile` |
| R17 came retired | a backdated repair misses the removal of a version that a state delta brought | `TestABackdatedRepairKeepsJustWhatIsLeftOfAnOriginThatCameRetired` |
| R5 refusal | it tells of an edit that a crash can take back | `TestACrashDoesNotTakeBackTheEditThatARefusalSpokeOf` |
| R13 shared loss | a watch does not hear that another member has accepted it | `TestAWatchIsResetWhenAnotherMemberAcceptsALossThatItShares` |
| R14 declaring | a loss is accepted without a record of it | `TestEveryMemberTakesTheResultOfAnAcceptedLossAsItIs` |
| R14 declared loss | a member that gets its record by an edit keeps its own idea of the range | `TestEveryDepotShowsWhatTheSlowModelDoes` |
| R14 declared loss in a transfer | so does one that gets it by a state delta | `TestADiskFromBeforeAnAcceptedLossGetsWhatThatBroughtBack` |
| R14 losses passed on | a member that heard of a loss by a state delta does not tell of it | `TestAnOldDiskHearsOfAnAcceptedLossWhoseRecordIsDamaged` |
| R14 losses kept | a start forgets the losses that have been accepted | `TestAnOldDiskHearsOfAnAcceptedLossWhoseRecordIsDamaged` |
| R14 losses heeded once | every state delta makes the holes of old losses again | `TestAnAcceptedLossMakesItsHoleOnlyOnce` |
| R14 old copies | two disks from before a loss repair each other | `TestOneDiskFromBeforeAnAcceptedLossIsNoGoodCopyForAnother` |
| R13 paying afterwards | a good copy waits for the repair rate before it is used | `TestAGoodCopyIsUsedAtOnceAndOnlyTheNextWaitsForTheRate` |
| R13 paying | ranges are fetched faster than the repair rate | `TestAGoodCopyIsUsedAtOnceAndOnlyTheNextWaitsForTheRate` |
| R14 attempts | one broken connection stops a loss from being accepted | `TestAConnectionThatIsResetDoesNotStopALossFromBeingAccepted` |
| R14 few parts | a loss is accepted one block at a time | `TestALossOfManyBlocksIsAcceptedInFewParts` |
| R14 relief | a log that is waiting for room keeps the edits that would make it | `TestRelievingTheLogWakesWhoeverWaitsForRoom` |
| R14 restating | an accepted loss takes the roster's facts with it | `TestAnAcceptedLossUndoesNoRevocation` |
| R18 memory | a dictionary that is left only in memory gets no file | `TestADictionaryThatIsLeftOnlyInMemoryIsDeclaredAgain` |
| R17 uncovered | a damaged trimming queue keeps an entry of a retired origin for good | `TestDamageLeavesNoTombstoneOfARetiredOriginInTheQueue` |
| R14 relief wakes | a write goes on waiting for room that has been made | `TestRelievingTheLogWakesWhoeverWaitsForRoom` |
| R21 collapsing | a document is read for a collapse before the edit that asked for it is stored | `TestACollapseIsNotSpoiledByTheEditThatAskedForIt` |
