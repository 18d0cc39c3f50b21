//go:build linux

package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/demo"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

func TestTheDemosEdgeKeepsAWriteWhileItsLineIsCut(t *testing.T) {
	b, d := startDemo(t, demo.Config{Depots: 2, Records: 2})
	york, quarry := connect(t, d.Depots()[0].URL, d.Token()), connect(t, d.Edge().URL, d.EdgeToken())
	var keys []string
	for doc, err := range quarry.ScanDocs(t.Context(), client.Query{Reverse: true, PageSize: 3}) {
		must(t, err)
		keys = append(keys, doc.Key)
	}
	if want := []string{"wagon/800001", "wagon/800000", "wagon/7", "wagon/12"}; !slices.Equal(keys, want) {
		t.Errorf("backwards, the edge holds %q, want %q", keys, want)
	}
	b.open(york.console(""))
	b.want(".edges tbody tr > :nth-child(-n+3)", "quarry", "york", "connected")
	b.screenshot("edges")
	b.fitsAPhone("edges-phone")
	b.await(`window.open = (url) => (window.opened = url)`)
	b.press("quarry")
	b.await(`window.opened === %q`, d.Edge().URL+"/#token="+d.EdgeToken())
	toggle := func(label string) {
		b.focus(fmt.Sprintf("[aria-label=%q]", label), "")
		b.await(`!document.activeElement.click()`)
	}
	toggle("Cut quarry")
	b.see(".depots .cut", "quarry")

	quarry.patch("wagon/70", `{"status":"stopped"}`)
	b.open(quarry.console(""))
	b.see(".figures", "not linked")
	b.want(".figures > :last-child .value", "1")
	b.want("[role=alert]")
	b.screenshot("at-an-edge")
	b.fitsAPhone("at-an-edge-phone")

	b.open(york.console(""))
	toggle("Heal quarry")
	york.holdsDocument("wagon/70", `{"status":"stopped"}`)
}

// A quarryYard has york and leeds, and the edge quarry, which begins at york.
type quarryYard struct {
	*tab
	*cluster.Cluster
	york, leeds *depot
	quarry      *cluster.Edge
}

// startQuarry gives the edge the first one or two depots for its parents.
func startQuarry(t *testing.T, parents int) quarryYard {
	t.Parallel()
	y := quarryYard{tab: newTab(t)}
	program, err := binary()
	must(t, err)
	y.Cluster, err = cluster.Found(t.Context(), cluster.Config{
		Binary: program, Dir: filepath.Join(t.TempDir(), "cluster"), Members: 2, Names: []string{"york", "leeds"},
		Links: &shaper.Links{},
	})
	must(t, err)
	t.Cleanup(y.Close)
	must(t, cluster.StartAll(t.Context(), y.Members()))
	y.york, y.leeds = connect(t, y.Members()[0].URL, y.Token), connect(t, y.Members()[1].URL, y.Token)
	y.quarry, err = y.AddEdge(t.Context(), "quarry", []string{"wagon/"}, y.Members()[:parents], &shaper.Links{})
	must(t, err)
	must(t, y.quarry.Start(t.Context()))
	must(t, y.quarry.WaitReady(t.Context()))
	return y
}

// wantQuarry waits for the edge's row to have a parent and a state.
func (y quarryYard) wantQuarry(parent, state string) {
	y.t.Helper()
	y.want(".edges tbody tr > :nth-child(-n+3)", "quarry", parent, state)
}

var cuts = map[string]shaper.State{"that resets": shaper.Reset, "that drops packets in silence": shaper.BlackHole}

func TestAtACutOffDepotAnEdgesStateIsUnknown(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run("with a line "+name, func(t *testing.T) {
			y := startQuarry(t, 1)
			y.open(y.leeds.console(""))
			y.wantQuarry("york", "connected")
			y.Network.Isolate(cut, 1)
			y.want(".edges tbody td", "york", "unknown", "–", "–", "–")
			y.see(".conditions .info", "The state of the edge quarry is unknown from here")
			y.await(`!document.querySelector(".conditions").textContent.includes("edge quarry is silent")`)
			y.Network.Heal()
			y.wantQuarry("york", "connected")
		})
	}
}

