package edges_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

func TestMembersKeepATabletsKeysForThirtyDays(t *testing.T) {
	story(t, func(y yard) {
		var labels []string
		save := func() {
			push := wire.Push{Stream: wire.NewStream("van", uint64(len(labels))), Home: y.a.ID, First: 1}
			op := wire.Op{Writes: []wire.Write{{Key: wagon, Value: []byte("seen")}}}
			push.Ops, push.Retries = []wire.Op{op, op}, [][]byte{nil, bytes.Repeat([]byte{7}, wire.RetryDigestBytes)}
			for range 2 {
				_, err := y.pushAsVan(y.b, push) // which forwards it
				y.Must(err)
			}
			labels = append(labels, push.Label(1).String())
			y.settle()
		}
		want := func(edge string, labels ...string) {
			t.Helper()
			page, err := y.c.Node().Parent().Retries(y.T.Context(), &token.Grant{Name: edge}, wire.RetriesRequest{})
			if y.Must(err); !slices.EqualFunc(page.Retries, labels, func(r wire.Retry, label string) bool { return r.Label == label }) {
				t.Errorf("%s is given %v, want the digests of %v", edge, page.Retries, labels)
			}
		}
		passDays := func(days time.Duration) {
			members := []*sim.Member{y.a, y.b, y.c}
			y.quarry.PowerCut(100)
			for _, m := range members {
				m.Stop()
			}
			time.Sleep(days * 24 * time.Hour)
			for _, m := range members {
				m.Start()
			}
			y.quarry.Start()
			y.settle()
		}
		save()
		passDays(29)
		save()
		want("van", labels...)
		want("va")
		passDays(2)
		save()
		want("van", labels[1:]...)
	})
}
