# Run a quarter of a million schedules, and every mutation, on the final code

2027-01-05. In force.

**The problem.** The suite plays about 1,500 schedules, on the same seeds each time. Faults that meet once in ten thousand need many more.

## The schedules

All 13 families were played at `a1aba96` on 100 machines, from seed 1,000,000. On the 97 that finished, **248,136 passed.** The other three were stopped part way, and their passes are not counted.
28 are known to have failed, on all the machines together. The script that counted them cut a family's log short at a binary byte seven times, so a few more failures may be hidden, and those logs' later passes are not counted either.

| failures | what happened | outcome |
| --- | --- | --- |
| 19 | A member stopped with `disk_failed`. Three attempts at one table had each met a write that went astray. | **Fixed.** A flush or compaction now tries 16 times. Seventeen of the seeds were played five times each: each failed before, and none after. Another passed ten plays after it, and the last one's seed was cut from its log. |
| 1 | After a machine was reverted, two replicas differed with equal clocks. | **Open,** and not traced. It fails 18 plays of 20. |
| 1 | A value could not be decoded, with a rotting disk. | It failed 1 play of 10. [Since fixed](accepted-losses.md#the-other-seeds). |
| 3 | A loss could not be accepted, since a member did not answer. | They failed most plays. [Since fixed](accepted-losses.md#the-other-seeds). |
| 3 | Trimming did not catch up in 40 rounds. In the one that we read, it waited for a member that had been admitted and never started. | [Since traced](accepted-losses.md#the-other-seeds): that one was the test's fault, and the other two are fixed. |
| 1 | A write was answered with the dot after the one that the oracle had predicted. Its member had just met a removed one, and probably wrote that into the roster first. | **Open.** The test was not changed. |

[The promises](../docs/promises.md#checks-that-fail-today) list the open seeds. The whole run was not repeated after the fix.

## The mutations

All 178 were tried, at `4e97dfb` or `a1aba96`, whose products are the same. **165 were caught, 2 were not, and 11 are not shown to be:** those are credited to seed 56 of the rotting disks, which sometimes fails with nothing broken.
The tests were also run four times with nothing broken. Two passed, one failed on that seed, and one failed `TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes`, which did so again in several hundred more runs, with a pending removal too many. Seed 56 failed 3 plays of about 96 before the fix above, once with replicas that differed, and none of 96 after it, which is too few to say that it is cured. It was not: [it had two causes](accepted-losses.md).

Each of those 13 now names a test that must catch it. Nine were already caught by one. "R18 few" needed data that changes in every sample, since a training that gains nothing rests anyway. "R26 listed keys" needed a document, since a plain record with one value is passed over earlier.
"R23 ending a series" was caught only by a random model, and "R18 second copy" only by a panic. With its mutation each test failed all of 10 or 20 runs.

A later run of the whole suite found a data race, between the delivery of a parked batch and the look for what it awaits. Delivery now takes a copy.

| rule | how it is broken | caught by |
| --- | --- | --- |
| R1 fresh origin | every start takes the same origin | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: c shows k39=v24, though it has 0000-21, which replaced that |
| R2 no skipping | an edit is delivered before its origin's earlier ones | `TestSchedulesOfEditRecoveryAndRemovals`, seed 45: k38=v53, which b acknowledged as 2e8b-21, is lost |
| R2 duplicates | an edit that the clock covers is delivered again | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: c shows k17=v84 as 5f1e-2, which was acknowledged as bc1c-2 |
| R2 duplicates in a transfer | a state delta adds versions that the clock has come to cover | `TestEveryDepotShowsWhatTheSlowModelDoes` |
| R3 dependencies | an edit does not wait for what it replaces | `TestRandomSchedules`, seed 81: read at d: key k00: it shows 086a-13, though it has delivered 086a-15, which replaced that |
| R4 pending removals | a dot that was replaced before it arrived is shown | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: c shows k11=v58, though it has 129c-30, which replaced that |
| R4 late removals | an edit that arrives already replaced removes nothing itself | `TestRandomSchedules`, seed 171: read at a: key k00: it shows b0b8-25, though it has delivered b0b8-26, which replaced that |
| R4 on disk | pending removals are kept only in memory | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: a shows k30=v46, though it has 2b80-43, which replaced that |
| Ancestors | a write over an unseen version leaves that version's ancestors | `TestRandomSchedules`, seed 172: read at d: key k00: it shows f431-12, though it has delivered f431-15, which replaced that |
| R5 acknowledging | a write is answered before the log is synced | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: k33=v49, which c acknowledged as 3218-2, is lost |
| R5 showing | a read does not wait for the sync of what it shows | `TestRandomSchedules`, seed 164: b has lost [af56-42], which it had acknowledged or shown |
| R5 reporting | a clock is reported before it is on the disk | `TestSchedulesOfRottingLogs`, seed 53: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R5 sending | own edits are pushed before they are on the disk | `TestRandomSchedules`, seed 168: b has 346e-7, which left a before it was on the disk |
| R5 failed sync | a sync that fails is tried again | `TestAFailedSyncIsNeverTriedAgain` |
| R6 listing keys | the asker does not list its keys with pending removals | `TestRandomSchedules`, seed 119: scan at d: key k00: it shows 7f12-22, though it has delivered e9a6-29, which replaced that |
| R6 sending pending removals | the sender leaves out its pending removals | `TestSchedulesOfEditRecoveryAndRemovals`, seed 31: a shows k25=v52, though it has 2f07-11, which replaced that |
| R6 other pending keys | a key with a pending removal is sent only if it has news | `TestRandomSchedules`, seed 127: scan at a: key k14: it shows 22fe-8, though it has delivered 9722-12, which replaced that |
| R7 removing | the asker keeps dots that the sender has dropped | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: b shows k17=v28, though it has 4eca-10, which replaced that |
| R7 dots beyond | the asker drops dots that the sender never had | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: k20=v62, which a acknowledged as 9dc6-24, is lost |
| R7 full resync | a key that the sender lacks is left as it is | `TestSchedulesOfEditRecoveryAndRemovals`, seed 21: c shows k15=v2, though it has 201b-34, which replaced that |
| R8 no second path | edits are pushed and delivered while a transfer is staged | `TestSchedulesOfUnevenMembers`, seed 95: scan at e: key k01: it shows 04af-63, though it has delivered 04af-65, which replaced that |
| R9 joining the watermark | a transfer is installed without the sender's watermark | `TestSchedulesOfRottingLogs`, seed 15: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R9 own pending removals | those that the new clock covers are not carried out | `TestSchedulesOfEditRecoveryAndRemovals`, seed 58: b shows k30=v90, though it has 61ad-23, which replaced that |
| R9 after a crash | a start does not finish the removals of an install | `TestSchedulesOfEditRecoveryAndRemovals`, seed 58: b shows k30=v90, though it has 2adc-23, which replaced that |
| R9 one step | the records are installed first, and the clock after them | `TestSchedulesOfEditRecoveryAndRemovals`, seed 45: with equal clocks, b shows |
| R9 tombstone queue | installed tombstones are not queued for trimming | `TestRandomSchedules`, seed 170: b has finished trimming, and still has a tombstone for k32: [{0462-30 true 61220 [] }] |
| R10 every member | the watermark does not wait for a member that is silent | `TestRandomSchedules`, seed 293: a watermark has reached [99ae-37 b757-20], which a lacks |
| R10 counting reports | a report counts before its author's edits are delivered | `TestAPinCountsOnlyOnceItsAuthorsEditsAreHere` |
| R10 watermark on disk | tombstones are trimmed by a watermark that is only in memory | `TestRandomSchedules`, seed 283: read at a: key k12: tombstone 8dc1-20 is gone, though the watermark does not cover it |
| R10 trimming | a tombstone is trimmed by the clock, not the watermark | `TestSchedulesOfEditRecoveryAndRemovals`, seed 60: b shows k31=v58, though it has dc53-17, which replaced that |
| R10 collapsing | a record is collapsed by the clock, not the watermark | `TestRandomSchedules`, seed 300: read at a: key k05: ecf1-44 is not stable, and has forgotten that it replaced 16ab-39 |
| R10 folding | ancestors are dropped by the clock, not the watermark | `TestRandomSchedules`, seed 170: read at c: key k13: 3813-11 is not stable, and has forgotten that it replaced 3813-4 |
| R11 full transfer | an asker behind the snapshot's watermark gets only a delta | `TestAnAskerBehindTheWatermarkGetsEveryKey` |
| R11 refusal | nobody who is behind a watermark is refused | `TestSchedulesOfEditRecoveryAndRemovals`, seed 53: with equal clocks, b shows |
| R12 once | an edit is applied each time that it comes under another dot | `TestRepairedRecordsAreWhatTheSlowModelShows` |
| R12 removing | an edit that came as a copy cannot be replaced | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: a shows k16=v70, though it has ddd0-15, which replaced that |
| R12 on disk | which origins are copies is kept only in memory | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: with equal clocks, b shows |
| R12 in a transfer | the asker is not told which of the sender's origins are copies | `TestSchedulesOfEditRecoveryAndRemovals`, seed 33: b shows k0=v35, though it has 0f73-18, which replaced that |
| R12 the asker's copies | a state delta adds a version that the asker had as a copy | `TestAStateDeltaDoesNotBringBackAnOriginalWhoseCopyWasReplaced` |
| R12 own dots | a resumed member uses a dot that a copy carries | `TestAResumedMemberReusesNoDotThatACopyCarries` |
| R12 trimming | a copied tombstone waits for its original to be stable | `TestACopiedTombstoneGoesOnceTheCopyIsStable` |
| R16 majority | a stale disk answers once it is level with one peer | `TestWhatEndsAWait` |
| R16 fresh reports | a report from before the wait vouches for a stale disk | `TestOnlyAReportMadeDuringTheWaitVouches` |
| R16 waiting members | one stale disk vouches for another | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R16 floor | any full resync ends a refused member's wait | `TestAResyncFromAStalePeerEndsOnlyTheRefusal` |
| R16 refusal on disk | a restart forgets that the member was refused | `TestAChangeThatCouldNotBeSavedIsSavedNextTime` |
| R15 other branch first | a removal that meets another edit under its dot is forgotten | `TestACarriedContextRemovesWhatItSawThoughItMeetsTheOtherBranchFirst` |
| R16 stamps | a resumed member takes a session of its other life, once its log is as long | `TestAResumedMemberRefusesASessionOfItsOtherLifeThoughItsLogIsAsLong` |
| R16 greeting | a start answers before it has asked its peers | `TestRandomSchedules`, seed 170: c is syncing, though it has its disk and has not expired |
| R16 sole founder | a stale disk that names no other member trims at once | `TestASoleFounderThatForgotTheOthersDoesNotSendThemIntoAResync` |
| R15 digests | two branches have the same digest | `TestSchedulesOfRevertedMachines`, seed 73: with equal clocks, e shows |
| R15 first contact | a peer's digests are not looked at | `TestSchedulesOfRevertedMachines`, seed 73: with equal clocks, e shows |
| R15 records | a peer with no log says nothing of a step | `TestAForkIsFoundByTheRecordsAfterTheMachineHasRestarted` |
| R15 open links | digests are compared only at a link's start | `TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound` |
| R15 links | a batch may follow another branch's | `TestAReplicaNeverJoinsTheStartOfOneBranchToTheRestOfAnother` |
| R15 the old log | entries under the old name outlive a rename | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R15 old contexts | a context from before a rename is taken as it is | `TestAContextFromBeforeAForkWasMendedRemovesOnlyWhatItSaw` |
| R15 marks | a context removes another edit that has its dot | `TestSchedulesOfRevertedMachines`, seed 68: k00 has lost "4592b892d029", made as c0d5-26, which no writer had seen, after the forks [] |
| R15 contexts as proof | a reverted machine uses a dot that a context has named | `TestAContextFromOneBranchRemovesNothingOfTheOther` |
| R15 shared sums | what both branches had added counts twice | `TestSchedulesOfRevertedMachines`, seed 34: the counter is 692, and its increments come to between 650 and 650, after the forks [{2de137013ea 36 365119001 |
| R15 ended sums | an amount that the other branch had replaced is restored | `TestACounterThatBothBranchesAddToCountsEachIncrementOnce` |
| R15 trails in a state delta | the asker has no digests for what it is sent | `TestAForkIsFoundThoughNoLogHasEitherBranchAndItsAuthorIsGone` |
| R15 install | a state delta of another branch is installed | `TestRevertsThatOnceFailed` |
| R15 astray | an edit that was made over one branch is applied to the other | `TestAnEditThatWasMadeOverOneBranchIsNotAppliedToTheOther` |
| R15 carried contexts | a removal of what its origin lacked goes by the dot alone | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R15 pending marks | a pending removal takes whatever comes under its dot | `TestSchedulesOfRevertedMachines`, seed 68: k00 has lost "4592b892d029", made as 72dc-26, which no writer had seen, after the forks [] |
| R15 retired origins | a fork of one is not looked for | `TestAForkOfAnOriginThatTheOthersHaveRetiredIsMended` |
| R17 coverage | an origin that has left the clock counts as never seen | `TestSchedulesOfRottingLogs`, seed 16: a shows k38=v40, though it has 607a-32, which replaced that |
| R17 the asker's table | a state delta is asked for without the retired origins | `TestSchedulesOfAgingClusters`, seed 71: scan at a: key k01: it shows 7037-5, though it has delivered 98b7-19, which replaced that |
| R17 the sender's table | a resync keeps what a retired origin's tombstone deleted | `TestSchedulesOfRottingLogs`, seed 37: with equal clocks, b shows |
| R17 install | a state delta brings no retired origins | `TestSchedulesOfEditRecoveryAndRemovals`, seed 20: waited 120 rounds for the removals, edit recovery and trimming to end: |
| R17 summaries | a peer that still lists a retired origin seems to be ahead | `TestSchedulesOfUnevenMembers`, seed 15: a is syncing, though it has its disk and has not expired |
| R17 replays | a sender takes it that a peer lacks what it leaves out | `TestAReplayLeavesOutAnOriginThatOnlyTheAskerHasSwept` |
| R17 waiting | an origin leaves the clock before every member has its retirement | `TestAMemberThatMissedARetirementCatchesUpByAReplay` |
| R17 digest | the digest leaves out retired origins | `TestAClusterThatIsRestartedOverAndOverKeepsItsClocksShort` |
| Call back | a member that cannot be called is never asked to call | `TestSchedulesOfUnevenMembers`, seed 96: no convergence in 20 rounds and 0s for transfers: |
| Progress | pings keep a state delta alive | `TestWhenASenderIsLeft` |
| Slow sender | a state delta stays with a slow sender | `TestWhenASenderIsLeft` |
| Retention | each member expires others by its own setting | `TestSchedulesOfUnevenMembers`, seed 16: a watermark has reached [f3a5-43 bf15-50 b490-57], which b lacks |
| Lease | a sender reports past the snapshot that it is sending | `TestAMemberIsNotTrimmedPastWhileItResyncs` |
| Sessions | a disk is taken to hold every earlier run | `TestRandomSchedules`, seed 151: b answered a pinned client who had seen [2f08-33], which it lacks |
| Retries | an idempotency record is not looked for | `TestRandomSchedules`, seed 171: a retry at c made 9173-21, beside 9173-16 |
| Trap, ingest outlives writes | nothing is flushed before an ingest | `TestSchedulesOfEditRecoveryAndRemovals`, seed 1: k3=v106, which a acknowledged as 03fc-1, is lost |
| Trap, store ahead of log | the store flushes before the log is synced, and a start does not notice | `TestSchedulesOfWideRecords`, seed 46: b has lost [739a-5], which it had acknowledged or shown |
| Trap, eviction | log entries are dropped before the store holds them durably | `TestRandomSchedules`, seed 172: c has lost [fe43-2 a763-10 58b8-13 79f9-22], which it had acknowledged or shown |
| R19 removals | a wide fold drops removals whose versions are in older tables | `TestSchedulesOfWideRecords`, seed 1: read at b: key k00: it shows 2d93-1, though it has delivered 6a88-3, which replaced that |
| R19 summaries | a walk takes a summary of entries that are newer than it | `TestAWideRecordReadsTheSameHoweverItIsFolded` |
| R19 pieces | a piece of a delta removes dots beyond its own | `TestSchedulesOfWideRecords`, seed 57: read at c: key k02: it has lost 0313-10, which it delivered and nothing replaced |
| R19 resuming | an incoming delta that is resumed inside a record joins its first dots again | `TestSchedulesOfWideRecords`, seed 59: scan at b: key k02: it has lost 5f2a-17, which it delivered and nothing replaced |
| R19 repair | a piece of a repair removes dots beyond its own | `TestSchedulesOfRottingWideRecords`, seed 13: with equal clocks, b shows |
| R19 partial | a context that leaves siblings out does not say so | `TestNothingHoldsAWholeRecordInMemory` |
| R19 late dot | a large document's sum keeps the dot that it was drafted with | `TestSchedulesOfDocuments`, seed 149: scan at b: key k00: it shows [" {}" "/a {}" "/a/a {}" "/a/a/n 0" "/a/n 4" "/b {}" "/b/a \"7df868998f8dfa68ea5 |
| Trap, empty record | a record that is left empty is dropped, and uncovers an older value | `TestSchedulesOfEditRecoveryAndRemovals`, seed 43: with equal clocks, b shows |
| R6 old tables | a state delta skips tables that the asker may lack | `TestSchedulesOfEditRecoveryAndRemovals`, seed 15: with equal clocks, b shows |
| R6 listed keys | a state delta skips a listed key that is in an old table | `TestSchedulesOfRottingLogs`, seed 54: with equal clocks, b shows |
| R13 refusing | a key in a hole is read from what is left of it | `TestSchedulesOfDictionaries`, seed 80: a is syncing, though it has its disk and has not expired |
| R13 remembering | a compaction forgets the holes of the blocks that it passed over | `TestSchedulesOfDictionaries`, seed 59: scan at a: key k12: it has lost 936e-19, which it delivered and nothing replaced |
| R13 no older | a peer answers before it has the asker's edits | `TestSchedulesOfRottingDisks`, seed 141: read at a: key k18: it has lost 088c-46, which it delivered and nothing replaced |
| R13 no newer | a repair is installed before the asker has the peer's edits | `TestSchedulesOfDictionaries`, seed 71: scan at a: key k19: it shows b9ff-36, though it has delivered 5af1-1, which replaced that |
| R13 meanwhile | a repair brings back what was removed since it began | `TestSchedulesOfDictionaries`, seed 98: read at b: key k00: it shows f696-12, though it has delivered 0a48-1, which replaced that |
| R13 stale remnants | a repair keeps versions whose removal was lost | `TestSchedulesOfDictionaries`, seed 83: scan at a: key k15: it shows 75e5-44, though it has delivered 75e5-48, which replaced that |
| R13 backdating | a backdated repair forgets what was removed since the damaged table was written | `TestSchedulesOfDictionaries`, seed 35: scan at c: key k09: it shows fc90-3, though it has delivered 1538-19, which replaced that |
| R19 own share | past the limit, a write may add to its member's share | `TestOneWriteSentToEveryDepotCannotGrowAKeyForEver` |
| R19 merging | past the limit, merges may add to a member's share for ever | `TestOneWriteSentToEveryDepotCannotGrowAKeyForEver` |
| R19 key lock | a wide record is measured with the write lock | `TestALargeDocumentIsDraftedWhileOtherKeysAreWritten` |
| Trap, manifest first | a manifest can outlive the names of its tables | `TestAPowerCutLeavesSomeFlushWhole` |
| Trap, long chains | a hot key's chain of operands is never cut | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R6 old blocks | a compaction makes new records look old | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R13 come and gone | a backdated repair takes versions that were added and removed here since | `TestSchedulesOfRottingDisks`, seed 57: with equal clocks, b shows |
| R13 missed removals | a backdated repair takes a copy from before a state delta that was installed on the hole | `TestSchedulesOfRottingDisks`, seed 119: scan at a: key k13: it shows 49c9-5, though it has delivered 57a6-10, which replaced that |
| R14 locality | a sound member takes a sender's holes | `TestOneBitCostsACutOffDepotOnlyABlockOfTheEditsThatLeftItsLog` |
| R14 unsent edits | the log's limit forces out edits that have reached nobody | `TestUnsentEditsPassTheLogLimitOnlyWhileTheDiskHasRoom` |
| R14 sent edits | the log stays past its limit once they have left | `TestADamagedBlockNeitherLosesNorStrandsTheEditsThatReachedNobody` |
| R14 short disk | unsent edits stay in the log of a disk that is full | `TestUnsentEditsPassTheLogLimitOnlyWhileTheDiskHasRoom` |
| R14 roster | a new member knows nothing of the roster's records in its sender's hole | `TestANewMemberKnowsOfARemovalWhoseRecordIsInItsSendersHole` |
| R14 invitation | an accepted loss does not get the edits out | `TestSchedulesOfDictionaries`, seed 59: not every member has said that it has no good copy: this member's edits are still on their way to a |
| R14 reach first | members are invited to take holes while one is away | `TestSchedulesOfRottingDisks`, seed 120: not every member has said that it has no good copy: there is no answer from b |
| R14 relays | no loss can be accepted while a member cannot be called | `TestALossIsAcceptedAmongMembersThatCannotBeCalled` |
| R14 withholding | a sender names its holes at once | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R14 naming | a state delta does not name its sender's holes | `TestSchedulesOfDictionaries`, seed 59: scan at a: key k03: it has lost c00b-11, which it delivered and nothing replaced |
| R14 removing | the asker removes what a sender could not read | `TestAStateDeltaNamesItsHolesAndTheAskerRemovesNothingThere` |
| R18 dependency | an edit does not wait for its dictionary | `TestSchedulesOfDictionaries`, seed 75: b answered: "k08": the value cannot be decoded |
| R18 second copy | a dictionary is used without a file | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R18 restoring | a dictionary that the store has lost is not declared again | `TestADictionaryWhoseRecordIsLostEverywhereIsDeclaredAgain` |
| R18 edit recovery | a recovered edit is put back without its dictionary | `TestARecoveredEditBringsItsDictionaryFromTheFile` |
| R18 one trainer | every member trains | `TestOneMemberTrainsForAllAndOnlyWhenTheDataChangesInKind` |
| R18 few | each dictionary follows the last as soon as it gains | **nothing** |
| R18 declared length | an edit is logged whatever length its value declares | `TestAnEditThatDeclaresTooLongAValueIsNeverLogged` |
| R26 passed over | an edit whose record is not read leaves no sweep owed | `TestRandomSchedules`, seed 296: b counts 15 conflicts and lists ["k00" "k01" "k02" "k04" "k05" "k07" "k10" "k11" "k14" "k15" "k16" "k21" "k29" |
| R26 installs | a state delta leaves no sweep owed | `TestRandomSchedules`, seed 297: c counts 3 conflicts and lists ["k03" "k06"], where a scan finds ["k01" "k03" "k05" "k06" "k07" "k08" "k10" "k |
| R26 starts | a run trusts the table that the last one left | `TestRandomSchedules`, seed 73: c counts 11 conflicts and lists ["k00" "k01" "k02" "k04" "k05" "k06" "k07" "k08" "k10" "k11" "k12"], where a s |
| R26 repairs | the records of a repaired range are taken as checked | `TestSchedulesOfDictionaries`, seed 71: a counts 15 conflicts and lists ["k01" "k02" "k04" "k06" "k07" "k11" "k12" "k16" "k17" "k18" "k19" "k21" "k22" |
| R26 checkpoint | edits that were passed over are saved as checked | `TestRandomSchedules`, seed 85: e counts 1 conflicts and lists ["k00"], where a scan finds ["k00" "k01" "k04" "k06" "k09" "k11"] |
| R26 resolved | a sweep does not look again at what is listed | `TestRandomSchedules`, seed 297: c counts 8 conflicts and lists ["k00" "k01" "k02" "k03" "k07" "k09" "k10"], where a scan finds ["k00" "k01" "k |
| R26 listed keys | a page shows a listed record whether or not it has a conflict | **nothing** |
| R20 cuts add up | a second cut of a version takes the place of the first | `TestSchedulesOfDocuments`, seed 149: scan at a: key k01: it shows [" {}" "/a 0" "/a {}" "/a/n 1000" "/b {}" "/b/n 2" "/n 0"], and its edits make [ |
| R20 cuts in a transfer | a state delta leaves out the cuts of versions that the asker has | `TestSchedulesOfDocuments`, seed 39: scan at d: key k25: it shows [" {}" "/a {}" "/n 0" "/n 1000"], and its edits make [" {}" "/a {}" "/n 1000"] |
| R20 pending cuts | a cut that waits for its version removes all of it | `TestSchedulesOfDocuments`, seed 50: scan at c: key k00: it shows [" {}" "/b {}" "/b/n \"0eaa043278adc4ccfe0b1429abd6589c17" "/n 4"], and its edit |
| R20 two pending cuts | the second takes the place of the first | `TestSchedulesOfDocuments`, seed 76: read at b: key k02: it shows [" {}" "/a \"8874ba72f7000beff4d91565efaff49e149c" "/a \"c68d9bcf45603c032640936 |
| R20 pending cuts on disk | a restart turns one into a whole removal | `TestSchedulesOfDocuments`, seed 71: scan at b: key k00: it has lost ["/n \"d956c486da8f586cedd6ecde7d30e991592a" "/a \"d956c486da8f586cedd6ecde7d |
| R20 ancestors | a reader is taken to have seen a version from which an unseen cut was made | `TestSchedulesOfDocuments`, seed 150: read at a: key k00: it has lost ["/b/n 2000" "/b/n 1000" "/b/a/n 1000"], which it delivered and nothing repla |
| R21 context | a patch overwrites fields that its context had not seen | `TestSchedulesOfDocuments`, seed 147: read at b: key k09: it shows [" {}" "/a 2000" "/n 1000"], and its edits make [" {}" "/a 0" "/a 2000" "/n 1000 |
| R21 ancestors | a patch leaves out an ancestor that another crew's edit has removed here | `TestAPatchCutsAnAncestorThatAnEditWhichItHasNotSeenRemovedHere` |
| R21 descriptions | readers ignore the cuts that a carried context made | `TestSchedulesOfDocuments`, seed 150: read at c: key k01: it shows [" {}" "/a \"479501648c827b92a33ef133cf3b35dca938" "/a {}" "/a/a \"e61efdf53e2c7 |
| R21 markers | an object that has no field left is gone | `TestSchedulesOfDocuments`, seed 149: read at c: key k05: it shows [], and its edits make [" {}"] |
| R21 carried contexts | a patch's context drops the ancestors that its replica lacks | `TestAPatchsContextKeepsWhatItsReplicaNeverHad` |
| R23 carried contexts | a patch's context drops a sum that was replaced at its replica | `TestAStocktakeReplacesASumThatWasGoneWhereItsContextPassed` |
| R22 running sums | an increment takes up its origin's sum without the amount | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R23 offsets | a write that replaces a running sum leaves none | `TestSchedulesOfDocuments`, seed 149: scan at b: key k00: it shows [" {}" "/a {}" "/a/a {}" "/a/a/n 0" "/a/n 4" "/b {}" "/b/a \"7df868998f8dfa68ea5 |
| R23 ending a series | any origin drops another's offset | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R23 collapsing | a replica drops a sum that only an offset has replaced | `TestSchedulesOfDocuments`, seed 49: scan at b: key k01: it shows [" {}" "/a \"44b51b74f78707f1dcdc62815865618e1124" "/a \"cd45e4b801cbd7ce0d63d03 |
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
| R19 long batch | many documents are drafted with the write lock | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R21 batch size | descriptions make a batch that no link carries | `TestASmallRequestCannotMakeABatchThatNoLinkCarries` |
| R21 pending descriptions | they add up without a bound | `TestPatchesOfAVersionThatHasNotArrivedDoNotPileUpInMemory` |
| R17 backdated | an old flush is taken to have had an origin that is only retiring | `TestSchedulesOfRottingDisks`, seed 56: waited 15 rounds for all that has a good copy to be repaired: |
| R17 retired meanwhile | a peer's copy is taken to have had an origin that was retired after it was made | `TestARepairKeepsAValueWhoseOriginIsRetiredMeanwhile` |
| R17 came retired | a backdated repair misses the removal of a version that a state delta brought | `TestABackdatedRepairKeepsJustWhatIsLeftOfAnOriginThatCameRetired` |
| R5 refusal | it tells of an edit that a crash can take back | `TestACrashDoesNotTakeBackTheEditThatARefusalSpokeOf` |
| R13 shared loss | a watch does not hear that another member has accepted it | `TestAWatchIsResetWhenAnotherMemberAcceptsALossThatItShares` |
