package files_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

func TestMain(m *testing.M) {
	tiertest.ShortRunsOnly(m,
		"FuzzMessages",
		"TestADeletedFileGoesOnlyOnceEveryMemberKnowsAndItsTimeHasRun",
		"TestAFileSavedWithNoLinkReachesItsKeepersAndWhoeverAsks",
		"TestKeepersThatChangeDuringACutLeaveEnoughCopies",
		"TestNoStandingDropsACopyThatOthersCountOnOrKeepsOneThatNobodyHasVouchedFor",
		"TestOnlyATimerThatBeganAfterTheLastRestoreRemovesACopy",
	)
}
