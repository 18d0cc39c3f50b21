//go:build linux

package clients_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/lab/shaper"
)

// In each story a tablet's store, token or prefixes change under it, and its answers stay true.
func TestATabletTellsTheTruth(t *testing.T) {
	t.Parallel()
	s := newTabletStage(t)
	for _, story := range []struct {
		name string
		tell func(*yard)
	}{
		{"flush", tellsOfAnEarlierEviction}, {"recalled", knowsItsKeysAfterAnEviction}, {"repeated", repeatsBeforeItRefuses},
		{"clock", keepsItsKeysWhenItsClockIsPutRight}, {"renamed", takesAnotherEdgesToken}, {"narrowed", sendsUnderItsOldToken},
		{"lanes", keepsWaitingSavesApart}, {"etag", tagsWhatItShows}, {"watch", resetsWatchesWithItsPrefixes},
		{"shed", shedsAFullOutbox(`"photo"`)}, {"shed-all", shedsAFullOutbox(`n`)}, {"authors", confirmsNoOtherAuthorsSave},
		{"unproven", goesOnWithNoTokenOfItsFormerEdge},
	} {
		t.Run(story.name, func(t *testing.T) { story.tell(newYard(t, s, story.name)) })
	}
}

// offlineTab returns a tab whose tablet has filled from York, and then lost both links.
func (y *yard) offlineTab() *tab {
	y.toLeeds.setUp(false) // or a slow answer from York would make Leeds the home of its streams
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	return tab
}

const drawPads = `tablet.patch(P + "a/stock", { pads: inc(-4) }, "", { idempotencyKey: "job" })`

func tellsOfAnEarlierEviction(y *yard) {
	tab := y.offlineTab()
	tab.run(`await tablet.put(P + "defect", "brakes")`)
	y.evict()
	tab.run(`await eventually(() => stated("ready"), false)`)
	y.setOnline(true)
	tab.run(`await tablet.put(P + "next", ""); await refused("evicted", tablet.flush()); await tablet.flush()`)
}

func knowsItsKeysAfterAnEviction(y *yard) {
	const jobs = `const job = async (i, n = 1) => (await tablet.patch(P + "stock", { n: inc(n) }, "", { idempotencyKey: "job " + i })).dot;
		const dots = await Array.fromAsync({ length: 150 }, (_, i) => job(i));`
	tab := y.openTab()
	first := tab.run(jobs + `await tablet.flush(); return dots`)
	y.converge()
	y.setOnline(false)
	tab.run(jobs + `await job("unsent")`)
	y.evict()
	tab.run(`
		await refused("evicted", tablet.flush());
		const hasty = await Tablet.open({ ...options, retryForMs: 0 });
		await refused("outcome_unknown", hasty.patch(P + "stock", { n: inc(1) }, "", { idempotencyKey: "job 0" }));
		await refused("outcome_unknown", hasty.update(P + "stock", () => {}, { idempotencyKey: "job 0" }));
		await hasty.close();`)
	y.setOnline(true)
	tab.run(jobs + `same(dots, ` + string(first) + `); await refused("idempotency_mismatch", job(0, 2)); await job("unsent"); await job("new")`)
	y.wantEverywhere(tab, "stock", `{"n":152}`)
}

func confirmsNoOtherAuthorsSave(y *yard) {
	const repeats = `
		await tablet.configure({ author: "next shift" });
		await refused("outcome_unknown", ` + drawPads + `);
		await tablet.configure({ author: options.author });
		same((await ` + drawPads + `).dot, first.dot);`
	tab := y.openTab()
	tab.run(`globalThis.first = await ` + drawPads + `;` + repeats + `await tablet.flush()`)
	y.converge()
	y.evict()
	tab.run(`await refused("evicted", tablet.flush()); await tablet.ready();` + repeats)
	y.wantEverywhere(tab, "a/stock", `{"pads":-4}`)
}

