package stories

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// All the stories take minutes, so go test -short plays a sample: the quickest of those that internal/testdata/promise-tests.txt cites.
func TestMain(m *testing.M) {
	tiertest.ShortRunsOnly(m,
		"TestABackupOfALiveNodeBringsBackAClusterThatLostEveryDisk",
		"TestAClockThatKeepsJumpingStopsNothingAndAddsFewOrigins",
		"TestAContextOfARetiredOriginStillRemovesWhatItSaw",
		"TestACopiedDiskBecomesReadyThoughItsOnlyPeerIsFull",
		"TestADamagedLogGoesOnceAllThatItHeldHasComeFromPeers",
		"TestADamagedLogLosesOnlyTheOwnEditsThatCannotBeRead",
		"TestADeletedNameLeavesTheDictionariesOfEveryMemberAndBackup",
		"TestADictionaryWhoseRecordIsLostEverywhereIsDeclaredAgain",
		"TestAFullDiskStrandsNoOwnEditThatHasLeftTheLog",
		"TestAHungSenderIsLeftForAnother",
		"TestAMemberThatOnlyReadsOfItsRemovalDoesNotSayThatItsDiskMayGo",
		"TestAMemberWhoseEditsAreNotLeavingSaysSoAndIsNotListedAsCurrent",
		"TestANewMemberIsNeverTrimmedPast",
		"TestANormalRestartServesAtOnceWithNoLink",
		"TestARefilledDiskWaitsForAnExpiredMemberThatHoldsItsWrite",
		"TestARefilledDiskWaitsForTheOneMemberThatHoldsItsWrite",
		"TestARemovalThatWasLostWithItsDiskCanBeRepeatedWithoutForce",
		"TestARemovedMemberThatStillHoldsWritesIsDrainedWhenTheOperatorSays",
		"TestARevocationReachesEveryMemberAndOutlivesLostDisks",
		"TestASessionExposesARollbackThatNothingElseShows",
		"TestASoleFounderThatForgotTheOthersDoesNotSendThemIntoAResync",
		"TestAStartOnAFullDiskNeedsToWriteNothing",
		"TestAStartWaitsTwoSecondsAtMostAndOnlyForPeersThatDoNotAnswer",
		"TestAfterAStartOnAFullDiskNoEditIsShownUnderAnOldSession",
		"TestAnEditWaitsForItsDictionary",
		"TestAnEmptyDiskIsNotRefilledByARemovedMemberThatWasLeftRunning",
		"TestAnEmptyOrOldDiskCatchesUpBeforeItAnswers",
		"TestAnExpiredDepotRefusesADeleteOfAValueThatIsStableWithoutIt",
		"TestAnExpiredMemberResurrectsNothingAndLosesNothingOfItsOwn",
		"TestAnUnnoticedRollbackReusesNoDotAndLosesNoNewWrite",
		"TestNoRefillUndoesAForcedRemoval",
		"TestOnlyASessionFromAfterTheLastRefillStopsACutOffDepot",
		"TestReadsThatFailForAMomentSetNoStoreAside",
		"TestRemovalUnderLoadLosesNoWriteThatTheLeavingMemberTook",
		"TestRemovalWaitsForEditsThatOnlyTheLeavingMemberHas",
		"TestTwoRemovalsInARowLoseNothingThatTheFirstHandedOver",
		"TestTwoSidesThatExpiredEachOtherMergeWithNothingLost",
	)
}
