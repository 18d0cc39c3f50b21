package kv_test

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestAPatchIsAnsweredThoughItsRecordBecameWideAfterARead",
		"TestAPowerCutAtAnyPointKeepsBatchesWholeAndRetriesHarmless",
		"TestAVersionMeetsTheBansOfThousandsOfDepots",
		"TestAReadOfAHundredThousandSiblingsHasASmallContextAndTheyCanBeResolved",
		"TestASmallRequestCannotMakeABatchThatNoLinkCarries",
		"TestManyDepotsThatPatchAVersionThatHasNotArrivedCostMemoryInProportion",
		"TestNothingHoldsAWholeRecordInMemory",
		"TestReadsDoNotKeepTheManyVersionsOfTinyDocuments",
		"TestSmallBatchesDoNotEachHoldTheManyVersionsOfTheirKeys",
	)
}
