package kv_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestAMetConditionOutlivesAnEditOfAnotherKeyInItsSlotAndNoneOfItsOwn(t *testing.T) {
	d := NewDepot(t, 1)
	d.Put(Wagon, "booked", causal.Context{})
	tag, _ := d.MustGet(Wagon).Tag()
	confirm, err := d.KV().CheckPreconditions(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, If: &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}}}})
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

func TestAConditionOnALargeDocumentIsAskedAgainOnlyIfItMayHaveFailed(t *testing.T) {
	d := NewDepot(t, 1, Restful)
	d.Patch(fmt.Sprintf(`{"photo":"%x"}`, WideValue()), causal.Context{})
	check := func(tags ...kv.Tag) func() error {
		confirm, err := d.KV().CheckPreconditions(d.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, If: &kv.Precondition{Exists: true, Tags: tags}}}})
		Must(t, err)
		return confirm
	}
	tag, _ := d.MustGet(WorldDocument).Tag()
	exists, matches := check(), check(tag)
	for from, at := 0, d.Moment(); d.UnchangedSince(WorldDocument, at); from += 1000 {
		d.PutRange(from, from+1000)
	}
	WantError(t, "its tag, after an edit of another key", matches(), nil)
	d.Patch(`{"n":{"$inc":1}}`, causal.Context{})
	WantError(t, "its tag, after an increment", matches(), kv.ErrRecordChanged)
	WantError(t, "that it exists, after an increment", exists(), nil)
	d.Delete(WorldDocument)
	WantError(t, "that it exists, after a delete", exists(), kv.ErrRecordChanged)
}
