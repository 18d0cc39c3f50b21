//go:build linux

package clients_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/lab/shaper"
)

// Each story has a browser of its own, and real members.
func TestATabletInABrowser(t *testing.T) {
	t.Parallel()
	s := newTabletStage(t)
	for _, story := range []struct {
		name string
		tell func(*yard)
	}{
		{"guide", followsTheGuide}, {"offline", worksOffline}, {"scans", scansInOrder}, {"refusals", refusesAsAMemberDoes},
		{"reopened", survivesItsTabAndBrowser}, {"restored", survivesARestoredDisk}, {"tabs", sharesTwoTabs}, {"watches", resumesWatches},
		{"moved", movesToAnotherParent}, {"answers", survivesLostAnswers}, {"fill", resumesAComparison}, {"prefixes", changesPrefixes},
		{"tokens", outlivesItsToken}, {"evicted", refillsAfterEviction}, {"full", survivesAFullDisk}, {"lost", outlivesItsHomesDisk},
		{"unseen", replacesOnlyWhatItHasSeen}, {"guess", correctsAWrongGuess}, {"ancestors", hidesWhatLostWritesHadReplaced},
		{"seals", honoursSeals},
	} {
		t.Run(story.name, func(t *testing.T) { story.tell(newYard(t, s, story.name)) })
	}
}

func followsTheGuide(y *yard) {
	guide, err := os.ReadFile("../docs/edges.md")
	must(y.t, err)
	_, example, _ := strings.Cut(string(guide), "```js\n")
	example, _, _ = strings.Cut(example, "```")
	example = strings.NewReplacer("https://york:7400", y.toYork.URL, "https://leeds:7400", y.toLeeds.URL).Replace(example)
	page := &tab{t: y.t, ctx: y.browser}
	page.run(fmt.Sprintf(`
		const shown = [];
		Object.assign(globalThis, { token: %q, show: (record) => shown.push(record.doc) });
		import(URL.createObjectURL(new Blob([%q], { type: "text/javascript" })));
		await eventually(() => shown[0], { km: 130, status: "stopped" });
		globalThis.shown = shown;`, y.addEdge("wagon/", "stock/van-3/").Token, example))
	y.await("the example's writes", func() bool {
		doc, _ := y.leeds.GetDoc(y.t.Context(), "stock/van-3/pads")
		return strings.Contains(string(doc.Doc), "-4")
	})
	_, err = y.leeds.Patch(y.t.Context(), "wagon/8", raw(`{"status":"fit"}`), "")
	must(y.t, err)
	page.run(`await eventually(() => shown.some((doc) => doc.status === "fit"))`)
}

func replacesOnlyWhatItHasSeen(y *yard) {
	y.patch(y.atYork, "wagon", `{"km":{"$max":900}}`)
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	y.patch(y.atYork, "wagon", `{"km":{"$max":50}}`)
	tab.run(`
		await tablet.patch(P + "wagon", { km: max(1000) });
		await tablet.update(P + "wagon", (wagon) => { wagon.km = 0 });

		let last;
		for (let i = 0; i < 40; i++) last = await tablet.patch(P + "log", { notes: {}, first: min(i) });
		same((await tablet.getDoc(P + "log")).context.length < 300, true);
		await refused("context_required", tablet.patch(P + "log", { notes: null }, last.context));

		const { context } = await tablet.put(P + "note", "1");
		await tablet.put(P + "note", "2");
		await tablet.put(P + "note", "3", context, { ifMatch: (await tablet.get(P + "note")).etag });
		same(await texts("note"), ["2", "3"]);`)
	y.setOnline(true)
	y.wantEverywhere(tab, "wagon", `{"km":50}`)
	y.wantEverywhere(tab, "log", `{"first":0,"notes":{}}`)
}

