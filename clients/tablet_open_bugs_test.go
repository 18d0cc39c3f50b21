//go:build linux

package clients_test

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/console/browsertest"
	"depotledger.example/depot/internal/lab/shaper"
)

func TestATabletThatMovedAcrossACutAndWasEvictedWhileClosedShowsNothingOlder(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Keep2", `the stock at the tablet: got <nil>`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		y.Network.Isolate(shaper.Reset, 0)
		y.toLeeds.setUp(false)
		y.openTab().run(`await ` + drawPads + `; await tablet.flush(); await tablet.close()`)
		y.evict()
		y.toYork.setUp(false)
		y.toLeeds.setUp(true)
		got := y.openTab().run(`
			await eventually(async () => await stated("ready") || (await stated("error"))?.code === "syncing");
			return await stated("ready") ? doc("a/stock") : { pads: -4 };`)
		y.want("the stock at the tablet", got, raw(`{"pads":-4}`))
	})
}

// needTablet skips a test that cannot run a tablet. In the process of an expected failure, a skip would pass for a fix.
func needTablet(t *testing.T) {
	need(t, "Node and npm", "npm", "--version")
	browsertest.NewTab(t) // which starts nothing until it is used
	t.Parallel()
}
