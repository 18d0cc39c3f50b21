//go:build linux

package clients_test

import (
	"bytes"
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/lab/shaper"
)

// In each story something stands in the way of a tablet's pushes or pulls, and they get through.
func TestATabletKeepsSyncing(t *testing.T) {
	t.Parallel()
	s := newTabletStage(t)
	for _, story := range []struct {
		name string
		tell func(*yard)
	}{
		{"pushes", shrinksItsPushes}, {"hashes", sendsFewerHashes}, {"turns", givesEachStreamATurn}, {"report", pullsAfterARefusedReport},
		{"frozen", takesTheLeadFromASilentTab}, {"reserve", reopensOnAFullDevice}, {"stalled", leavesAStalledParent},
		{"last", fillsFromItsLastParent}, {"dated", keepsTheTimeOfEachSave}, {"undated", pushesToAParentThatTakesNoTimes},
		{"source", fillsFromAParentWithItsWrites}, {"thins", thinsNothingForSavesSetAside}, {"dead", storesNoDeadParts},
		{"watches", sendsAmongWatches},
	} {
		t.Run(story.name, func(t *testing.T) { story.tell(newYard(t, s, story.name)) })
	}
}

// The tablet's pull and five watches hold all of the browser's connections to York.
func sendsAmongWatches(y *yard) {
	y.openTab().run(fmt.Sprintf(`
		const [york, token] = [%q, %q];
		await tablet.configure({ parents: [york] });
		await tablet.put(P + "first", "");
		await tablet.flush();
		const client = new (await import("depot-ledger")).Client(york, { token });
		const watches = Array.from({ length: 5 }, () => client.watch({ prefix: "elsewhere/" }));
		await Promise.all(watches.map((watch) => watch.next()));
		await tablet.put(P + "second", "");
		await tablet.flush();
		await Promise.all(watches.map((watch) => watch.return()));`, y.york.URL, y.Token))
}

// hangUpOver is all that a page sees of a proxy's limit, or of a line too slow for a request.
func hangUpOver(bytes int64) fault {
	return func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > bytes {
			panic(http.ErrAbortHandler)
		}
		member.ServeHTTP(w, r)
	}
}

// answerPushes stands in for the home, unless answer returns nothing.
func answerPushes(answer func(wire.Push) string) fault {
	return func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		inflater, err := zlib.NewReader(bytes.NewReader(body))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		inflated, _ := io.ReadAll(inflater)
		if push, err := wire.ParsePush(inflated); err != nil {
			panic(http.ErrAbortHandler)
		} else if text := answer(push); text != "" {
			answerWith(http.StatusOK, text)(member, w, r)
		} else {
			member.ServeHTTP(w, r)
		}
	}
}

func shrinksItsPushes(y *yard) {
	tab := y.offlineTab()
	tab.run(`for (let i = 0; i < 20; i++) await tablet.put(P + i, crypto.getRandomValues(new Uint8Array(3000)))`)
	y.toYork.faults.Store(wire.PushPath, hangUpOver(25_000))
	y.toYork.setUp(true)
	tab.run(`await tablet.flush()`)
}

func sendsFewerHashes(y *yard) {
	y.fill(1000, func(int) string { return `{"n":1}` })
	y.patch(y.atYork, "unwanted", `{"n":1}`) // its hash is the last
	tab := y.offlineTab()
	y.toYork.faults.Store(wire.PullPath, hangUpOver(7000))
	tab.run(`await tablet.configure({ prefixes: [P + "part/"] })`)
	y.patch(y.atYork, "part/000999", `{"n":2}`)
	y.toYork.setUp(true)
	tab.run(`await eventually(() => doc("part/000999"), { n: 2 }); await eventually(storedRecords, 1000)`)
}

func givesEachStreamATurn(y *yard) {
	tab := y.offlineTab()
	tab.run(`for (const key of ["stuck 1", "stuck 2", "stuck 3", "stuck 4", "free"]) {
		await tablet.close();
		tablet = await Tablet.open(options);
		await tablet.put(P + key, "");
	}`)
	y.toYork.faults.Store(wire.PushPath, answerPushes(func(push wire.Push) string {
		if strings.HasSuffix(push.Ops[0].Writes[0].Key, "free") {
			return ""
		}
		time.Sleep(2 * time.Second) // as long as a home waits
		return `{"made":0,"waiting":"for a lost write"}`
	}))
	y.toYork.setUp(true)
	tab.run(`await eventually(() => stated("pending"), 4)`)
}