func worksOffline(y *yard) {
	y.patch(y.atYork, "wagon", `{"status":"running","km":100,"parts":{"axle":true,"pad":true},"mass":[9007199254740993]}`)
	y.patch(y.atYork, "stock", `{"pads":{"$inc":10},"hoses":{"$inc":5}}`)
	y.patch(y.atYork, "scrap", `{"a":1}`)
	tab := y.openTab()
	tab.run(`await tablet.ready(); globalThis.seen = mirror()`)
	y.setOnline(false)
	tab.run(`
		await tablet.update(P + "wagon", (wagon) => {
			Object.assign(wagon, { status: "stopped", km: max(130), parts: { axle: true, wheel: true } });
			wagon.mass.push(1);
		});
		await tablet.patch(P + "wagon", { km: max(120), first: min("b") });
		await tablet.patch(P + "stock", { pads: inc(-4), hoses: inc(1) });
		await tablet.update(P + "stock", (stock) => { stock.hoses = 50 });
		await tablet.patch(P + "stock", { hoses: inc(2) });
		await tablet.deleteDoc(P + "scrap", (await tablet.getDoc(P + "scrap")).context);
		let { context } = await tablet.put(P + "note", "one");
		await tablet.put(P + "note", "two", context);
		same((await tablet.put(P + "note", "blind")).siblings, 2);
		const [photo] = await tablet.batch([{ op: "put", key: P + "gone", value: "x" }, { op: "put", key: P + "photo", value: Uint8Array.of(255, 0) }]);
		await tablet.delete(P + "gone", photo.context);

		same([await doc("stock"), await doc("scrap"), await texts("note")], [{ pads: 6, hoses: 52 }, null, ["blind", "two"]]);
		same([await keys(), await keys({ docs: true })], [["note", "photo"], ["stock", "wagon"]]);
		const wagon = await tablet.getDoc(P + "wagon");
		same([wagon.doc.km, wagon.doc.parts, wagon.rounded], [130, { axle: true, wheel: true }, true]);
		await eventually(() => seen.docs, { wagon: wagon.doc, stock: await doc("stock") });
		await eventually(async () => (await stated("error"))?.code, "unreachable");
		same([await stated("pending"), await stated("connected")], [11, false]);
		same((await tablet.outbox())[2].ops, [{ op: "patch", key: P + "stock", patch: { pads: inc(-4), hoses: inc(1) } }]);
		globalThis.offline = await tablet.get(P + "note");`)

	y.converge()
	y.patch(y.leeds, "wagon", `{"status":"fit","km":{"$max":125},"first":{"$min":"a"},"parts":{"hose":true}}`)
	y.patch(y.leeds, "stock", `{"pads":{"$inc":-1},"hoses":{"$inc":100}}`)
	y.patch(y.leeds, "scrap", `{"b":2}`)
	y.setOnline(true)
	y.wantEverywhere(tab, "stock", `{"pads":5,"hoses":152}`)
	y.wantEverywhere(tab, "scrap", `{"b":2}`)
	tab.run(`
		const [wagon] = await Array.fromAsync(tablet.scanDocs({ conflicts: true }));
		same(wagon.conflicts.map(({ path, values }) => [path, values.map((v) => v.value + " " + v.member).sort()]), [["/status", ["fit leeds", "stopped offline"]]]);
		await refused("unseen_conflict", tablet.update(P + "wagon", (w) => { w.status = "careless" }));
		await tablet.patch(P + "wagon", { status: "checked" }, wagon.context);
		same((await tablet.get(P + "note")).etag, offline.etag);
		await tablet.put(P + "note", "merged", offline.context);
		await tablet.flush();
		await eventually(() => stated("kept"), 0);
		same([...(await tablet.get(P + "photo")).siblings[0].bytes], [255, 0]);
		await eventually(() => seen.docs, { wagon: await doc("wagon"), stock: await doc("stock"), scrap: { b: 2 } });`)
	wagon, err := y.atYork.GetDoc(y.t.Context(), "offline/wagon")
	must(y.t, err)
	y.want("the wagon", string(wagon.Doc), `{"first":"a","km":130,"mass":[9007199254740993,1],"parts":{"axle":true,"hose":true,"wheel":true},"status":"checked"}`)
	note, err := y.atYork.Get(y.t.Context(), "offline/note")
	must(y.t, err)
	first := note.Siblings[0]
	y.want("the note", []any{len(note.Siblings), string(first.Value), first.Member, first.Author}, []any{1, "merged", "offline", "j.patel"})
}

func scansInOrder(y *yard) {
	tab := y.openTab()
	tab.run(`
		for (const key of ["a", "c", "d", "😀"]) await tablet.put(P + key, key);
		await tablet.flush();`)
	y.setOnline(false)
	tab.run(`
		for (const key of ["b", "ba", "\uffff"]) await tablet.put(P + key, key);
		await tablet.patch(P + "doc", {});
		await tablet.delete(P + "c", (await tablet.get(P + "c")).context);
		const all = ["a", "b", "ba", "d", "\uffff", "😀"];
		for (const pageSize of [1, 2, 3, 100]) {
			same(await keys({ pageSize }), all);
			same(await keys({ pageSize, reverse: true }), all.toReversed());
			same(await keys({ pageSize, prefix: P + "b" }), ["b", "ba"]);
			same(await keys({ pageSize, after: P + "b", until: P + "d" }), ["ba", "d"]);
			same(await keys({ pageSize, after: P + "d", until: P + "b", reverse: true }), ["ba", "b"]);
			same(await keys({ pageSize, after: P + "d", until: P + "b" }), []);
		}
		const { docs, values } = await tablet.read({ docs: [P + "a", P + "doc"], values: [P + "c", P + "b"] });
		same([docs.map((d) => d.doc), values.map((v) => v.siblings.length)], [[null, {}], [0, 1]]);`)
}

