# Hold records to one oracle, and bound what a small context can do

2027-01-08. In force.

## The problem

[Headers and ranges](headers-and-ranges.md) replaced the kernel, and the old tests spoke of lines, pending removals and folds. The design had been checked only in a throwaway model, with no nested paths, wide records or encodings.
Three oracles judged the product, each with its own excuses. While any edit was missing, those of documents checked only strings, and none judged the answer to an increment.

## The slow model

`causaltest.History` is now the only oracle: of the kernel, of real replicas and of the schedules. It keeps, for each context, the leaves that a write with it must replace and those that it may.
`causaltest.World` runs the real kernel, encodings and merge operator against it. It also demands that each depot show just what its own edits give when nothing is capped, trimmed or transferred.
Of its thorough checks, 0.1 to 0.7% allow two answers. `go test ./internal/causal ./internal/document -run SlowModel -model.histories=N` plays more.

It found no wrong answer in the product. Every failure was the oracle's:

- An object around an increment was taken to show by itself.
- A total was demanded that two different sets of values happened to agree on.
- A client's line of ancestors was kept across an answer that is a read's. That one showed in the schedules of reopened origins: an expired member showed a value whose delete had been trimmed. A read would have done the same, and it is a stated limit.

Each rule has mutations, named `Records, …`. The model catches 40 of those 46. The rest need a size or a coincidence that it does not reach, such as two batches in the floor's own millisecond, and have tests of their own.
At first it missed an answer that covered what the floor hides, even in 6,000 histories. It now judges each answer's ranges at once, and not only by what later writes do.

## What hostile but legal input found

| input | before | now |
| --- | --- | --- |
| 110 puts, each with a context of 14 bytes that covers 8,192 siblings | not counted, so a longer batch could pass a link's 32 MiB and block its origin | 413 |
| one put over 100,000 siblings | waits for each by its dot | drops 8,192, and bans the rest by ranges |
| a read with over 8,192 tombstones before its value | partial, and its context left the value out | whole |
| a patch after a ban whose dot never comes | a new ban at each of its paths, for ever | none |
| 300 carried contexts of 200 origins each | a read's context had every ban | 128 kB of them |
| new counters, or bans at new paths, from one client | the header grew by 4 MB a patch, without end | 413 past 16 MiB |
| an increment among 6,000 running sums | 43 ms | 3 ms |
| a read of that document | 105 ms | 4 ms |
| the same among 60,000 | not done in 100 s | 26 and 53 ms |

The last three were quadratic, since each operand's merge copied the table. `causal.Pile` merges lists of like length. The times are from one run on a busy machine, with the disk in memory.

**One thing is worse than in release 1.1.** If 200 depots each ban 500 paths of 1 kB in one document, 1.1 streamed those within 32 MiB. The header of 100 MB now takes 294 MB to deliver and 611 MB to resync.
Curing it means a header that is read a page at a time. It is a stated limit, and its test now demands only memory in proportion.

## Known issues

Ancestors5, Ancestors11, Ancestors13 and Partial3 pass as ordinary tests. So does D10's document of 60,000 sums. Two limits remain of D10.
A document takes no new sum past about 200,000, since its header is held whole. And a delete must say how far each of 30,000 changing sums had come, which no HTTP header has room for.

## Tests that went, or changed

Any other old test of records kept its name, or lost only a word for a deleted structure.