func repeatsBeforeItRefuses(y *yard) {
	y.setQuota(1 << 20)
	tab := y.offlineTab()
	tab.run(`
		const first = await ` + drawPads + `;
		await tablet.configure({ prefixes: [P + "b/"] });
		same(await ` + drawPads + `, first);
		const update = (idempotencyKey) => tablet.update(P + "a/stock", (stock) => Object.assign(stock, { pads: inc(-4) }), { idempotencyKey });
		await refused("outcome_unknown", update("job"));
		await refused("not_held", update("new"));
		let n = 0;
		const fill = async (size) => { for (;;) await tablet.put(P + "b/" + n++, crypto.getRandomValues(new Uint8Array(size))) };
		for (const size of [20_000, 2000, 1]) await refused("disk_full", fill(size));
		same(await ` + drawPads + `, first);`)
}

func keepsItsKeysWhenItsClockIsPutRight(y *yard) {
	y.offlineTab().run(`
		let now = Date.now();
		Date.now = () => now;
		const after = (hours) => { now += hours * 3600e3; return tablet.patch(P + "n", { n: inc(1) }, "", { idempotencyKey: "at " + now }) };
		const first = await ` + drawPads + `;
		for (const hours of [40 * 24, -80 * 24, ...Array(29 * 4).fill(6)]) await after(hours);
		same(await ` + drawPads + `, first);
		for (let i = 0; i < 4; i++) await after(6);
		same((await ` + drawPads + `).dot === first.dot, false); // keys do expire`)
}

func takesAnotherEdgesToken(y *yard) {
	y.toLeeds.setUp(false)
	tab := y.openTab()
	y.Network.Isolate(shaper.Reset, 0) // so that the tablet keeps what it has sent
	defer y.Network.Heal()
	tab.run(`await tablet.patch(P + "wagon", { status: "fit" }); await tablet.flush()`)
	y.patch(y.atYork, "wagon", `{"status":"stopped"}`)
	y.setOnline(false)
	tab.run(`await tablet.patch(P + "stock", { n: inc(1) })`)
	other := *y
	other.name = "another"
	tab.run(fmt.Sprintf(`await tablet.configure({ token: %q })`, other.addEdge("renamed/").Token))
	y.toYork.setUp(true)
	tab.run(`
		await tablet.flush();
		same([await doc("wagon"), await stated("kept")], [{ status: "stopped" }, 2]);
		await tablet.patch(P + "stock", { n: inc(10) });`)
	must(y.t, y.atYork.RevokeToken(y.t.Context(), y.grant.ID))
	y.toYork.CloseClientConnections()
	y.Network.Heal()
	y.wantEverywhere(tab, "stock", `{"n":11}`)
	tab.run(`await eventually(() => stated("kept"), 0)`)
}

// The radio takes the former token out of each pull, as a member ignores one whose key has been rotated away.
func goesOnWithNoTokenOfItsFormerEdge(y *yard) {
	y.toLeeds.setUp(false)
	tab := y.openTab()
	y.Network.Isolate(shaper.Reset, 0) // so that the tablet keeps what it has sent
	defer y.Network.Heal()
	tab.run(`await tablet.patch(P + "stock", { n: inc(1) }); await tablet.flush()`)
	y.toYork.faults.Store(wire.PullPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		data, _ := wire.Inflate(bufio.NewReader(r.Body), func(int) error { return nil })
		pull, _ := wire.ParsePull(data)
		pull.FormerTokens = nil
		data = wire.Deflate(pull.Encode())
		r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(data)), int64(len(data))
		member.ServeHTTP(w, r)
	}))
	other := *y
	other.name = "successor"
	tab.run(fmt.Sprintf(`
		await tablet.configure({ token: %q, prefixes: [P, "wider/"] });
		await tablet.ready(); // which takes a comparison
		await tablet.patch(P + "stock", { n: inc(10) });
		await tablet.flush();
		same([await doc("stock"), await stated("kept")], [{ n: 11 }, 2]);`, other.addEdge(y.name+"/", "wider/").Token))
}

// narrowed leaves an offline tablet with saves behind one that its new token does not allow.
func narrowed(y *yard) *tab {
	tab := y.offlineTab()
	tab.run(fmt.Sprintf(`
		await `+drawPads+`;
		await tablet.patch(P + "b/wagon", { n: inc(1) });
		await tablet.close();
		tablet = await Tablet.open({ ...options, token: %q, prefixes: [P + "b/"] });
		await tablet.patch(P + "b/wagon", { n: inc(10) });
		await tablet.patch(P + "b/other", { n: 1 });`, y.addEdge(y.name+"/b/").Token))
	return tab
}