func refusesAsAMemberDoes(y *yard) {
	y.patch(y.atYork, "wagon", `{"status":"running"}`)
	atMember, err := y.atYork.GetDoc(y.t.Context(), "refusals/wagon")
	must(y.t, err)
	y.openTab().run(`
		const key = P + "wagon", wagon = await tablet.getDoc(key);
		await refused("not_held", tablet.getDoc("other/1"));
		await refused("not_held", keys({ prefix: "other/" }));
		await refused("not_held", tablet.watch({ prefix: "other/" }).next());
		await refused("not_held", tablet.batch([{ op: "put", key, value: "" }, { op: "put", key: "other/1", value: "" }]));
		for (const bad of ["", P + "\n", P + "\u0085", P + "\ud800", P + "é".repeat(512), undefined]) await refused("bad_key", tablet.put(bad, ""));
		await refused("context_required", tablet.patch(key, { status: "fit" }));
		await refused("context_required", tablet.deleteDoc(key, ""));
		await refused("not_a_counter", tablet.patch(key, { status: inc(1) }));
		await refused("not_comparable", tablet.patch(key, { status: max(1) }));
		for (const bad of [[1], null, undefined, { a: NaN }, { $a: 1 }, { n: inc(0.5) }]) await refused("bad_request", tablet.patch(key, bad));
		for (const bad of ["?", "AAAA", (await tablet.get(key)).context, "` + string(atMember.Context) + `"]) {
			await refused("bad_context", tablet.patch(key, { a: 1 }, bad));
		}
		await refused("too_large", tablet.put(key, new Uint8Array(2 ** 20 + 1)));
		await refused("too_large", tablet.patch(key, { a: "x".repeat(2 ** 20 - 10) }));
		await refused("too_large", tablet.batch(Array.from({ length: 1001 }, (_, i) => ({ op: "put", key: P + i, value: "" }))));
		await refused("bad_request", tablet.batch([{ op: "put", key, value: "" }, { op: "put", key, value: "" }]));
		await refused("bad_request", tablet.put(key, "", "", { copies: 2 }));
		await refused("precondition_failed", tablet.batch([{ op: "put", key, value: "" }, { op: "patch", key, patch: {}, ifAbsent: true }]));
		await refused("TypeError", tablet.configure({ author: "x".repeat(65) }));
		await refused("TypeError", Tablet.open({ ...options, parents: ["york"] }));
		same([await stated("kept"), await texts("wagon")], [0, []]);

		await tablet.patch(key, { status: "fit" }, "", { ifMatch: wagon.etag });
		await refused("precondition_failed", tablet.patch(key, { status: "late" }, "", { ifMatch: wagon.etag }));
		const first = await tablet.patch(key, { n: inc(1) }), second = await tablet.patch(key, { n: inc(2) });
		await refused("context_required", tablet.patch(key, { n: 0 }, second.context));
		await tablet.patch(key, { n: 100 }, first.context);

		// The home takes whatever the tablet does.
		const most = Array.from({ length: 1000 }, (_, i) => ({ op: "put", key: (P + i).padEnd(1024, "k"), value: new Uint8Array(i < 7 ? 2 ** 20 : i === 7 ? 24 * 1024 : 0) }));
		await tablet.configure({ author: "é".repeat(32) });
		await refused("too_large", tablet.batch(most.with(999, { ...most[999], value: "1" })));
		await tablet.batch(most);
		const counters = { ["p".repeat(1000)]: Object.fromEntries(Array.from({ length: 4000 }, (_, i) => [i, inc(1)])) };
		await refused("too_large", tablet.batch([1, 2, 3, 4, 5].map((i) => ({ op: "patch", key: P + i, patch: counters }))));
		await tablet.configure({ author: "" });
		await tablet.put(key, "");
		await tablet.flush();
		same([await doc("wagon"), (await keys()).length], [{ status: "fit", n: 102 }, 1001]);
		await tablet.close();
		await refused("closed", tablet.get(key));`)
}

func survivesItsTabAndBrowser(y *yard) {
	const take = `await tablet.patch(P + "stock", { pads: inc(-1) }, "", { idempotencyKey: "job 1" }); await tablet.patch(P + "stock", { jobs: inc(1) });`
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	context := tab.run(take + `return (await tablet.patch(P + "stock", { status: "low" })).context`)
	tab.close()
	y.openTab().run(take)
	y.killBrowser()
	y.startBrowser()
	tab = y.openTab()
	tab.run(take + `
		await refused("idempotency_mismatch", tablet.patch(P + "stock", { pads: inc(-2) }, "", { idempotencyKey: "job 1" }));
		await tablet.patch(P + "stock", { status: "ordered" }, ` + string(context) + `);
		same([await doc("stock"), await stated("pending")], [{ pads: -1, jobs: 3, status: "ordered" }, 6]);`)
	y.setOnline(true)
	y.wantEverywhere(tab, "stock", `{"pads":-1,"jobs":3,"status":"ordered"}`)
}

func survivesARestoredDisk(y *yard) {
	add := func(n int) string { return fmt.Sprintf(`await tablet.patch(P + "stock", { n: inc(%d) });`, n) }
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	tab.run(add(1))
	backup := y.t.TempDir()
	run(y.t, y.profile, "cp", "-r", "--parents", "Default/IndexedDB", "Default/WebStorage", backup)
	y.setOnline(true)
	tab.run(add(10) + `await tablet.flush()`) // in the stream that the backup has too
	y.killBrowser()

	y.setOnline(false)
	y.profile = backup
	y.startBrowser()
	tab = y.openTab()
	tab.run(add(100) + `same(await doc("stock"), { n: 101 })`)
	y.setOnline(true)
	y.wantEverywhere(tab, "stock", `{"n":111}`)
}

