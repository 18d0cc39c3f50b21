package api

import (
	"testing"

	"depotledger.example/depot/internal/tiertest"
)

// These tests take too long for go test -short.
func TestMain(m *testing.M) {
	tiertest.ShortSkips(m,
		"TestAContextOfThousandsOfSiblingsFitsInAHeader",
		"TestAFloodOfSmallWritesIsRefusedWhileReadsGoOn",
		"TestALoneMemberSavesAWriteThatWantsCopiesAndSaysThatItIsBehind",
		"TestAPageOfDocumentsIsBoundedWithItsContexts",
		"TestAReadKeepsNothingOfItsRequestLine",
		"TestASlowBodyEndsWithItsToken",
		"TestAWatchEndsOnceItsMemberKnowsThatItIsRemoved",
		"TestAWatchEndsWithItsToken",
		"TestAWriteIsRefusedIfItsTokenExpiredWhileItsBodyCame",
		"TestOneWriteResolvesAFullSetOfSiblings",
		"TestValuesComeBackByteForByte",
	)
}
