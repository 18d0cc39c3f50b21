//go:build linux

package console_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replication"
)

func TestSixHundredMembersFitOnOneScreen(t *testing.T) {
	b, d, c := start(t, 600)
	b.open(d.console(""))
	b.see(".legend", "599 away")
	b.see(".conditions", "No other member can be reached")
	b.await(`document.querySelectorAll(".tiles .tile").length === 600`)
	b.await(`document.querySelector(".tiles").getBoundingClientRect().bottom < innerHeight && document.body.scrollWidth <= innerWidth`)
	b.replace("[type=search]", "", "d417")
	b.want(".members tbody th", "d417")

	c.Members()[0].Kill()
	b.see("[role=alert]", "may be out of date")
}

// A real cluster takes days to reach this state, so the two answers that describe it are made up.
func TestTroubledMembersAreListedMostUrgentFirst(t *testing.T) {
	b, d, _ := start(t, 1)
	members := make([]node.MemberStatus, 600)
	for i := range members {
		members[i] = node.MemberStatus{Name: fmt.Sprintf("d%03d", i), ID: causal.MemberID(i + 1), State: "current", Self: i == 0, Hops: 3}
	}
	trouble := func(i int, state string, heldSeconds float64) {
		members[i].State, members[i].HoldingBackSeconds, members[i].BehindEdits = state, heldSeconds, uint64(heldSeconds*25_000)
	}
	trouble(17, "behind", 40)
	trouble(204, "away", 11*3600+300)
	trouble(333, "away", 900)
	trouble(410, "leaving", 0)
	trouble(511, "expired", 0)
	trouble(599, "removed", 0)
	answers := map[string]any{
		"/v1/members": map[string]any{"members": members},
		"/v1/status": map[string]any{
			"name": "d000", "clock_digest": "", "state": "ready", "members": 599, "waiting_for": []string{"d204", "d333", "d017"}, "conditions": []any{},
			"neighbours": 8, "tombstones": 0, "store_bytes": 0, "unflushed_bytes": 0, "log_bytes": 0, "disk_free_bytes": 0, "uptime_seconds": 0,
			"format":   node.FormatStatus{InUse: 4, Newest: 4},
			"catch_up": replication.CatchUp{Kind: "state_delta", Peer: "d042", Done: 3, Total: 8},
		},
	}
	d.behind(func(w http.ResponseWriter, r *http.Request, depot http.Handler) {
		if answer, ok := answers[r.URL.Path]; ok {
			json.NewEncoder(w).Encode(answer)
			return
		}
		depot.ServeHTTP(w, r)
	})

	b.open(d.console(""))
	b.want(".members tbody th", "d511", "d204", "d333", "d017", "d410")
	b.see(".figures", "594 of 599")
	b.see(".figures", "d204 longest, for 11 h 5 min")
	b.see(".catch-up", "Fetching changed records from d042about 37%")
	b.screenshot("troubled")
	b.press("2 away")
	b.want(".members tbody th", "d204", "d333")
}

func TestHealthSaysWhoIsUnreachableAndTheHeaderIsGreenOnlyWhenAllIsWell(t *testing.T) {
	b, d, c := start(t, 2)
	peer := c.Members()[1]
	must(t, peer.Start(t.Context()))
	b.open(d.console(""))
	b.want(".state.good", "ready")
	peer.Kill()
	b.want(".state.warning", "cut off")
	b.see(".conditions", "d001 has been unreachable since")
	b.see(".members", "none for")
	b.screenshot("cut-off")
	b.fitsAPhone("cut-off-phone")
	must(t, peer.Start(t.Context()))
	b.want(".state.good", "ready")
	b.await(`!/unreachable/.test(document.querySelector(".conditions").textContent)`)

	c.Members()[0].Kill()
	b.want(".state.critical", "unreachable")
	b.see(".conditions .critical", "d000 has given no status since")
	b.await(`!/Nothing is wrong/.test(document.querySelector(".conditions").textContent)`)
}
