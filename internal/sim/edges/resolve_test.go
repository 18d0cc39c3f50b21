package edges_test

import (
	"testing"

	"depotledger.example/depot/client"
)

func TestAnEdgeWithNoLinkSettlesItsConflictsByARule(t *testing.T) {
	story(t, func(y yard) {
		y.at(y.a).put(wagon, "stopped", "")
		y.at(y.a).patch(stock, `{"n":7}`, "")
		y.atQuarry().put(wagon, "fit", "")
		y.settle()
		seen := y.atQuarry().doc(stock).Context
		y.at(y.b).patch(stock, `{"n":9}`, y.at(y.b).doc(stock).Context)
		y.atQuarry().patch(stock, `{"n":8}`, seen)
		y.settle()
		y.quarry.Reach()
		kept := 0
		q := client.ResolveQuery{EveryKey: true, Prefer: "member:" + y.quarry.String(), Apply: true}
		for page, err := range y.atQuarry().Resolve(y.T.Context(), q) {
			y.Must(err)
			for _, d := range page.Decisions {
				if kept++; d.Kept == nil {
					y.T.Errorf("it leaves %s: %s", d.Key, d.Left)
				}
			}
		}
		if y.quarry.Reach(y.a); kept != 2 {
			y.T.Errorf("it has decided %d conflicts of 2", kept)
		}
		y.settle()
		y.everywhere(func(c crew) { c.want(wagon, "fit"); c.wantDoc(stock, `{"n":8}`) })
	})
}
