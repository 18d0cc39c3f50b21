package lsm

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestACompactionWithNoSlackTakesMoreAsItFallsBehind",
		"TestALargeTreeCompactsAtOneRateFromEarlyOn",
		"TestALargeTreeDoesNotMeetItsBoundOnDepthAllAtOnce",
		"TestATreeBehavesAsAMap",
		"TestDamageCostsItsKeysThroughFlushesCompactionsAndCrashes",
		"TestNoEntrySeemsOlderThanItIs",
		"TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing",
		"TestSmallEditsOfALargeTreeAreMergedWithEachOtherBeforeItsBase",
		"TestSteadyEditsCostBoundedSpaceAndWrites",
		"TestTablesThatCanBeOpenedAgainTakeTheirOldPlaces",
	)
}
