package edges_test

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node/health"
)

// Both lives of the parent give one dot to one key. The edge has seen only the first, which reached no member.
func TestAnEdgesWriteOverALostLifeOfItsParentLosesNothingOfTheNext(t *testing.T) {
	bugtest.ExpectFailure(t, "Resumed2c", `the second life's write is neither shown nor in escrow`, func(t *testing.T) {
		story(t, func(y yard) {
			y.at(y.a).put("common", "x", "")
			y.settle()
			snapshot := y.a.Snapshot()
			y.Partition(y.a)
			y.at(y.a).put(wagon, "first", "")
			y.Rounds(3)
			y.quarry.Reach()
			y.atQuarry().replace(wagon, "at the edge")
			y.a.Revert(snapshot)
			y.a.Put(wagon, "second", causal.Context{})
			y.Heal()
			y.quarry.Reach(y.a)
			y.settle()
			inEscrow := func(c health.Condition) bool { return c.Code == "writes_in_escrow" }
			if !slices.Contains(y.b.Values(wagon), "second") && !slices.ContainsFunc(y.a.Status().Conditions, inEscrow) {
				y.T.Error("the second life's write is neither shown nor in escrow")
			}
		})
	})
}