func sharesTwoTabs(y *yard) {
	first, second := y.openTab(), y.openTab()
	first.run(`await tablet.ready(); globalThis.seen = mirror()`)
	y.setOnline(false)
	const race = `globalThis.claims = Promise.all(Array.from({ length: 50 }, async (_, i) => {
		await tablet.patch(P + "stock", { n: inc(1) });
		return tablet.put(P + "bay/" + i, "mine", "", { ifAbsent: true }).then(() => 1, () => 0);
	}))`
	const won = `return (await claims).reduce((a, b) => a + b)`
	first.run(race)
	second.run(race)
	first.run(fmt.Sprintf(`same(%s + %s, 50); await eventually(() => seen.docs, { stock: { n: 100 } })`, first.run(won), second.run(won)))
	y.setOnline(true)
	y.wantEverywhere(first, "stock", `{"n":100}`)

	second.close() // it was opened last, and so was the one that synced
	first.run(`await tablet.patch(P + "stock", { n: inc(1) })`)
	y.patch(y.leeds, "stock", `{"by":"leeds"}`)
	y.wantEverywhere(first, "stock", `{"n":101,"by":"leeds"}`)
	first.run(`await eventually(() => seen.docs, { stock: { n: 101, by: "leeds" } })`)
}

func resumesWatches(y *yard) {
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	tab.run(`
		const next = async (watch) => (await watch.next()).value;
		const resumed = async (after) => {
			const watch = tablet.watch({ prefix: P + "a", after });
			same((await next(watch)).kind, "ready");
			return next(watch);
		};
		const { id } = await next(tablet.watch());
		await tablet.patch(P + "a", {});
		await tablet.batch(["b", "a1", "a2"].map((key) => ({ op: "put", key: P + key, value: key })));
		const first = await resumed(id);
		same([first.record.key, (await resumed(first.id)).record.key], [P + "a1", P + "a1"]); // a2 is still to come
		same((await resumed("nonsense")).kind, "reset");
		for (let i = 0; i < 1300; i++) await tablet.patch(P + "n", { n: inc(1) });
		same((await resumed(id)).kind, "reset");

		const stop = new AbortController(), watches = [tablet.watch({ signal: stop.signal }), tablet.watch()];
		await Promise.all(watches.map(next));
		const ends = Promise.all([refused("stopped", watches[0].next()), refused("closed", watches[1].next())]);
		stop.abort({ code: "stopped" });
		await tablet.close();
		await ends;`)
	y.setOnline(true)
	y.wantEverywhere(y.openTab(), "n", `{"n":1300}`)
}

func movesToAnotherParent(y *yard) {
	tab := y.openTab()
	tab.run(`await tablet.patch(P + "stock", { n: inc(1) })`)
	y.wantEverywhere(tab, "stock", `{"n":1}`)
	y.setOnline(false)
	tab.run(`await tablet.patch(P + "stock", { n: inc(10), status: "low" }); same(await stated("parent"), "york")`)

	// Leeds cannot reach York, which is the home of that write. Only its key has to wait.
	y.Network.Isolate(shaper.Reset, 0)
	defer y.Network.Heal()
	y.toLeeds.setUp(true)
	tab.run(`
		await eventually(() => stated("parent"), "leeds");
		await tablet.update(P + "stock", (stock) => Object.assign(stock, { n: inc(100), status: "ordered" }));
		await tablet.patch(P + "other", { n: inc(1) });
		await eventually(() => stated("pending"), 2);
		await eventually(async () => Boolean(await stated("waiting")));
		same(await doc("stock"), { n: 111, status: "ordered" });`)
	other, err := y.leeds.GetDoc(y.t.Context(), "moved/other")
	must(y.t, err)
	y.want("the other key at Leeds", other.Doc, raw(`{"n":1}`))
	y.Network.Heal()
	y.wantEverywhere(tab, "stock", `{"n":111,"status":"ordered"}`)
}

func survivesLostAnswers(y *yard) {
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.toYork.loseAnswers(true)
	y.toLeeds.loseAnswers(true)
	for range 3 {
		tab.run(`await tablet.batch([{ op: "patch", key: P + "stock", patch: { n: inc(1) } }, { op: "put", key: P + "note", value: "x" }])`)
		before := y.toLeeds.pushes.Load()
		y.await("repeated pushes", func() bool { return y.toLeeds.pushes.Load() >= before+2 })
		tab.close()
		tab = y.openTab()
	}
	made, err := y.atYork.GetDoc(y.t.Context(), "answers/stock")
	must(y.t, err)
	y.want("a count at York", made.Exists(), true)
	tab.run(`same([await doc("stock"), await stated("pending")], [{ n: 3 }, 3])`)
	y.toLeeds.loseAnswers(false)
	tab.run(`while (await stated("kept")) same([await doc("stock"), await texts("note")], [{ n: 3 }, ["x", "x", "x"]])`)
	y.wantEverywhere(tab, "stock", `{"n":3}`)
}

