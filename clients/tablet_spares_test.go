//go:build linux

package clients_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

func TestATabletSendsItsSavesAgainToAnOnlyMemberThatIsRestored(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t, drawPads, "", `doc("a/stock")`, `{"pads":-4}`)
}

func TestATabletThatIsAwayForAWeekAfterARestoreStillSendsItsSpares(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t, drawPads, `const now = Date.now; Date.now = () => now() + 8 * 24 * 3600_000`, `doc("a/stock")`, `{"pads":-4}`)
}

func TestATabletsSaveDuringARestoreDoesNotOvertakeItsSpares(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t, `tablet.put(P + "first", "1")`, `await tablet.put(P + "second", "2")`,
		`[await texts("first"), await texts("second")]`, `[["1"],["2"]]`)
}

func TestATabletThatDropsAPrefixKeepsTheSparesOfTheOthers(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t,
		`tablet.put(P + "a/1", "1");
		await tablet.put(P + "b/2", "2");
		const { context } = await tablet.put(P + "a/2", "deleted by a batch");
		await tablet.batch([{ op: "delete", key: P + "a/2", context }, { op: "put", key: P + "b/3", value: "3" }]);
		await tablet.put(P + "a/3", "3")`,
		`await tablet.configure({ prefixes: [P + "a/", P + "news"] })`,
		`[await texts("a/1"), await texts("a/2"), await texts("a/3")]`, `[["1"],[],["3"]]`)
}

// restoreOnlyMember has a tablet save after a backup, and act while its member is down. It checks a read after the restore.
func restoreOnlyMember(t *testing.T, save, whileDown, read, want string) {
	y := newYard(t, newTabletStage(t), "van")
	_, err := y.atYork.RemoveMember(t.Context(), "leeds", true)
	must(t, err)
	y.Members()[1].Kill()
	y.toLeeds.setUp(false)
	backup := filepath.Join(t.TempDir(), "data")
	must(t, y.york.Stop())
	must(t, y.york.CopyData(backup))
	must(t, y.york.Start(t.Context()))
	tab := y.openTab()
	tab.run(`await tablet.ready(); await ` + save + `; await tablet.flush(); await eventually(() => stated("kept"), 0)`)

	must(t, y.york.ReplaceData(backup))
	tab.run(whileDown)
	must(t, y.york.Launch("--accept-stale-data"))
	must(t, y.york.WaitReady(t.Context()))
	york, err := y.Client(y.york)
	must(t, err)
	y.patch(york, "news", `{"n":1}`)
	got := tab.run(`
		await eventually(() => doc("news").catch(() => null), { n: 1 });
		await tablet.flush();
		return ` + read)
	y.want("the saves at the tablet", got, raw(want))
}

// The saves span two openings and two edges' names, and the backup has only the first.
func TestATabletsSavesOutliveTheRestoreOfEveryMember(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	const settle = `await tablet.flush(); await eventually(() => stated("kept"), 0);`
	tab := y.openTab()
	tab.run(`await tablet.put(P + "note", "deleted later"); await tablet.patch(P + "stock", { n: inc(1) });` + settle)
	backups := y.backUpAll()
	other := *y
	other.name = "another"
	tab.run(fmt.Sprintf(`
		await tablet.delete(P + "note", (await tablet.get(P + "note")).context);
		await tablet.patch(P + "stock", { n: inc(10), shelf: "A" });
		await tablet.close();
		tablet = await Tablet.open(options);
		await tablet.update(P + "stock", (stock) => Object.assign(stock, { n: inc(100), shelf: "B" }));`+settle+`
		await tablet.configure({ token: %q });
		await tablet.patch(P + "stock", { n: inc(1000) });`+settle, other.addEdge("van/").Token))

	for round := range 2 { // a save that has been sent again is a spare again
		y.restoreAll(backups)
		y.patch(y.atYork, "news", fmt.Sprintf(`{"n":%d}`, round))
		y.setOnline(true)
		tab.run(fmt.Sprintf(`await eventually(() => doc("news"), { n: %d }); same(await texts("note"), []);`+settle, round))
		y.wantEverywhere(tab, "stock", `{"n":1111,"shelf":"B"}`)
	}
}

func TestATabletKeepsItsSaveWhoseKeyIsGivenUp(t *testing.T) {
	t.Parallel()
	y, tab := tabletBeforeAGiveUp(t)
	tab.run(`
		await tablet.patch(P + "a/kept", { n: inc(1) });
		await tablet.put(P + "wagon", "qxzjv");
		await eventually(() => stated("kept"), 0);`)
	y.setOnline(false)
	y.giveUp(tab, `"made":`, "qxzjv")
	y.setOnline(true)
	tab.run(`
		await eventually(() => texts("wagon"), []);
		await refused("set_aside", tablet.flush());
		same((await tablet.savesSetAside()).some(({ ops }) => ops[0].key === P + "wagon"), true);
		same(await stated("pending"), 0);`)
}

