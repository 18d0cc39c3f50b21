package edges_test

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestAnEdgeHidesAReplacedWriteWhoseReceiptWasGivenUp(t *testing.T) {
	bugtest.ExpectFailure(t, "Tally1", `wagon/7 has \["first" "second"\]`, func(t *testing.T) {
		loneStory(t, func(y yard) {
			y.unheard(func(c crew) { c.put(wagon, "first", "") })
			y.at(y.a).replace(wagon, "second")
			y.giveUpReceipts()
			y.quarry.Reach(y.a)
			y.Rounds(300)
			y.at(y.a).want(wagon, "second")
			y.atQuarry().want(wagon, "second")
		})
	})
}