// Deleting one of two siblings leaves no dot once its tombstone has gone, so the next parent takes the record to be held.
func correctsAWrongGuess(y *yard) {
	first, err := y.atYork.Put(y.t.Context(), "guess/job", []byte("goes"), "")
	must(y.t, err)
	_, err = y.atYork.Put(y.t.Context(), "guess/job", []byte("stays"), "")
	must(y.t, err)
	y.toLeeds.setUp(false)
	tab := y.openTab()
	tab.run(`await tablet.ready(); same((await tablet.get(P + "job")).siblings.length, 2)`)
	y.setOnline(false)
	_, err = y.atYork.Delete(y.t.Context(), "guess/job", first.Context)
	must(y.t, err)
	y.converge()
	atLeeds, err := y.Client(y.Members()[1])
	must(y.t, err)
	for trimmed := false; !trimmed; time.Sleep(50 * time.Millisecond) {
		status, err := atLeeds.Status(y.t.Context())
		must(y.t, err)
		trimmed = status.Tombstones == 0
	}
	y.toLeeds.setUp(true)
	tab.run(`await eventually(async () => (await tablet.get(P + "job")).siblings.length, 1)`)
	y.want("it resumed, guessed, and sent hashes", y.toLeeds.pulls.Load() >= 3, true)
}

func resumesAComparison(y *yard) {
	const documents, pieceBytes = 4000, 64 << 10
	noise := func(field string) func(int) string {
		return func(int) string { return fmt.Sprintf(`{%q:%q}`, field, rand.Text()+rand.Text()+rand.Text()) }
	}
	y.fill(documents, noise("a"))
	y.toLeeds.setUp(false)
	y.toYork.pullBytesMax.Store(pieceBytes)
	tab := y.openTab()
	tab.run(`await tablet.ready(); same((await keys({ docs: true })).length, 4000); globalThis.seen = mirror()`)
	y.want("the fill was cut", y.toYork.pulls.Load() > 3, true)

	// A move costs next to nothing if few records differ.
	y.setOnline(false)
	last, err := y.atYork.GetDoc(y.t.Context(), "fill/part/003999")
	must(y.t, err)
	_, err = y.atYork.DeleteDoc(y.t.Context(), last.Key, last.Context)
	must(y.t, err)
	y.converge()
	y.toLeeds.setUp(true)
	tab.run(`await eventually(() => doc("part/003999"), null); await eventually(() => Object.values(seen.docs).filter(Boolean).length, 3999)`)
	y.want("the move was cheap", y.toLeeds.pulledBytes.Load() < 4<<10, true)
	y.want("the move sent no hashes", y.toLeeds.sentBytes.Load() < 4<<10, true)

	// However often a comparison is cut, it shows all its records at once.
	y.setOnline(false)
	y.fill(documents-1, noise("b"))
	y.toYork.setUp(true)
	tab.run(`
		for (let changed = 0; changed === 0; await sleep(5)) {
			const { docs } = await tablet.read({ docs: [P + "part/000000", P + "part/003998"] });
			changed = docs.filter(({ doc }) => doc.b).length;
			same([changed % 2, docs.every(({ doc }) => doc.a)], [0, true]);
		}
		await eventually(() => Object.values(seen.docs).filter((doc) => doc?.a && doc.b).length, 3999);`)
}

func changesPrefixes(y *yard) {
	y.patch(y.atYork, "a/old", `{"n":1}`)
	y.patch(y.atYork, "b/new", `{"n":2}`)
	tab := y.openTab()
	tab.run(`
		await tablet.ready();
		await tablet.close();
		tablet = await Tablet.open({ ...options, prefixes: [P + "a/"], retryForMs: 0 });
		same(await keys({ docs: true }), ["a/old"]);
		await eventually(storedRecords, 1);`)
	y.setOnline(false)
	tab.run(`
		await tablet.patch(P + "a/old", { n: inc(10) });
		await tablet.configure({ prefixes: [P + "b/"] });
		await refused("not_held", doc("a/old"));
		await refused("syncing", doc("b/new"));
		await refused("syncing", tablet.patch(P + "b/new", { n: 0 }));
		same([await stated("ready"), await stated("pending")], [false, 1]);`)

	// The new token is refused for the old write, and its own is revoked. So it waits, and holds up no other.
	must(y.t, y.atYork.RevokeToken(y.t.Context(), y.grant.ID))
	y.converge()
	tab.run(fmt.Sprintf(`await tablet.configure({ token: %q })`, y.addEdge("prefixes/b/").Token))
	y.setOnline(true)
	tab.run(`
		await tablet.ready();
		await tablet.patch(P + "b/new", { n: inc(20) });
		await eventually(async () => /forbidden/.test(await stated("waiting")));
		await eventually(() => stated("pending"), 1);
		await eventually(storedRecords, 1);
		same([await keys({ docs: true }), await doc("b/new")], [["b/new"], { n: 22 }]);
		await tablet.configure({ prefixes: [P] });
		await eventually(async () => (await stated("error"))?.code, "forbidden");
		await tablet.configure({ ...options, token: "` + y.addEdge("prefixes/").Token + `" });
		await tablet.ready();`)
	y.wantEverywhere(tab, "a/old", `{"n":11}`)
}

