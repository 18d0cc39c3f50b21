# Tests1: Tests failed now and then

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

| test | cause | cure |
| --- | --- | --- |
| `TestACarriedContextRemovesWhatItSawThoughItMeetsTheOtherBranchFirst` | the product: K9 | K9's fix. It passed 200 of 200 on two cores |
| `TestEveryBenchmarkRunsSmall`, in `storm --documents` | members folded its counter by edits of their own, after the load had ended | [no more folds are made](../undo-folding.md) |
| `TestARemovedMemberSaysThatItHoldsAnEarlierLeaversWrites` | it mended a cut before the links had closed, so bytes that were held in it told a member of the removal | it waits for them to close, and passed 1,000 of 1,000 |
| `TestASaveInDoubtIsSentAgainOnlyAsItWasAndOnlyInTime` | it moved the page's clock, and then pressed a button that a redraw in between had rightly taken away | it does both in one step, and demands the same |
| `TestSchedulesOfFalteringDisks`, under the race detector | a fault set a flag without the lock, while a write in flight read it | the flags are set under the lock |
| `TestRecoveryKeepsAnotherLifesWriteThoughItsOnlyTrailWasDamaged` | it damaged the second largest file of a store, and the manifest is about as large as the trails' table. That is inferred from their sizes, since it failed once | it chooses among the tables alone |
| `TestARestoredDiskWaitsForWhatAnotherWaitingMemberHolds`, under the race detector | it counted on the repair rate to slow a transfer, but a log may be pushed instead, and arrive before its owner has reported. The answers were right | a second scene has no log to push, and there the wait must be named |
| `TestADamagedLogWaitsForAnAbsentMemberOnlyIfThatMayHoldWhatItLost` | edits that a cut had held up arrived as it healed, so a peer did have them | it breaks that connection first |
| `TestARunGoesOnWithoutItsFirstMachineAndTakesInALateOne` | its ports could be those of another cluster on the machine. That is inferred, since it failed once and dropped the error | it keeps below those, and logs the error |
| `TestAWitnessThatAPowerCutToreIsNotDamage`, always under the race detector | there the simulated disk spoils a buffer that it has written, and the test went on using that | it writes a copy |

The race detector also shuffles Go's scheduler, which is why such tests fail under it: that one failed 1 in 80 without the shuffle, and 1 in 7 with it.

The product was at fault in two more: Repairs1 and Trimming1.

**Cost.** None, apart from what those entries and K9's record.