func pullsAfterARefusedReport(y *yard) {
	tab := y.offlineTab()
	y.toYork.faults.Store(wire.PushPath, answerWith(http.StatusOK, `{"made":0,"waiting":"a`+strings.Repeat("🚂", 110)+`"}`))
	y.toYork.setUp(true)
	tab.run(`await tablet.put(P + "note", ""); await eventually(async () => /🚂/.test(await stated("waiting")))`)
	y.toYork.setUp(false)
	var report atomic.Value
	y.toYork.faults.Store(wire.ReportPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte("🚂")) {
			report.Store(string(body))
		}
		problem(http.StatusBadRequest, "bad_request")(member, w, r)
	}))
	y.patch(y.atYork, "news", `{"n":1}`)
	y.toYork.setUp(true)
	tab.run(`await eventually(() => doc("news"), { n: 1 })`)
	y.await("a report of the wait", func() bool { return report.Load() != nil })
	y.want("half a character is reported", strings.Contains(report.Load().(string), `\ud`), false)
}

// A frozen tab holds the lock, and says nothing.
func takesTheLeadFromASilentTab(y *yard) {
	tab := y.openTab()
	tab.run(`
		await tablet.ready();
		await new Promise((held) => navigator.locks.request("depot-ledger/default 2", { steal: true }, () => new Promise(() => held())).catch(() => {}));
		await tablet.patch(P + "wagon", { n: 1 });`)
	y.wantEverywhere(tab, "wagon", `{"n":1}`)

	// Nor may a message wake it. Channels are given one in the order of their creation.
	tab.run(`
		const { Tabs } = await import("/node_modules/depot-ledger/dist/tablet/tabs.js");
		const [sender, frozen, witness] = [new Tabs("yard"), new Tabs("yard"), new BroadcastChannel("yard")];
		for (const event of ["freeze", "resume"]) {
			document.dispatchEvent(new Event(event));
			await new Promise((heard) => { witness.onmessage = heard; sender.announce({ connected: true }) });
			same(frozen.state.connected, event === "resume");
		}`)
}

// The page stands in for a full disk, on which Chromium closes the database, and opens none until a file has been removed.
func reopensOnAFullDevice(y *yard) {
	tab := y.offlineTab()
	tab.run(`
		const before = (object, name, check) => {
			const call = object[name];
			object[name] = function (...args) { check(this); return call.apply(this, args) };
		};
		const noRoom = () => { throw new DOMException("the disk is full", "QuotaExceededError") };
		let connection, freed = false;
		before(IDBDatabase.prototype, "transaction", (db) => { connection = db });
		await tablet.patch(P + "wagon", { n: 1 });
		globalThis.full = true;
		before(FileSystemDirectoryHandle.prototype, "removeEntry", () => { freed = true });
		before(FileSystemFileHandle.prototype, "createWritable", () => full && noRoom());
		before(IDBFactory.prototype, "open", () => freed || noRoom());
		connection.dispatchEvent(new Event("close"));
		same(await doc("wagon"), { n: 1 });
		await refused("disk_full", tablet.put(P + "more", ""));`)
	y.setOnline(true)
	y.wantEverywhere(tab, "wagon", `{"n":1}`)
	tab.run(`full = false; await tablet.put(P + "more", "")`)
}

func leavesAStalledParent(y *yard) {
	y.toLeeds.setUp(false)
	tab := y.offlineTab()
	y.toYork.faults.Store(wire.PolicyPath, answerWith(http.StatusOK, `{"stalled":true}`))
	y.toYork.faults.Store(wire.PullPath, fault(func(_ http.Handler, w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("Access-Control-Allow-Origin", "*")
		frames := wire.NewWriter(w)
		frames.Hello(wire.Hello{Parent: 1, Edge: y.name, StreamTag: wire.StreamTag(y.name), Disk: 1, Stalled: true})
		if frames.Flush() == nil && http.NewResponseController(w).Flush() == nil {
			<-r.Context().Done()
		}
	}))
	y.patch(y.leeds, "news", `{"n":1}`)
	y.setOnline(true)
	tab.run(`await eventually(() => doc("news"), { n: 1 })`)
}

func fillsFromAParentWithItsWrites(y *yard) {
	y.toYork.setUp(false)
	tab := y.openTab()
	tab.run(`await tablet.ready()`)
	y.Network.Isolate(shaper.Reset, 0)
	defer y.Network.Heal()
	tab.run(`await ` + drawPads + `; await tablet.flush(); await tablet.close()`)
	y.evict()
	y.setOnline(true)
	y.openTab().run(`same(await doc("a/stock"), { pads: -4 })`)
}

func fillsFromItsLastParent(y *yard) {
	y.toYork.setUp(false)
	y.Network.Isolate(shaper.Reset, 0)
	defer y.Network.Heal()
	y.openTab().run(`await tablet.ready(); await tablet.close()`)
	y.evict()
	var pulls atomic.Int32
	y.toYork.faults.Store(wire.PullPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		pulls.Add(1)
		member.ServeHTTP(w, r)
	}))
	y.setOnline(true)
	y.openTab().run(`await tablet.ready()`)
	y.want("the pulls from the parent that is cut off", int(pulls.Load()), 0)
}

