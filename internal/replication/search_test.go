package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestOtherLogsAreNotSearchedJustAfterALanding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := replica.Open(replica.Options{FS: vfstest.NewMem(), Dir: "/data", Member: 1, LogLimit: 1 << 20, Memory: 1 << 20, Round: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		const records = 100_000
		for _, c := range []struct {
			name           string
			authors, edits uint64 // of each
			landedAgo      time.Duration
			want           bool
		}{
			{"a small gap", 4, 1, time.Hour, true},
			{"a large gap", 3, records, time.Hour, true},
			{"a large gap just after a landing", 1, records, time.Second, false},
			{"a small gap just after a landing, whose author is out of reach", 1, 1, time.Second, false},
		} {
			g := &Gossip{Options: Options{Replica: r, Round: time.Second}, routes: transport.NewRoutes(1, nil)}
			g.state.landedAt = time.Now().Add(-c.landedAgo)
			gap := causal.Clock{}
			for i := range causal.MemberID(c.authors) {
				gap[causal.NewOrigin(2+i, 1)] = c.edits
			}
			if got := g.worthSearching(gap, records); got != c.want {
				t.Errorf("%s: %t", c.name, got)
			}
		}
	})
}

func TestASearchGoesOnOnlyWhileItMayStillSaveAPass(t *testing.T) {
	for _, c := range []struct {
		name                     string
		records, missed, perCall uint64
		calls                    int
		closed                   bool
	}{
		{"five minutes away, and each log gives a few edits", 40_000_000, 7_500_000, 10, 8, false},
		{"two minutes away", 40_000_000, 3_000_000, 10, 16, false},
		{"a partition's gap in a small store", 20_000, 30_000, 0, 3, false},
		{"five minutes away, and each author has its whole share", 40_000_000, 7_500_000, 12_500, 600, true},
		{"a small gap, an edit at a time", 40_000_000, 900, 1, 900, true},
		{"a small gap that nobody holds", 40_000_000, 900, 0, 1024, false},
	} {
		s, missing := search{records: c.records, missed: c.missed}, c.missed
		for ; s.callsLeft(missing) > 0; s.calls++ {
			missing -= c.perCall
		}
		if s.calls != c.calls || (missing == 0) != c.closed {
			t.Errorf("%s: %d calls left %d edits missing", c.name, s.calls, missing)
		}
	}
}