func outlivesItsToken(y *yard) {
	tab := y.openTab()
	tab.run(`globalThis.token = options.token; await tablet.configure({ token: async () => token }); await tablet.ready()`)
	must(y.t, y.atYork.RevokeToken(y.t.Context(), y.grant.ID))
	y.converge()
	tab.run(`
		await eventually(async () => (await stated("error"))?.code, "unauthenticated");
		await tablet.patch(P + "stock", { n: inc(1) });
		await eventually(async () => /unauthenticated/.test(await stated("waiting")));
		same([await doc("stock"), await stated("pending")], [{ n: 1 }, 1]);`)
	tab.run(fmt.Sprintf(`token = %q`, y.addEdge("tokens/").Token))
	y.wantEverywhere(tab, "stock", `{"n":1}`)
	tab.run(`await eventually(async () => [await stated("connected"), await stated("error"), await stated("waiting")], [true, null, null])`)
}

func refillsAfterEviction(y *yard) {
	tab := y.openTab()
	tab.run(`await tablet.patch(P + "stock", { n: inc(1) }); await tablet.flush(); globalThis.seen = mirror()`)
	y.setOnline(false)
	tab.run(`
		globalThis.lost = await tablet.patch(P + "stock", { n: inc(10), status: "unsent" });
		globalThis.flushed = refused("evicted", tablet.flush());
		await eventually(() => seen.docs.stock?.n, 11);`)
	y.evict()
	tab.run(`await flushed; same([await stated("ready"), (await stated("lostAt")) instanceof Date], [false, true])`)
	y.setOnline(true)
	tab.run(`
		await refused("bad_context", tablet.patch(P + "stock", { status: "next" }, lost.context));
		await tablet.patch(P + "stock", { n: inc(100) });
		await eventually(() => seen.docs, { stock: { n: 101 } });`)
	y.wantEverywhere(tab, "stock", `{"n":101}`)
}

func survivesAFullDisk(y *yard) {
	y.setQuota(2 << 20)
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.setOnline(false)
	saved := string(tab.run(`
		let n = 0;
		const fill = async () => {
			for (; n < 1000; n++) await tablet.batch([
				{ op: "patch", key: P + "stock", patch: { n: inc(1) } },
				{ op: "put", key: P + n, value: crypto.getRandomValues(new Uint8Array(30_000)) },
			]);
		};
		await refused("disk_full", fill());
		return n;`))
	tab.close()
	tab = y.openTab()
	tab.run(`const n = ` + saved + `; same([await doc("stock"), (await keys()).length, await stated("pending")], [{ n }, n, n])`)

	// Its writes get out even though it has no room to note that.
	y.setOnline(true)
	y.await("the writes of a full tablet", func() bool {
		doc, _ := y.atYork.GetDoc(y.t.Context(), "full/stock")
		return string(doc.Doc) == `{"n":`+saved+`}`
	})
	y.setQuota(1 << 30)
	y.wantEverywhere(tab, "stock", `{"n":`+saved+`}`)
	tab.run(`await tablet.put(P + "more", new Uint8Array(30_000)); await eventually(() => stated("kept"), 0)`)
}

func outlivesItsHomesDisk(y *yard) {
	y.converge()
	y.toLeeds.setUp(false)
	tab := y.openTab()
	y.Network.Isolate(shaper.Reset, 0)
	tab.run(`
		const doomed = await Tablet.open({ ...options, name: "doomed" });
		await doomed.patch(P + "wagon", { status: "lost for good" });
		await doomed.flush();
		await doomed.close();
		await tablet.patch(P + "stock", { n: inc(1), status: "low" });
		await tablet.flush();`)
	y.setOnline(false)
	tab.run(`
		await tablet.patch(P + "stock", { n: inc(10) });
		await tablet.update(P + "wagon", (wagon) => { wagon.status = wagon.status && "replaced" });`)
	y.york.Kill()
	must(y.t, y.york.Wipe())
	y.Network.Heal()
	must(y.t, y.york.Start(y.t.Context()))
	y.atYork.SetSession("")
	y.setOnline(true)
	tab.run(`
		await eventually(async () => (await stated("lostAt")) instanceof Date);
		same(await doc("stock"), { n: 11, status: "low" });
		await eventually(async () => [await stated("pending"), /follows or replaces/.test(await stated("waiting"))], [1, true]);
		await tablet.unblock();`)
	y.wantEverywhere(tab, "stock", `{"n":11,"status":"low"}`)
	y.wantEverywhere(tab, "wagon", `{"status":"replaced"}`)
}

