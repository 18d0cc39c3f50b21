package kv_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestAMetConditionOutlivesAnEditOfAnotherKeyInItsSlotAndNoneOfItsOwn(t *testing.T) {
	d := NewDepot(t, 1)
	d.Put(Wagon, "booked", causal.Context{})
	confirm, err := d.KV().CheckPreconditions(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, If: &kv.Precondition{Exists: true}}}})
	if err != nil {
		t.Fatal(err)
	}
	for from, at := 0, d.Moment(); d.UnchangedSince(Wagon, at); from += 1000 { // until some key hashes alike
		d.PutRange(from, from+1000)
	}
	if err := confirm(); err != nil {
		t.Errorf("after an edit of another key: %v", err)
	}
	d.Put(Wagon, "booked again", causal.Context{})
	WantError(t, "after an edit of the key", confirm(), kv.ErrRecordChanged)
}
