//go:build linux

package clients_test

import (
	"bytes"
	"flag"
	"fmt"
	"net/http"
	"os"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/lab/cluster"
)

var tabletRecord = flag.String("tablet.record", "", "the dist folder of release 2.0's client, with which to write its fixture again")

const storeOfRelease2 = "testdata/tablet/store-2.0.json"

// keyedSaves is run by both releases.
const keyedSaves = `const keyed = [
	await tablet.patch(P + "stock", { pads: inc(-4) }, "", { idempotencyKey: "job 1" }),
	await tablet.batch([{ op: "put", key: P + "photo", value: Uint8Array.of(255, 0) }, { op: "patch", key: P + "stock", patch: { pads: inc(-1) } }], { idempotencyKey: "job 2" }),
];`

// everythingShown leaves out the ETags, which a release may change.
const everythingShown = `const shown = [...await Array.fromAsync(tablet.scanDocs()), ...await Array.fromAsync(tablet.scan())].map(({ etag, ...rest }) => rest);`

func TestRecordATabletsStore(t *testing.T) {
	if *tabletRecord == "" {
		t.Skip("it needs -tablet.record")
	}
	y := newYard(t, newTabletStage(t), "old")
	y.pages.Handle("/old/", http.StripPrefix("/old/", http.FileServer(http.Dir(*tabletRecord))))
	y.patch(y.atYork, "wagon", `{"status":"fit","booked":true}`)
	y.patch(y.atYork, "scrap", `{"n":{"$inc":3}}`)
	y.patch(y.atYork, "untouched", `{"a":1,"b":2,"n":{"$inc":3}}`)
	y.patch(y.atYork, "untouched", `{"a":null,"n":7}`)
	page := &tab{t: t, ctx: y.browser}
	page.run(fmt.Sprintf(`
		globalThis.P = "old/";
		globalThis.tablet = await (await import("/old/index.js")).Tablet.open({ parents: [%q], token: %q, prefixes: [P], author: "fitter" });
		await tablet.ready();`, y.toYork.URL, y.grant.Token))
	y.setOnline(false)
	must(t, os.WriteFile(storeOfRelease2, append(page.run(keyedSaves+`
		await tablet.patch(P + "wagon", { status: "stopped", booked: null, km: max(130), first: min("b"), notes: {} }, (await tablet.getDoc(P + "wagon")).context);
		await tablet.patch(P + "wagon", { km: max(140) });
		await tablet.deleteDoc(P + "scrap", (await tablet.getDoc(P + "scrap")).context);
		await tablet.delete(P + "gone", (await tablet.put(P + "gone", "x")).context);
		const { context } = await tablet.put(P + "note", "one");`+everythingShown+`
		const outbox = await tablet.outbox();
		await tablet.close();
		return { time: Date.now(), keyed, context, shown, outbox, store: await (await import("/tablet/dump.mjs")).dump("depot-ledger/default") };`), '\n'), 0o644))
}

// The members are new, so that no certificate can expire. To the tablet they are its old ones, after the loss of all their edits.
func TestATabletOpensTheStoreOfRelease2(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "old")
	const load = `const old = await (await fetch("/tablet/store-2.0.json")).json();`
	(&tab{t: t, ctx: y.browser}).run(load + `await (await import("/tablet/dump.mjs")).restore(old.store)`)
	y.setOnline(false)
	tab := y.openTab()
	tab.run(load + everythingShown + `
		Date.now = () => old.time + Math.round(performance.now()); // or its idempotency keys would expire
		same([shown, await tablet.outbox(), await stated("pending")], [old.shown, old.outbox, 8]);
		await tablet.put(P + "note", "two", old.context, { idempotencyKey: "job 3" });
		await refused("outcome_unknown", tablet.patch(P + "stock", { pads: inc(-4) }, "", { idempotencyKey: "job 1" }));
		await tablet.configure(Object.assign(options, { author: "fitter" })); // who made those saves
		` + keyedSaves + `
		same([keyed, await stated("pending")], [old.keyed, 9]);`)
	other := *y
	other.name = "another"
	tab.run(fmt.Sprintf(`await tablet.configure({ token: %q })`, other.addEdge("old/").Token))
	y.setOnline(true)
	// That store has no token by which to show whose its saves are.
	tab.run(`await eventually(async () => /another edge/.test((await stated("error"))?.message)); await tablet.configure(options)`)
	tab.run(`await tablet.flush(); await eventually(() => stated("kept"), 0);` + keyedSaves)
	y.wantEverywhere(tab, "stock", `{"pads":-5}`)
	y.wantEverywhere(tab, "wagon", `{"status":"stopped","km":140,"first":"b","notes":{}}`)
	y.wantEverywhere(tab, "scrap", `null`)
	for key, want := range map[string][][]byte{"note": {[]byte("two")}, "photo": {{255, 0}}, "gone": nil} {
		item, err := y.leeds.Get(t.Context(), "old/"+key)
		must(t, err)
		var got [][]byte
		for _, sibling := range item.Siblings {
			got = append(got, sibling.Value)
		}
		y.want(key, got, want)
	}
}

