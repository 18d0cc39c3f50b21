package feed_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/feed"
)

func TestAnEdgesWriteThatRelease2MadeKeepsItsNameInTheFeed(t *testing.T) {
	label := causal.Dot{Origin: 1<<63 | 7, Counter: 1}
	for receipt, byLabel := range map[string]bool{`{"made":1}`: false, `{"made":1,"disk":0}`: true} {
		d := NewDepot(t, 1, Restful)
		batch := causal.Batch{Author: causal.Byline{Edge: "quarry", Label: label}.Encode(), Edits: []causal.Edit{
			{Key: Wagon, Tombstone: true}, {Key: remaking.ReceiptKey(label.Origin), Value: []byte(receipt)},
		}}
		Must(t, d.KV().WriteBatch(d.Context(), d.Gaps(), &batch, func() error { return nil }))
		page, _, err := d.Feed().Read(d.Context(), feed.Query{Limit: 10})
		if err != nil || len(page.Edits) != 1 {
			t.Fatalf("the feed has %d edits (%v)", len(page.Edits), err)
		}
		e := page.Edits[0]
		want := [2]string{e.Dot.String(), e.Dot.String()}
		if byLabel {
			want = [2]string{label.String() + "-0", label.String()}
		}
		if got := [2]string{string(e.AppendID(nil)), string(e.AppendBatchID(nil))}; got != want {
			t.Errorf("with the receipt %s, the edit and its batch are %q, want %q", receipt, got, want)
		}
	}
}
