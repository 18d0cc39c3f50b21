package fleet

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestAGroupsBacklogComesOnceAndHoldsUpNoLiveEdit",
		"TestAHeavierLoadMakesFullerFramesAndNotMore",
		"TestALostPacketHoldsUpItsLinkForOverARoundTrip",
		"TestAnOverloadedFleetGoesOnTakingAllThatItCanAndIsThenLiveAgain",
		"TestTheHalvesOfAFleetAreLiveAgainUnderLoadAfterASplitThatOutlastsTheLogs",
		"TestMembersWhoseCoresAreFullOfWorkThatCanWaitGoOnRelaying",
		"TestMembersThatLoseTheirCoresInSpellsKeepUpByAskingForFewerFrames",
		"TestNoPairOfTroublesTrapsTheFleet",
		"TestASeedReplaysExactly",
		"TestHedgesGoRoundPathsThatFallSilent",
		"TestReturningMembersGetLevelAndNoFasterThanTheirLinks",
		"TestTwoFifthsOfTheMembersReturnTogetherUnderLoadAndAllGetLevel",
	)
}