// How soon is tested on the simulation's clock, in internal/sim/edges. Here the parent must be ahead of the cluster,
// which is told after 30 seconds.
func TestAParentNamesAnEdgeThatIsCutOff(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run("with a line "+name, func(t *testing.T) {
			y := startQuarry(t, 1)
			y.open(y.york.console(""))
			y.wantQuarry("york", "connected")
			y.quarry.Line.Isolate(cut, 0)
			y.wantQuarry("york", "silent")
			if edges, err := y.leeds.Edges(t.Context()); err != nil || len(edges) != 1 || !edges[0].Connected {
				t.Errorf("york knew no sooner than leeds, which lists %+v: %v", edges, err)
			}
			y.see(".conditions .warning", "The edge quarry is silent")
			y.quarry.Line.Heal()
			y.wantQuarry("york", "connected")
		})
	}
}

func TestAnEdgeWithSeveralParentsIsNotCalledSilentWhileItMayBeAtAnother(t *testing.T) {
	t.Parallel()
	for name, cut := range cuts {
		t.Run("with a line "+name, func(t *testing.T) {
			y := startQuarry(t, 2)
			y.open(y.york.console(""))
			y.wantQuarry("york", "connected")
			y.Network.Isolate(cut, 0)
			y.quarry.Line.Isolate(cut, 1)
			y.wantQuarry("york", "unknown")
			y.open(y.leeds.console(""))
			y.wantQuarry("leeds", "connected")
			y.Network.Heal()
			y.open(y.york.console(""))
			y.wantQuarry("leeds", "connected")
		})
	}
}

func TestAnEdgesEditShowsWhenItWasSavedAndNotWhenItArrived(t *testing.T) {
	y := startQuarry(t, 1)
	quarry := connect(t, y.quarry.URL, y.quarry.Token)
	y.quarry.Line.Isolate(shaper.Reset, 0)
	quarry.patch("wagon/7", `{"status":"fit"}`)
	time.Sleep(2 * time.Millisecond) // so that the two times differ
	y.york.patch("wagon/7", `{"status":"stopped"}`)
	y.quarry.Line.Heal()
	for _, site := range []*depot{y.york, quarry} {
		y.open("about:blank")
		y.open(site.console("view=documents&key=wagon/7"))
		y.await(`(() => {
			const at = (name) => [...document.querySelectorAll(".source")].find((s) => s.querySelector("b").textContent === name);
			return at("quarry")?.querySelector("time[title]")?.dateTime < at("york")?.querySelector("time").dateTime;
		})()`)
	}
}

func TestOfThousandsOfEdgesTheMostUrgentAreListed(t *testing.T) {
	b, d, _ := start(t, 1)
	edges := make([]client.Edge, 5000)
	for i := range edges {
		edges[i] = client.Edge{Name: fmt.Sprintf("e%04d", i), Parent: "d000", Connected: true}
	}
	edges[4000].Connected = false
	edges[4500] = client.Edge{Name: "stuck", Parent: "d001", Connected: true, UnsentWrites: 3, OldestUnsentSeconds: 7200, Waiting: "its <b>home</b> is down"}
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if r.URL.Path == "/v1/edges" {
			json.NewEncoder(w).Encode(map[string]any{"edges": edges})
		} else {
			depot.ServeHTTP(w, r)
		}
	})
	b.open(d.console(""))
	b.see(".edges", "4,999 of 5,000 connected")
	b.see(".conditions .warning", "The edge e4000 is silent")
	b.want(".edges tr:nth-child(-n+3) th[scope]", "stuck", "e4000", "e0000")
	b.want(".edges tbody tr:first-child td", "d001", "connectedIts <b>home</b> is down.", "0 ms", "3", "2 h 0 min")
	b.fitsAPhone("many-edges-phone")
	b.replace(".edges input", "", "e4999")
	b.want(".edges tbody th", "e4999")
}