func sendsUnderItsOldToken(y *yard) {
	tab := narrowed(y)
	y.setOnline(true)
	y.wantEverywhere(tab, "b/wagon", `{"n":11}`)
	stock, err := y.leeds.GetDoc(y.t.Context(), "narrowed/a/stock")
	must(y.t, err)
	y.want("the stock", stock.Doc, raw(`{"pads":-4}`))
}

func keepsWaitingSavesApart(y *yard) {
	tab := narrowed(y)
	must(y.t, y.atYork.RevokeToken(y.t.Context(), y.grant.ID))
	y.converge()
	y.setOnline(true)
	tab.run(`
		await eventually(async () => (await tablet.outbox()).map(({ ops }) => ops[0].key.slice(P.length)), ["a/stock", "b/wagon", "b/wagon"]);
		await eventually(async () => /a\/stock.*forbidden/.test(await stated("waiting")));`)
}

func tagsWhatItShows(y *yard) {
	y.patch(y.atYork, "stock", `{"shelf":"B4","booked":true,"n":{"$inc":10}}`)
	tab := y.openTab()
	tab.run(`globalThis.read = await tablet.getDoc(P + "stock")`)
	y.patch(y.atYork, "stock", `{"booked":null,"n":{"$inc":-4}}`)
	y.patch(y.atYork, "stock", `{"n":{"$inc":4}}`)
	tab.run(`
		await eventually(() => doc("stock"), { shelf: "B4", n: 10 });
		await refused("precondition_failed", tablet.patch(P + "stock", { n: inc(-4) }, "", { ifMatch: read.etag }));`)
}

func resetsWatchesWithItsPrefixes(y *yard) {
	y.offlineTab().run(`
		const watch = tablet.watch(), next = async () => (await watch.next()).value;
		await next();
		await tablet.put(P + "a/1", "");
		await tablet.configure({ prefixes: [P + "b/"] });
		await tablet.put(P + "b/1", "");
		await next();
		await tablet.configure({ prefixes: [P] });
		await tablet.put(P + "b/2", "");
		same((await next()).kind, "reset");`)
}

// The quota is never raised. key is an expression for where the n-th photo goes.
func shedsAFullOutbox(key string) func(*yard) {
	return func(y *yard) {
		y.setQuota(8 << 20)
		tab := y.offlineTab()
		saved := string(tab.run(`
			let n = 0;
			globalThis.photo = async () => {
				const [key, value] = [P + ` + key + `, new Uint8Array(200_000)];
				for (let i = 0; i < value.length; i += 50_000) crypto.getRandomValues(value.subarray(i, i + 50_000));
				await tablet.batch([{ op: "put", key, value, context: (await tablet.get(key)).context }, { op: "patch", key: P + "count", patch: { n: inc(1) } }]);
				n++;
			};
			await refused("disk_full", (async () => { for (;;) await photo() })());
			globalThis.shown = async () => [await doc("count"), await keys()];
			globalThis.before = await shown();
			return n;`))
		y.patch(y.atYork, "news", `{"n":1}`)
		y.setOnline(true)
		tab.run(`await eventually(async () => { same(await shown(), before); return [await stated("kept"), await doc("news")] }, [0, { n: 1 }])`)
		y.wantEverywhere(tab, "count", `{"n":`+saved+`}`)
		y.patch(y.atYork, "count", `{"n":0}`)
		y.wantEverywhere(tab, "count", `{"n":0}`)
		tab.run(`await eventually(() => photo().then(() => true, ({ code }) => code))`)
	}
}

func TestARepeatedSaveIsMadeOnceThoughTheTabletIsFilledAgainAcrossACut(t *testing.T) {
	repeatsASaveAcrossACut(t, func(y *yard) { y.setOnline(false) })
}

// The tablet had a store when it began to go through its parents, and has none when it comes to Leeds.
func TestATabletThatIsEvictedWhileItTriesItsParentsChoosesAgain(t *testing.T) {
	repeatsASaveAcrossACut(t, func(y *yard) {
		var held atomic.Bool
		y.toYork.faults.Store(wire.ReportPath, fault(func(_ http.Handler, _ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body) // or the server would not see the tablet hang up
			held.Store(true)
			<-r.Context().Done()
		}))
		y.toYork.CloseClientConnections()
		y.await("a call to York", held.Load)
	})
}

