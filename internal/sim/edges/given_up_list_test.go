package edges_test

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/edges"
)

// Once the receipts are given up, the quarry's write counts as lost. So the siding's write, which has seen it, bans it.
func TestAGivenUpValueIsListedThoughALaterWriteHasBannedIt(t *testing.T) {
	t.Parallel()
	edges.Run(t, sim.Config{Members: 2, LogLimit: 1 << 20}, func(w *edges.World) {
		const written = `{"axle":2,"fault":"brakes"}`
		y := yard{World: w, a: w.Members[0], b: w.Members[1]}
		y.Converge()
		y.quarry = w.AddEdge("quarry", held, y.a)
		siding := w.AddEdge("siding", held, y.a)
		y.atQuarry().patch(stock, written, "")
		y.settle()
		y.quarry.Reach()
		siding.Reach()
		offline := y.crew(siding.Client())
		offline.patch(stock, `{"fault":"doors"}`, offline.doc(stock).Context)
		y.at(y.a).fill(0, 20_000) // with no padding, so that one block has the receipts and the stock
		y.Rounds(10)
		y.Must(y.b.Stop())
		y.loseReceipts(y.a)
		folders := []sim.Folder{y.a.GiveUp(), y.b.SetAside()}
		siding.Reach(y.a)
		y.Await("the siding's write", 200, func() bool { return siding.Status().Edge.Outbox == 0 })

		if listed := y.a.Salvage(folders...).Values(stock); !slices.Equal(listed, []string{written}) {
			y.T.Errorf("the list has %q, want %s", listed, written)
		}
		y.at(y.a).wantDoc(stock, `{"fault":"doors"}`)
	})
}