| old test | successor, or reason |
| --- | --- |
| `TestEveryDepotShowsWhatTheSlowModelDoes` (two), `TestRetiredOriginsChangeNothingThatTheSlowModelShows`, `TestFoldedCountersShowWhatTheSlowModelDoes` | the six `…TheSlowModelDoes` of `causal` and `document`, which also retire origins |
| `TestAWriteRemembersItsParentsBeforeTheirAncestors`, `TestTheContextOfManySiblingsWithLongLinesNamesEachOnesParent` | `TestAMergeOfManySiblingsWithLongPastsReplacesEveryAncestor` |
| `TestAPatchAheadOfItsParentCutsAnAncestor…`, `TestAPatchCutsAnAncestorThatAnEdit…` | `TestAPatchAheadOfItsParentHidesAnAncestor…`, `TestAnAnswerKeepsWhatWasRead…` |
| `TestAWriteIsRefusedOnlyIfItReplacesASumThatHasNotArrived` | `TestAWriteReplacesTheSumsThatItSawThoughTheyHaveNotArrived` |
| `TestADepotThatLacksAnEmptyObjectWhichStandsForOthersDoesNotCutIt`, `TestAContextWithNoRoomForItsSumsIsRefusedWhereAReadHasLetThemGo` | the same scenes, which are now taken and exact |
| `TestAnOldContextSubtractsNothing…`, `TestAReplacedIncrementStaysReplaced…`, `TestALateIncrementCounts…`, `TestTheContextOfAnIncrementKeeps…`, `TestASumThatGoesOnAfterAnOldFoldCountsOnce` | the same scenes without a fold, in `document/counter_test.go` |
| `TestACounterThatSixHundredDepotsHaveChangedIsFoldedSmall`, `TestAnIncrementThatAFoldMayLack…`, `TestAFoldChangesNothingThatATagIsMadeOf`, and four of a set that meets a fold after a loss | folds and accepted losses are gone |
| `TestAFoldedSumThatHasForkedCountsOnce`, `TestASetThatSawARenamedSum…`, `TestARenameFindsAHashedPath…`, `TestEachOfTwoPendingRemovalsOfOneDot…`, `TestAWriteReplacesAVersion…WhateverItsDotHashesTo` | renames, and hashes on removals, are gone |
| `TestARecoveredPatchHides…`, `TestARecoveredWriteHidesTheValueBeforeAWholeLineThatWasLost`, `FuzzCopiedBatch` | no edit is recovered past a gap, or copied |
| `TestRepeatedOffsetsDoNotPileUp`, `TestRepeatedOffsetsCountTowardsNoLimit…` | `TestASetRepeatsNoOffsetThatTheRecordHas` |
| `TestAPatchWaitsForOneThatItSawClearItsField` | lost its case of an increment alone, which now waits for nothing by design |
| `TestAPatchWithALongLineFromAReadFitsAFullBatch` | a case of `TestAPatchAtADepotThatIsJustBehindFitsAFullBatch` |
| `TestADocumentIsDeletedThoughMoreSumsChange…` | `…IsDeletedOnceItsWritersPause` |
| the tests of descriptions and pending removals | `replica/bans_test.go`; bans that miss go at a collapse or a compaction, and no longer on arrival |
| `TestAnAskerWithTooManyKeysToListTakesEveryKey` | an asker lists no keys |
| `TestAVersionKeepsItsAncestorsUntilItIsStable`, `TestNoAncestorIsDroppedByAWatermark…`, `FuzzStoredChanges` | `TestARecordRemembersWhatHasGone…`, `TestNothingIsForgottenUnderAWatermark…`, `FuzzNarrowChanges`, `FuzzWideChanges` |
| three stories of a depot that is cut off and takes a context, and `TestADeleteThatCannotHideEveryOlderValueIsRefused…` | `TestADepotThatIsCutOffTakesAnyContext`, `TestADeleteAheadOfALongPastHidesEveryOlderValue`: 13 pasts each, with and without floors, and no refusal |
| `TestASetOverOneOfALostLifeSparesTheIncrementsOfTheOther` | is refused at the resumed member. Carried elsewhere, it is the stated limit of a lost life's context |
| `TestAFingerprintDoesNotSayThatALineIsTruncated`, `TestARetryAtRelease1GetsTheContextOfTheFirstAnswer` | no member of 1.0 shares a log |
| `TestAWriteOnlyTokenCannotFindACountByTheContextOfItsSet` | an answer now repeats the sums of the context that was sent. The test demands that it shows no other |
| `TestAUsualUpdateTakesFewBytesBesideItsValue` | allows 16 bytes for 12, since an edit carries the stamp of what it drops |
| `TestTransfersThatAreCutAnywhereShowWhatTheSlowModelDoes` | compacts before it looks for tombstones, and now also looks for gone and floors |

`TestNothingHoldsAWholeRecordInMemory` allows four bytes more for each edit, for the hashes that a small cluster keeps.

## The other checks of the schedules

- The check for leftover tombstones had stopped looking at documents, and ignored floors. It now sees both, and a read settles a wide document as it does a wide value.
- A refusal for want of stable edits is allowed only if the member lacks an edit that some watermark covers. That is as strict as it can be.
- The tests of trimming compacted before they counted. They now also demand that reads had found just the records which that compaction leaves.
- Clients now write with the answers to increments too, so a refusal is allowed for a context whose increment shares a sum.