// The radio plays a parent that has lost a dictionary.
func TestATabletRefusesOnlyTheKeyWhoseDictionaryIsLost(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	y.patch(y.atYork, "had", `{"n":1}`)
	y.converge()
	tab := y.offlineTab()
	y.patch(y.atYork, "had", `{"m":2}`)
	y.patch(y.atYork, "lost", `{"n":1}`)
	y.toYork.faults.Store(wire.PullPath, fault(func(_ http.Handler, w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		request, _ := http.NewRequestWithContext(r.Context(), "POST", y.york.URL+wire.PullPath, bytes.NewReader(body))
		request.Header.Set("Authorization", r.Header.Get("Authorization"))
		answer, err := http.DefaultClient.Do(request)
		if err != nil {
			return
		}
		defer answer.Body.Close()
		w.Header().Set("Access-Control-Allow-Origin", "*")
		out := wire.NewWriter(w)
		for in, err := wire.NewReader(answer.Body); err == nil; {
			var frame wire.Frame
			switch frame, err = in.Next(); frame := frame.(type) {
			case wire.Hello:
				out.Hello(frame)
			case wire.Stale:
				out.Stale(frame)
			case wire.Commit:
				out.Commit(frame)
			case wire.Changes:
				for _, change := range frame {
					change.Adds[0] = wire.Marker(change.Adds[0])
					out.Change(&change)
				}
			}
			err = errors.Join(err, out.Flush(), http.NewResponseController(w).Flush())
		}
	}))
	tab.run(`await tablet.configure({ prefixes: [P + "h", P + "l"] })`) // which takes a comparison
	y.toYork.setUp(true)
	tab.run(`await eventually(() => doc("had"), { n: 1, m: 2 }); await refused("undecodable", doc("lost"))`)
}

func TestATabletSetsAsideWhatIsLeftOfAnEmptiedSpareThatTheMembersLose(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t,
		`tablet.batch([{ op: "put", key: P + "a/1", value: "1" }, { op: "put", key: P + "b/2", value: "2" }])`,
		`await tablet.configure({ prefixes: [P + "a/", P + "news"] });
		const flush = tablet.flush.bind(tablet);
		tablet.flush = () => refused("set_aside", flush())`,
		`(await tablet.savesSetAside()).flatMap(({ ops }) => ops.map(({ key }) => key))`, `["van/a/1"]`)
}

// The radio plays a home that doubts the save once, loses the push that sets it aside, and is then restored.
func TestATabletNeverSendsTheWritesOfASaveThatItHasSetAside(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	tab := y.offlineTab()
	tab.run(`await tablet.put(P + "wagon", "in doubt"); await tablet.setAside()`)
	var restored atomic.Bool
	var again atomic.Pointer[wire.Op]
	y.toYork.faults.Store(wire.PushPath, answerPushes(func(push wire.Push) string {
		if restored.Load() {
			again.Store(&push.Ops[0])
		} else if restored.Store(push.Unblock); !push.Unblock {
			return `{"made":0,"in_doubt":1}`
		}
		return `{"made":0}`
	}))
	y.toYork.setUp(true)
	y.await("another push", func() bool { return again.Load() != nil })
	y.want("the writes that are sent again", len(again.Load().Writes), 0)
}

func TestATabletRefusesAnUnknownOption(t *testing.T) {
	t.Parallel()
	newYard(t, newTabletStage(t), "van").openTab().run(`
		await refused("TypeError", Tablet.open({ ...options, store: "another" }));
		await refused("TypeError", tablet.configure({ prefix: [P] }));`)
}

func TestATabletCountsNoIncrementOfASaveThatItHasSetAside(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t,
		`tablet.patch(P + "a/stock", { n: inc(10) });
		await tablet.batch([{ op: "patch", key: P + "a/stock", patch: { n: inc(4) } }, { op: "put", key: P + "b/2", value: "2" }]);
		await tablet.patch(P + "a/stock", { n: inc(1) })`,
		`await tablet.configure({ prefixes: [P + "a/", P + "news"] });
		const flush = tablet.flush.bind(tablet);
		tablet.flush = () => refused("set_aside", flush())`,
		`(await tablet.savesSetAside()).map(({ ops }) => ops[0].patch.n.$inc)`, `[10,4,1]`)
}

// The put is in the lane of saves that follow, and so becomes a spare after the batch that deletes it.
func TestATabletEmptiesItsSparesInTheOrderOfWriting(t *testing.T) {
	t.Parallel()
	y := newYard(t, newTabletStage(t), "van")
	backups := y.backUpAll()
	tab := y.offlineTab()
	must(t, y.Members()[1].Stop())
	const put = `await tablet.put(P + "a/7", "fit", (await tablet.get(P + "a/7")).context);`
	tab.run(put + `await tablet.close(); tablet = await Tablet.open(options); await tablet.put(P + "a/8", "8");` + put)
	y.toYork.setUp(true)
	tab.run(`
		await tablet.flush();
		const { context } = await tablet.get(P + "a/7");
		await tablet.batch([{ op: "delete", key: P + "a/7", context }, { op: "put", key: P + "b/1", value: "x" }]);
		await tablet.flush()`)
	must(t, y.Start(t.Context()))
	tab.run(`await eventually(() => stated("kept"), 0); await tablet.configure({ prefixes: [P + "a/"] })`)
	y.restoreAll(backups)
	y.patch(y.atYork, "a/news", `{"n":1}`)
	y.setOnline(true)
	got := tab.run(`await eventually(() => doc("a/news"), { n: 1 }); await tablet.flush(); return [await texts("a/7"), await texts("a/8")]`)
	y.want("the saves at the tablet", got, raw(`[[],["8"]]`))
}