func repeatsASaveAcrossACut(t *testing.T, loseYork func(*yard)) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	y.toLeeds.setUp(false)
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.Network.Isolate(shaper.Reset, 0)
	tab.run(`await ` + drawPads + `; await tablet.flush()`)
	loseYork(y)
	y.evict()
	tab.run(`await refused("evicted", tablet.flush())`)
	y.toLeeds.setUp(true)
	y.toYork.setUp(false)
	tab.run(`
		await eventually(async () => await stated("ready") || /may have had/.test((await stated("error"))?.message));
		same(await stated("ready"), false);`)
	y.Network.Heal() // the tablet still reaches only Leeds
	tab.run(`await tablet.ready(); await ` + drawPads + `; await tablet.flush()`)
	y.converge()
	stock, err := y.leeds.GetDoc(t.Context(), "van/a/stock")
	must(t, err)
	y.want("the stock", stock.Doc, raw(`{"pads":-4}`))
}

func TestAnEvictedTabletKnowsTheKeysOfItsFormerEdge(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "former")
	tab := y.openTab()
	tab.run(`await ` + drawPads + `; await tablet.flush()`)
	y.converge()
	other := *y
	other.name = "another"
	tab.run(fmt.Sprintf(`await tablet.configure({ token: %q })`, other.addEdge("former/").Token))
	y.evict()
	tab.run(`
		await refused("evicted", tablet.flush());
		await tablet.ready();
		await ` + drawPads + `;
		same((await doc("a/stock")).pads, -4);`)

	// Only the members are left to know them, and one save has never reached those.
	y.toYork.faults.Store(wire.PushPath, answerWith(http.StatusServiceUnavailable, `{}`))
	y.toLeeds.faults.Store(wire.PushPath, answerWith(http.StatusServiceUnavailable, `{}`))
	const unsent = `tablet.patch(P + "a/stock", { pads: inc(-10) }, "", { idempotencyKey: "unsent" })`
	other.name = "third"
	y.grant = other.addEdge("former/")
	tab.run(fmt.Sprintf(`
		await `+unsent+`;
		await tablet.configure({ token: %q });
		await eventually(async () => {
			const meta = JSON.stringify((await (await import("/tablet/dump.mjs")).dump("depot-ledger/default")).tables.meta);
			return meta.includes('"third"') && !/"handOver":\{(\}|"after")/.test(meta);
		});
		await tablet.close();`, y.grant.Token))
	y.evict()
	y.toYork.faults.Clear()
	y.toLeeds.faults.Clear()
	tab = y.openTab()
	tab.run(`await tablet.ready(); await ` + drawPads + `; await ` + unsent)
	y.wantEverywhere(tab, "a/stock", `{"pads":-14}`)
}

func TestSevenTabletsInOneBrowserAllSend(t *testing.T) {
	t.Parallel()
	newYard(t, newTabletStage(t), "van").openTab().run(`
		await tablet.close();
		const open = (_, i) => Tablet.open({ ...options, name: "store " + i, parents: options.parents.slice(0, 1) });
		const all = await Array.fromAsync({ length: 7 }, open);
		for (const one of all) await one.ready();
		for (const one of all) await one.patch(P + "stock", { n: inc(1) });
		for (tablet of all) await eventually(() => doc("stock"), { n: 7 });`)
}

// sendFromAFullTablet returns one that has filled its storage offline with saves to many keys, once flush() says that they are made.
func sendFromAFullTablet(t *testing.T) (*yard, *tab) {
	y := newYard(t, newTabletStage(t), "van")
	y.setQuota(4_000_000)
	tab := y.offlineTab()
	tab.run(`
		const fill = async () => { for (let n = 0; ; n++) await tablet.put(P + n, crypto.getRandomValues(new Uint8Array(60_000))) };
		await refused("disk_full", fill())`)
	y.setOnline(true)
	tab.run(`await tablet.flush({ signal: AbortSignal.timeout(40_000) })`)
	return y, tab
}

func TestAFullTabletSaysThatItsSavesAreMade(t *testing.T) {
	t.Parallel()
	y, tab := sendFromAFullTablet(t)
	y.want("the pending saves", tab.run(`return stated("pending")`), raw(`0`))
}