func keepsTheTimeOfEachSave(y *yard) {
	tab := y.offlineTab()
	saved := tab.run(`
		await tablet.put(P + "wagon", "stopped");
		await tablet.patch(P + "stock", { n: inc(4) });
		return (await tablet.get(P + "wagon")).siblings[0].time`)
	y.patch(y.atYork, "stock", `{"n":"none"}`)
	y.setOnline(true)
	got := tab.run(`await tablet.flush(); return (await tablet.get(P + "wagon")).siblings[0].saved_at`)
	y.want("its time once it is made", got, saved)
	tab.run(`await eventually(async () => {
		const { conflicts } = await tablet.getDoc(P + "stock");
		return conflicts[0]?.values.filter(({ saved_at, time }) => saved_at <= time).map(({ value }) => value);
	}, [4])`)
}

func pushesToAParentThatTakesNoTimes(y *yard) {
	tab := y.offlineTab()
	tab.run(`await tablet.put(P + "wagon", "stopped")`)
	y.toYork.faults.Store(wire.PushPath, fault(func(member http.Handler, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, _ := wire.Inflate(bytes.NewReader(body), func(int) error { return nil })
		if push, _ := wire.ParsePush(request); len(push.Times) > 0 {
			answerWith(http.StatusBadRequest, `{"code":"bad_request"}`)(member, w, r)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		member.ServeHTTP(w, r)
	}))
	y.toYork.setUp(true)
	got := tab.run(`await tablet.flush(); return "saved_at" in (await tablet.get(P + "wagon")).siblings[0]`)
	y.want("whether it has its time", got, raw(`false`))
}

func thinsNothingForSavesSetAside(y *yard) {
	tab := y.offlineTab()
	tab.run(`for (const km of [120, 110, 100, 90]) await tablet.patch(P + "wagon", { km: max(km) }); await tablet.setAside()`)
	var last atomic.Pointer[wire.Write]
	y.toYork.faults.Store(wire.PushPath, answerPushes(func(push wire.Push) string {
		end := len(push.Ops) - 1
		if push.First == 1 && !push.Unblock {
			return `{"made":0,"in_doubt":1}`
		} else if push.Label(end).Counter == 4 {
			last.Store(&push.Ops[end].Writes[0])
		}
		return fmt.Sprintf(`{"made":%d}`, push.Label(end).Counter)
	}))
	y.toYork.setUp(true)
	y.await("the last save", func() bool { return last.Load() != nil })
	y.want("what the last save thins", len(last.Load().Thins), 0)
}

func storesNoDeadParts(y *yard) {
	y.openTab().run(`
		for (let i = 0; i < 10; i++) {
			await tablet.update(P + "wagon", (wagon) => Object.assign(wagon, { [i]: true, report: String(i).repeat(10_000) }));
			await tablet.flush();
		}
		const { tables } = await (await import("/tablet/dump.mjs")).dump("depot-ledger/default");
		same([JSON.stringify(tables.view).length < 20_000, Object.keys(await doc("wagon")).length], [true, 11]);`)
}

// A and B are its two lanes. A-2 follows B-1, and B-3 follows A-3, which is unsent when the home loses them all.
func TestATabletsStreamsDoNotWaitForEachOtherAfterTheirHomeLosesItsDisk(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	tab := y.offlineTab()
	y.Network.Isolate(shaper.Reset, 0)
	passOnly := func(path string) {
		for _, other := range []string{wire.PullPath, wire.PushPath} {
			y.toYork.faults.Store(other, answerWith(http.StatusServiceUnavailable, `{}`))
		}
		y.toYork.faults.Delete(path)
		y.toYork.CloseClientConnections()
	}
	awaitMade := func(key, value string) {
		y.await(value, func() bool {
			item, _ := y.atYork.Get(t.Context(), "van/"+key)
			return slices.ContainsFunc(item.Siblings, func(s client.Sibling) bool { return string(s.Value) == value })
		})
	}
	tab.run(`
		globalThis.save = (value, ...keys) => tablet.batch(keys.map((key) => ({ op: "put", key: P + key, value })));
		await save("first", 1);
		await tablet.close();
		tablet = await Tablet.open(options);
		await save("A-1", 8);
		await save("B-1", 1, 2)`)
	passOnly(wire.PushPath)
	y.toYork.setUp(true)
	awaitMade("8", "A-1")
	awaitMade("2", "B-1")
	passOnly("")
	tab.run(`await save("B-2", 1)`)
	passOnly(wire.PullPath)
	tab.run(`await eventually(() => stated("pending"), 1)`)
	passOnly(wire.PushPath)
	tab.run(`await save("A-2", 2)`)
	awaitMade("2", "A-2")
	awaitMade("1", "B-2")
	tab.run(`await sleep(1000)`) // for the answers
	passOnly("")
	tab.run(`await save("A-3", 9); await save("B-3", 1, 9); await sleep(2000)`)

	y.york.Kill()
	must(t, y.york.Wipe())
	y.Network.Heal()
	must(t, y.york.Start(t.Context()))
	passOnly(wire.PullPath)
	tab.run(`await eventually(async () => (await stated("lostAt")) instanceof Date)`)
	y.toYork.faults.Clear()
	tab.run(`await tablet.flush()`)
}