func TestATabletsLimitDropsItsSparesInTheOrderOfWriting(t *testing.T) {
	t.Parallel()
	deleteThenPassTheLimit(t, func(y *yard, tab *tab) {
		must(t, y.Start(t.Context()))
		tab.run(`await eventually(() => stated("kept"), 0)`)
	})
}

// deleteThenPassTheLimit has a tablet put a value in the lane of saves that follow, delete it, and save 18 MB, while Leeds is down.
// It then calls settle, restores a backup that never had the value, and checks that this stays deleted.
func deleteThenPassTheLimit(t *testing.T, settle func(*yard, *tab)) {
	y := newYard(t, newTabletStage(t), "van")
	tab := y.offlineTab()
	const put = `for (const key of [P + "7", P + "9"]) await tablet.put(key, %q, (await tablet.get(key)).context);`
	tab.run(fmt.Sprintf(put, "stopped"))
	y.pushUnheard("9", "stopped") // so that the backup has what the later put follows
	backups := y.backUpAll()
	must(t, y.Members()[1].Stop())
	tab.run(`await tablet.close(); tablet = await Tablet.open(options); await tablet.put(P + "8", "8");` + fmt.Sprintf(put, "fit"))
	y.toYork.setUp(true)
	tab.run(`
		await tablet.flush();
		await tablet.delete(P + "7", (await tablet.get(P + "7")).context);
		for (let i = 0; i < 18; i++) await tablet.put(P + "photo/" + i, new Uint8Array(1e6));
		await tablet.flush()`)
	settle(y, tab)
	y.restoreAll(backups)
	y.patch(y.atYork, "news", `{"n":1}`)
	y.setOnline(true)
	got := tab.run(`await eventually(() => doc("news"), { n: 1 }); await tablet.flush(); return (await texts("7")).includes("fit")`)
	y.want("whether the deleted value is back", got, raw(`false`))
}

// pushUnheard lets an offline tablet send its saves to York, and hear nothing, until a key has a value there.
func (y *yard) pushUnheard(key, value string) {
	y.toYork.loseAnswers(true)
	y.toYork.setUp(true)
	y.await("the save to reach York", func() bool {
		item, err := y.atYork.Get(y.t.Context(), y.name+"/"+key)
		return err == nil && len(item.Siblings) == 1 && string(item.Siblings[0].Value) == value
	})
	y.toYork.setUp(false)
	y.toYork.loseAnswers(false)
}

func (y *yard) backUpAll() string {
	t := y.t
	backups := t.TempDir()
	for _, m := range y.Members() {
		must(t, m.Stop())
	}
	for _, m := range y.Members() {
		must(t, m.CopyData(filepath.Join(backups, m.Name)))
	}
	must(t, y.Start(t.Context()))
	return backups
}

// restoreAll leaves the tablet offline.
func (y *yard) restoreAll(backups string) {
	t := y.t
	y.setOnline(false)
	for _, m := range y.Members() {
		must(t, m.ReplaceData(filepath.Join(backups, m.Name)))
	}
	for _, m := range y.Members() {
		must(t, m.Launch("--accept-stale-data"))
	}
	for _, m := range y.Members() {
		must(t, m.WaitReady(t.Context()))
	}
	var err error
	y.atYork, err = y.Client(y.york)
	must(t, err)
	y.leeds, err = y.Client(y.Members()[1])
	must(t, err)
}

func TestATabletWhoseSlowClockIsPutRightKeepsItsSpares(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t, drawPads+`;
		await eventually(() => stated("kept"), 0);
		await tablet.close();
		const now = Date.now;
		Date.now = () => now() + 365 * 24 * 3600_000;
		tablet = await Tablet.open(options);
		await eventually(() => stated("connected"))`, "", `doc("a/stock")`, `{"pads":-4}`)
}

func TestATabletThinsNoReadingForBetterOnesThatItHasEmptied(t *testing.T) {
	t.Parallel()
	restoreOnlyMember(t,
		`tablet.put(P + "a/1", "1");
		for (const km of [400, 300])
			await tablet.batch([{ op: "patch", key: P + "a/7", patch: { km: max(km) } }, { op: "put", key: P + "b/" + km, value: "x" }]);
		for (const km of [200, 100]) await tablet.patch(P + "a/7", { km: max(km) })`,
		`await tablet.configure({ prefixes: [P + "a/", P + "news"] });
		const flush = tablet.flush.bind(tablet);
		tablet.flush = () => refused("set_aside", flush())`,
		`doc("a/7")`, `{"km":200}`)
}
