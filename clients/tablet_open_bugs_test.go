//go:build linux

package clients_test

import (
	"fmt"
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

func TestATabletEvictedBeforeItsHandOverKnowsTheKeysOfItsFormerEdge(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "User7b", `the pads after the repeat: got -8`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "former")
		tab := y.openTab()
		tab.run(`await ` + drawPads + `; await tablet.flush()`)
		y.converge()
		other := *y
		other.name = "another"
		y.grant = other.addEdge("former/")
		y.toYork.setUp(false)
		y.toLeeds.setUp(false)
		tab.run(fmt.Sprintf(`await tablet.configure({ token: %q }); await tablet.close()`, y.grant.Token))
		y.evict()
		y.toYork.setUp(true)
		y.toLeeds.setUp(true)
		got := y.openTab().run(`await tablet.ready(); await ` + drawPads + `; return (await doc("a/stock")).pads`)
		y.want("the pads after the repeat", got, raw(`-4`))
	})
}

// needTablet skips a test that cannot run a tablet. In the process of an expected failure, a skip would pass for a fix.
func needTablet(t *testing.T) {
	need(t, "Node and npm", "npm", "--version")
	browsertest.NewTab(t) // which starts nothing until it is used
	t.Parallel()
}

func TestATabletThatSavesToManyKeysHaveFilledPullsAgain(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Halt4", `the news at the tablet: got <nil>`, func(t *testing.T) {
		y, tab := sendFromAFullTablet(t)
		y.patch(y.atYork, "news", `{"n":1}`)
		got := tab.run(`for (let n = 0; n < 100 && !(await doc("news"))?.n; n++) await sleep(200); return (await doc("news"))?.n ?? null`)
		y.want("the news at the tablet", got, raw(`1`))
	})
}

func TestATabletRepeatsNoSaveOfflineInAStoreThatRelease2FilledAgain(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Signal14b", `the pads after the repeat: got -8`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "old")
		first := y.openTab()
		first.run(`await tablet.ready(); await ` + drawPads + `; await tablet.flush(); await tablet.close()`)
		y.converge()
		y.evict()
		first.run(`await (await import("/tablet/dump.mjs")).restore((await (await fetch("/tablet/store-2.0.json")).json()).store)`)
		y.toYork.setUp(false)
		y.toLeeds.setUp(false)
		tab := y.openTab()
		tab.run(`await ` + drawPads + `.catch(({ code }) => same(code, "outcome_unknown"))`)
		y.toYork.setUp(true)
		y.toLeeds.setUp(true)
		got := tab.run(`await tablet.flush(); await eventually(() => stated("kept"), 0); return (await doc("a/stock")).pads`)
		y.want("the pads after the repeat", got, raw(`-4`))
	})
}
