//go:build linux

package clients_test

import (
	"bytes"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/console/browsertest"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

func TestARepeatedSaveIsMadeOnceThoughTheTabletIsFilledAgainAcrossACut(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "App9b", `the stock: got map\[pads:-8\]`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		y.toLeeds.setUp(false)
		tab := y.openTab()
		tab.run(`await tablet.ready()`)
		y.Network.Isolate(shaper.Reset, 0)
		tab.run(`await ` + drawPads + `; await tablet.flush()`)
		y.setOnline(false)
		y.evict()
		tab.run(`await refused("evicted", tablet.flush())`)
		y.toLeeds.setUp(true)
		tab.run(`await tablet.ready(); await ` + drawPads + `.catch(({ code }) => same(code, "outcome_unknown"))`)
		y.Network.Heal()
		tab.run(`await tablet.flush()`)
		y.converge()
		stock, err := y.leeds.GetDoc(t.Context(), "van/a/stock")
		must(t, err)
		y.want("the stock", stock.Doc, raw(`{"pads":-4}`))
	})
}

func TestATabletSendsItsSavesAgainToAnOnlyMemberThatIsRestored(t *testing.T) {
	needTablet(t)
	bugtest.ExpectFailure(t, "Edge14b", `the save at the tablet: got <nil>`, func(t *testing.T) {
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
		tab.run(`await tablet.ready(); await ` + drawPads + `; await tablet.flush(); await eventually(() => stated("kept"), 0)`)

		must(t, y.york.ReplaceData(backup))
		must(t, y.york.Launch("--accept-stale-data"))
		must(t, y.york.WaitReady(t.Context()))
		york, err := y.Client(y.york)
		must(t, err)
		y.patch(york, "news", `{"n":1}`)
		got := tab.run(`
			await eventually(() => doc("news").catch(() => null), { n: 1 });
			await tablet.flush();
			return doc("a/stock");`)
		y.want("the save at the tablet", got, raw(`{"pads":-4}`))
	})
}

func TestATabletReplacesAValueWhoseLabelRelease20TookPast53Bits(t *testing.T) {
	const release20 = "55192c84"
	need(t, "the repository's history", "git", "cat-file", "-e", release20)
	needTablet(t)
	bugtest.ExpectFailure(t, "Lead18b", `what the save waits for: got .*900719925474099`, func(t *testing.T) {
		y := newYard(t, newTabletStage(t), "van")
		install := func(program string, err error) {
			must(t, err)
			must(t, y.york.Stop())
			y.york.Install(program)
			must(t, y.Start(t.Context()))
		}
		faulty := *y
		faulty.name = "faulty"
		push := wire.Push{Stream: wire.NewStream(faulty.name, 1), Home: 1, First: 1 << 53, Unblock: true, Oldest: true}
		for n := range 4 {
			push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: fmt.Sprint(document.Prefix, "van/", n), Value: []byte(`{"status":"fit"}`)}}})
		}
		request, err := http.NewRequestWithContext(t.Context(), "POST", y.york.URL+wire.PushPath, bytes.NewReader(wire.Deflate(push.Encode())))
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+faulty.addEdge("van/").Token)
		install(cluster.BuildRelease(t.Context(), t.TempDir(), release20))
		answer, err := http.DefaultClient.Do(request)
		must(t, err)
		answer.Body.Close()
		install(cluster.Build(t.Context(), t.TempDir()))
		y.converge()

		waiting := y.openTab().run(`
			await tablet.ready();
			same(await doc("3"), { status: "fit" });
			await tablet.update(P + "3", (wagon) => Object.assign(wagon, { status: "stopped" }));
			let waiting;
			await eventually(async () => Boolean(waiting = await stated("waiting")) || await stated("pending") === 0);
			return waiting || "";`)
		y.want("what the save waits for", waiting, "")
	})
}

// needTablet skips a test that cannot run a tablet. In the process of an expected failure, a skip would pass for a fix.
func needTablet(t *testing.T) {
	need(t, "Node and npm", "npm", "--version")
	browsertest.NewTab(t) // which starts nothing until it is used
	t.Parallel()
}