// Another store's writes are lost with their home, after this one has replaced them. Only its first is made again at first.
func hidesWhatLostWritesHadReplaced(y *yard) {
	y.patch(y.atYork, "survivor", `{"axle":2,"status":"old","n":{"$inc":3}}`)
	y.patch(y.atYork, "stale", `{"axle":2,"status":"old","n":{"$inc":3}}`)
	y.patch(y.leeds, "revived", `{"status":"old"}`)
	y.converge()
	y.toLeeds.setUp(false)
	y.Network.Isolate(shaper.Reset, 0)
	y.patch(y.atYork, "revived", `{"status":"lost for good"}`)
	tab := y.openTab()
	tab.run(`
		globalThis.openStore = (name) => Tablet.open({ ...options, name });
		const [siding, van] = [await openStore("siding"), await openStore("van")];
		const set = async (store, key, patch) => {
			await store.ready();
			await store.patch(P + key, patch, (await store.getDoc(P + key)).context);
			for (const other of [tablet, siding, van]) {
				await other.ready();
				await eventually(async () => (await other.getDoc(P + key)).doc?.status, patch.status);
			}
		};
		await set(tablet, "own", { status: "first" });
		await set(siding, "remade", { status: "first" });
		await set(van, "stop", { status: "first" });
		await set(siding, "stop", { status: "second" }); // the siding's stream will stop here until the van is back
		for (const key of ["own", "remade", "revived", "survivor"]) {
			await set(siding, key, { status: "second", n: 100 });
			await set(tablet, key, { status: "third", n: 200 });
		}
		await set(siding, "stale", { status: "second", n: 100 });
		globalThis.staleContext = (await tablet.getDoc(P + "stale")).context;
		await tablet.flush();
		await Promise.all([siding.close(), van.close()]);`)
	y.patch(y.atYork, "own", `{"status":"lost for good","n":0}`)
	tab.run(`await eventually(() => doc("own"), { status: "lost for good", n: 0 })`)
	y.setOnline(false)
	y.york.Kill()
	must(y.t, y.york.Wipe())
	y.Network.Heal()
	must(y.t, y.york.Start(y.t.Context()))
	y.atYork.SetSession("")
	y.setOnline(true)
	tab.run(`globalThis.siding = await openStore("siding")`)
	y.await("the first writes to be made again", func() bool {
		own, _ := y.atYork.GetDoc(y.t.Context(), "ancestors/own")
		remade, _ := y.atYork.GetDoc(y.t.Context(), "ancestors/remade")
		return strings.Contains(string(own.Doc), "first") && strings.Contains(string(remade.Doc), "first")
	})
	y.patch(y.atYork, "later", `{"n":1}`)
	tab.run(`
		await eventually(() => doc("later"), { n: 1 });
		const shown = (...keys) => Promise.all(keys.map((key) => tablet.getDoc(P + key).then((r) => [r.doc, r.conflicts.length])));
		const [third, survivor] = [[{ status: "third", n: 200 }, 0], [{ axle: 2, status: "third", n: 200 }, 0]];
		same(await shown("own", "remade", "survivor"), [third, third, survivor]);
		same((await shown("revived"))[0][1], 0); // though only a member's lost edit had replaced its first value
		await tablet.patch(P + "stale", { status: "third", n: 200 }, staleContext);
		same(await shown("stale"), [survivor]);

		const lostAt = await stated("lostAt");
		const van = await openStore("van");
		await tablet.flush();
		await van.flush();
		await siding.flush();
		await siding.patch(P + "last", { n: 1 });
		await eventually(() => doc("last"), { n: 1 });
		same(await shown("own", "remade", "stale", "survivor"), [third, third, survivor, survivor]);
		same([(await shown("revived"))[0][1], await stated("lostAt")], [0, lostAt]);
		await Promise.all([siding.close(), van.close()]);`)
	y.wantEverywhere(tab, "survivor", `{"axle":2,"n":200,"status":"third"}`)
	y.wantEverywhere(tab, "stale", `{"axle":2,"n":200,"status":"third"}`)
}

// It has members of its own, since giving up begins a generation.
func TestATabletRepeatsNoWriteOnceItsReceiptsAreGivenUp(t *testing.T) {
	t.Parallel()
	y, tab, exists := tabletInDoubt(t)
	tab.run(`await tablet.unblock({ remake: true }); await tablet.flush().catch(({ code }) => same(code, "set_aside")); same(await asideButHeard(), [])`)
	y.wantEverywhere(tab, "wagon/unheard", `{"fault":"doors"}`)
	y.want("the document whose receipt the tablet had", exists("heard"), false)
}

func TestATabletRemakesAWriteWhileItFollowsItsSecondParent(t *testing.T) {
	t.Parallel()
	y, tab, _ := tabletInDoubt(t)
	y.toYork.setUp(false)
	tab.run(`await eventually(async () => [await stated("parent"), await stated("connected")], ["leeds", true])`)
	y.toYork.setUp(true)
	tab.run(`await tablet.unblock({ remake: true }); await tablet.flush().catch(({ code }) => same(code, "set_aside"))`)
	y.wantEverywhere(tab, "wagon/unheard", `{"fault":"doors"}`)
}

func TestATabletSetsAsideItsWriteInDoubtAndSendsTheNext(t *testing.T) {
	t.Parallel()
	y, tab, _ := tabletInDoubt(t)
	tab.run(`
		await tablet.patch(P + "wagon/unheard", { axle: 2 });
		const [inDoubt] = await tablet.outbox();
		await tablet.setAside();
		await refused("set_aside", tablet.flush());
		same(await stated("pending"), 0);
		same(await asideButHeard(), [inDoubt]);
		await refused("outcome_unknown", tablet.patch(P + "wagon/unheard", { fault: "doors" }, "", { idempotencyKey: "job 1" }));`)
	y.wantEverywhere(tab, "wagon/unheard", `{"axle":2}`)
}

