//go:build linux

package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/demo"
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