func TestALabelThatRelease20TookPast53BitsBlocksNoTablet(t *testing.T) {
	const release20 = "55192c84"
	need(t, "the repository's history", "git", "cat-file", "-e", release20)
	t.Parallel()
	old, err := cluster.BuildRelease(t.Context(), t.TempDir(), release20)
	must(t, err)
	y := newYard(t, serveTablet(t, newStageOf(t, old)), "van")
	faulty := *y
	faulty.name = "faulty"
	push := wire.Push{Stream: wire.NewStream(faulty.name, 1), Home: 1, First: 1 << 53, Unblock: true, Oldest: true}
	for n := range 4 {
		push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: fmt.Sprint(document.Prefix, "van/", n), Value: []byte(`{"status":"fit"}`)}}})
	}
	request, err := http.NewRequestWithContext(t.Context(), "POST", y.york.URL+wire.PushPath, bytes.NewReader(wire.Deflate(push.Encode())))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+faulty.addEdge("van/").Token)
	answer, err := http.DefaultClient.Do(request)
	must(t, err)
	answer.Body.Close()
	program, err := buildOnce()
	must(t, err)
	for _, m := range y.Members() {
		must(t, m.Stop())
		m.Install(program)
	}
	must(t, y.Start(t.Context()))
	y.converge()

	tab := y.openTab()
	tab.run(`
		same(await doc("3"), { status: "fit" });
		await refused("bad_request", tablet.update(P + "3", (wagon) => Object.assign(wagon, { status: "stopped" })));
		await tablet.update(P + "3", (wagon) => Object.assign(wagon, { km: 1 }));`)
	y.wantEverywhere(tab, "3", `{"status":"fit","km":1}`)
	y.patch(y.leeds, "3", `{"status":"checked"}`)
	y.wantEverywhere(tab, "3", `{"status":"checked","km":1}`)
	tab.run(`await tablet.update(P + "3", (wagon) => Object.assign(wagon, { status: "stopped" }))`)
	y.wantEverywhere(tab, "3", `{"status":"stopped","km":1}`)
}

// Such a tab keeps no spares, and would install a restore without sending the others' again.
func TestATabOfRelease2IsShutOutOfAStoreThatThisOneHasOpened(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "old")
	old := &tab{t: t, ctx: y.browser}
	old.run(`
		await (await import("/tablet/dump.mjs")).restore((await (await fetch("/tablet/store-2.0.json")).json()).store);
		globalThis.connect = () => new Promise((done) => Object.assign(indexedDB.open("depot-ledger/default", 1), { onsuccess: done, onerror: done }));
		const db = (await connect()).target.result;
		db.onversionchange = () => db.close();`)
	y.setOnline(false)
	tab := y.openTab()
	y.want("how the old tab's next opening ends", old.run(`return (await connect()).type`), raw(`"error"`))
	y.want("the pending saves", tab.run(`return stated("pending")`), raw(`8`))
}

func TestATabletOpensAStoreOfRelease2ThatIsOverItsQuota(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "old")
	(&tab{t: t, ctx: y.browser}).run(`await (await import("/tablet/dump.mjs")).restore((await (await fetch("/tablet/store-2.0.json")).json()).store)`)
	y.setQuota(1)
	y.setOnline(false)
	y.want("the pending saves", y.openTab().run(`return stated("pending")`), raw(`8`))
}

// The store is evicted after a keyed save, and a tab of release 2.0 fills another, without the members' list of keys.
func TestATabletRecallsItsKeysIntoAStoreThatRelease2Filled(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "old")
	const save = `await tablet.patch(P + "drawn", { n: inc(-4) }, "", { idempotencyKey: "job 9" });`
	first := y.openTab()
	first.run(`await tablet.ready();` + save + `await tablet.flush(); await tablet.close()`)
	y.converge()
	y.evict()
	first.run(`await (await import("/tablet/dump.mjs")).restore((await (await fetch("/tablet/store-2.0.json")).json()).store)`)
	got := y.openTab().run(`await tablet.flush();` + save + `await tablet.flush(); return doc("drawn")`)
	y.want("the count", got, raw(`{"n":-4}`))
}