// tabletInDoubt leaves a tablet with one write in doubt, of wagon/unheard, which was made and then deleted.
// The tab's asideButHeard lists the saves that are set aside. It leaves out wagon/heard only if that key was given up.
func tabletInDoubt(t *testing.T) (*yard, *tab, func(wagon string) bool) {
	y, tab := tabletBeforeAGiveUp(t)
	y.Network.Isolate(shaper.Reset, 0) // so that both writes stay in the outbox
	tab.run(`await tablet.patch(P + "wagon/heard", { fault: "brakes" }); await tablet.flush()`)
	y.toYork.loseAnswers(true)
	tab.run(`await tablet.patch(P + "wagon/unheard", { fault: "doors" }, "", { idempotencyKey: "job 1" })`)
	exists := func(key string) bool {
		doc, err := y.atYork.GetDoc(t.Context(), "doubt/wagon/"+key)
		must(t, err)
		return doc.Exists()
	}
	y.await("the write whose answer is lost", func() bool { return exists("unheard") })
	y.setOnline(false)
	y.toYork.loseAnswers(false)
	tab.run(`same([await stated("pending"), await stated("kept")], [1, 2])`)
	for _, key := range []string{"heard", "unheard"} {
		doc, err := y.atYork.GetDoc(t.Context(), "doubt/wagon/"+key)
		must(t, err)
		_, err = y.atYork.DeleteDoc(t.Context(), doc.Key, doc.Context)
		must(t, err)
	}
	y.want("York's log has the receipts while they are unstable", y.logHasReceipts(), true)
	heard := document.Prefix + "doubt/wagon/heard"
	givenUp := slices.ContainsFunc(y.giveUp(tab, `"made":`), func(r client.KeyRange) bool { return r.From <= heard && (r.To == "" || heard < r.To) })
	tab.run(fmt.Sprintf(`globalThis.asideButHeard = async () =>
		(await tablet.savesSetAside()).filter(({ ops }) => !(%t && ops[0].key === P + "wagon/heard"))`, givenUp))

	y.setOnline(true)
	tab.run(`
		await eventually(() => doc("wagon/heard"), null); // its view is now of the new generation
		await eventually(async () => [await stated("pending"), /is in doubt/.test(await stated("waiting"))], [1, true]);
		same([await stated("kept"), await doc("wagon/unheard")], [1, { fault: "doors" }]);
		await tablet.patch(P + "wagon/later", { fault: "axle" });`)
	y.await("a later write, which does not wait", func() bool { return exists("later") })
	tab.run(`await tablet.unblock()`)
	y.want("the deleted documents", []bool{exists("heard"), exists("unheard")}, []bool{false, false})
	return y, tab, exists
}

func tabletBeforeAGiveUp(t *testing.T) (*yard, *tab) {
	y := newYard(t, newTabletStage(t), "doubt")
	y.york.Flags = append(y.york.Flags, "--keep-changes", "0s")
	must(t, y.york.Restart(t.Context()))
	y.fill(2000, func(int) string { return fmt.Sprintf(`{"n":%q}`, rand.Text()) }) // these part the receipts from the story's keys
	y.converge()
	y.toLeeds.setUp(false)
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	return y, tab
}

func (y *yard) logHasReceipts() bool {
	segments, err := filepath.Glob(filepath.Join(y.york.DataDir(), "log", "*", "*.log"))
	must(y.t, err)
	return slices.ContainsFunc(segments, func(path string) bool {
		segment, _ := os.ReadFile(path) // it may just have been dropped
		return bytes.Contains(segment, []byte(`"made":`))
	})
}

// giveUp heals the members' link, and has them give up the blocks that hold some texts. It returns their ranges.
func (y *yard) giveUp(tab *tab, texts ...string) (ranges []client.KeyRange) {
	t, leeds := y.t, y.Members()[1]
	y.Network.Heal()
	// A parent keeps ten minutes of its log for an edge, unless it hears that the edge has moved.
	tab.run(fmt.Sprintf(`globalThis.moved = await Tablet.open({ ...options, name: "moved", parents: [%q], prefixes: [P + "none/"] })`, leeds.URL))
	y.await("York's log to drop the receipts", func() bool { return !y.logHasReceipts() })
	tab.run(`await moved.close()`)

	must(t, errors.Join(leeds.Stop(), leeds.Wipe(), y.york.Stop()))
	tables, err := filepath.Glob(filepath.Join(y.york.DataDir(), "store", "*.sst"))
	must(t, err)
	for _, path := range tables {
		table, err := os.ReadFile(path)
		must(t, err)
		for _, text := range texts {
			table = bytes.ReplaceAll(table, []byte(text), bytes.ToUpper([]byte(text)))
		}
		must(t, os.WriteFile(path, table, 0o600))
	}
	printed, err := y.Depot(t.Context(), "damage", "give-up", "--dir", y.york.Dir, "--data-loss")
	must(t, err)
	for line := range strings.Lines(string(printed)) {
		var r client.KeyRange
		if n, _ := fmt.Sscanf(line, "damaged: from %q up to %q", &r.From, &r.To); n > 0 { // "the end" leaves To empty
			ranges = append(ranges, r)
		}
	}
	must(t, y.Start(t.Context()))
	y.atYork.SetSession("")
	y.converge()
	return ranges
}
