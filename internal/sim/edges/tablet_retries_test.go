package edges_test

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/sim"
)

func TestARetryDigestMayHaveAnyBytes(t *testing.T) {
	story(t, func(y yard) {
		push := wire.Push{Stream: wire.NewStream("van", 1), Home: y.a.ID, First: 1}
		for b := range 256 {
			push.Ops = append(push.Ops, wire.Op{Writes: []wire.Write{{Key: wagon, Delete: true}}})
			push.Retries = append(push.Retries, bytes.Repeat([]byte{byte(b)}, wire.RetryDigestBytes))
		}
		_, err := y.pushAsVan(y.a, push)
		y.Must(err)
		var got []wire.Retry
		for page := (wire.Retries{}); page.After == "" || len(page.Retries) > 0; got = append(got, page.Retries...) {
			page, err = y.a.Node().Parent().Retries(y.T.Context(), &token.Grant{Name: "van"}, wire.RetriesRequest{After: page.After})
			if y.Must(err); page.After == "" {
				break
			}
		}
		slices.SortFunc(got, func(a, b wire.Retry) int { return cmp.Compare(a.Digest, b.Digest) })
		if !slices.EqualFunc(got, push.Retries, func(r wire.Retry, digest []byte) bool { return r.Digest == hex.EncodeToString(digest) }) {
			t.Errorf("the member lists %d digests, which are not the 256 that were pushed", len(got))
		}
	})
}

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
