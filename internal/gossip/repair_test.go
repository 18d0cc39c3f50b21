package gossip

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/mesh"
	"depotledger.example/depot/internal/replica"
)

func TestOtherLogsAreSearchedUnlessAStateDeltaIsLikelyAnyway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := replica.Open(replica.Options{FS: vfs.NewMem(), Dir: "/data", Member: 1, LogLimit: 1 << 20, Memory: 1 << 20, Round: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		const records, calls = 100_000, 3
		for _, c := range []struct {
			name           string
			authors, edits uint64 // of each
			landedAgo      time.Duration
			want           bool
		}{
			{"a small gap", calls + 1, 1, time.Hour, true},
			{"a large gap whose authors can all be asked", calls, records, time.Hour, true},
			{"a large gap with too many authors", calls + 1, records, time.Hour, false},
			{"a large gap just after a landing", 1, records, time.Second, false},
			{"a small gap just after a landing, whose author is out of reach", 1, 1, time.Second, false},
		} {
			g := &Gossip{Options: Options{Replica: r, Round: time.Second}, routes: mesh.NewRoutes(1, nil)}
			g.state.landedAt = time.Now().Add(-c.landedAgo)
			gap := causal.Clock{}
			for i := range causal.MemberID(c.authors) {
				gap[causal.NewOrigin(2+i, 1)] = c.edits
			}
			if got := g.worthSearching(gap, records, calls); got != c.want {
				t.Errorf("%s: %t", c.name, got)
			}
		}
	})
}
