//go:build linux

package clients_test

import (
	"crypto/rand"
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

func TestATabletThatIsEvictedAndClosedDuringAPushMakesItsRepeatOnce(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Kiosk4b", `the stock after the repeat: got map\[pads:-8\]`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		tab := y.openTab()
		tab.run(`await tablet.ready()`)
		deliver := y.evictDuringAPush(tab)
		tab.run(`await tablet.close()`)
		tab = y.openTab()
		tab.run(`await tablet.ready()`)
		deliver()
		y.wantOneDraw(tab)
	})
}

// The delete is in the lane of saves that follow. A later save keeps the put's lane from being called stable with that.
func TestATabletsPutThatStaysInItsOutboxDoesNotOutlastItsDelete(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Kiosk3b", `the deleted key: got \[fit\]`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		backups := y.backUpAll()
		tab := y.offlineTab()
		must(t, y.Members()[1].Stop())
		tab.run(`
			const photo = async () => ({ op: "put", key: P + "photo", value: new Uint8Array(1e6), context: (await tablet.get(P + "photo")).context });
			await tablet.batch([await photo()]);
			await tablet.close();
			tablet = await Tablet.open(options);
			const { context } = await tablet.put(P + "7", "fit");
			await tablet.batch([{ op: "delete", key: P + "7", context }, await photo()]);
			for (let i = 0; i < 18; i++) await tablet.batch([await photo()]);`)
		y.toYork.setUp(true)
		tab.run(`await tablet.flush()`)
		y.toYork.setUp(false)
		must(t, y.Start(t.Context()))
		// Once another tablet's later save is stable, so are this one's.
		newYard(t, y.stage, "witness").openTab().run(`await tablet.put(P + "1", "1"); await eventually(() => stated("kept"), 0)`)
		must(t, y.Members()[1].Stop())
		tab.run(`await tablet.put(P + "8", "later")`)
		y.pushUnheard("8", "later")
		y.toYork.setUp(true)
		tab.run(`await eventually(() => stated("kept"), 2)`)
		y.restoreAll(backups)
		y.patch(y.atYork, "news", `{"n":1}`)
		y.setOnline(true)
		y.want("the deleted key", tab.run(`await eventually(() => doc("news"), { n: 1 }); return texts("7")`), raw(`[]`))
	})
}

func TestATabletTakesBackAPrefixThatDoesNotFit(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Kiosk6", `dropping the prefix: got disk_full`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		y.fill(4000, func(int) string {
			noise := make([]byte, 1000)
			rand.Read(noise)
			return fmt.Sprintf(`{"noise":"%x"}`, noise)
		})
		y.converge()
		y.setOnline(false)
		y.setQuota(4e6)
		tab := y.openTab()
		tab.run(`await tablet.configure({ prefixes: [P + "a/"] })`)
		y.setOnline(true)
		tab.run(`
			await tablet.ready();
			await tablet.configure({ prefixes: [P + "a/", P + "part/"] });
			await eventually(async () => (await stated("error"))?.code, "disk_full")`)
		y.setOnline(false)
		y.setQuota(2e6) // so that no room is left over, once saves have used what the browser had counted on
		got := tab.run(`
			for (let i = 0; await tablet.put(P + "a/" + i, "x".repeat(1000)).catch(() => false); i++);
			return tablet.configure({ prefixes: [P + "a/"] }).then(() => "ok", ({ code }) => code)`)
		y.want("dropping the prefix", got, "ok")
	})
}

func TestATabletFromABackupMakesARepeatOnce(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Kiosk10", `the stock after the repeat: got map\[pads:-8\]`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		tab := y.restoreDevice()
		y.toYork.setUp(true)
		tab.run(`await eventually(() => doc("a/stock"), { pads: -4 })`)
		y.wantOneDraw(tab)
	})
}

func TestATabletThinsItsReadingsThoughAnUnrelatedSaveIsSetAside(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Latch3", `got a long context`, func(t *testing.T) {
		restoreOnlyMember(t,
			`tablet.put(P + "a/1", "1");
			await tablet.batch([{ op: "put", key: P + "a/8", value: "x" }, { op: "put", key: P + "b/1", value: "x" }]);
			for (let km = 1; km <= 100; km++) await tablet.patch(P + "a/7", { km: max(km) })`,
			`await tablet.configure({ prefixes: [P + "a/", P + "news"] });
			const flush = tablet.flush.bind(tablet);
			tablet.flush = () => refused("set_aside", flush())`,
			`tablet.getDoc(P + "a/7").then(({ context }) => context.length < 400 ? "a short context" : "a long context of " + context.length)`, `"a short context"`)
	})
}
