package edges_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// All the stories take minutes, so go test -short plays a sample of the quick ones.
func TestMain(m *testing.M) {
	tiertest.ShortRunsOnly(m,
		"TestADamagedLogLosesNoWrite",
		"TestAFileSavedAtAnEdgeWithNoLinkReachesItsKeepersOnce",
		"TestAFullDiskRefusesWritesAndRecovers",
		"TestAPowerCutTakesBackNothingThatAnEdgeHasShown",
		"TestARevokedEdgeKeepsItsWritesUntilItHasANewToken",
		"TestAWatchSeesEachChangeOnceThroughRestartsAndMoves",
		"TestAWriteIsShownAtOnceAndReachesEverySiteUnderItsEdgesName",
		"TestAWriteThatItsHomeLosesIsMadeAgainOnce",
		"TestAnEdgeAnswersAsAMemberDoes",
		"TestAnEdgePushesNoWriteThatAPowerCutCouldForget",
		"TestAnEdgeRefusesWhatItDoesNotHoldOrOffer",
		"TestAnEdgeThatIsCutOffGoesByTheRolesThatItHas",
		"TestAnEdgeThatIsCutOffKeepsToItsSchemasAndItsEarlierWritesStand",
		"TestAnEdgeThatLosesAWholeFolderLosesNoWrite",
		"TestAnOfflineChainSurvivesPowerCutsAndLostAnswers",
		"TestAnOfflineWriteConflictsWithWhatItHadNotSeen",
		"TestRandomFaultsLoseNothingRepeatNothingAndShowNothingOlder",
		"TestTwoCopiesOfOneDiskMakeItsWritesOnce",
	)
}
