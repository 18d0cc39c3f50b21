package kv_test

import (
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/store"
)

func TestKeysThatAreReadFromAPinnedMomentAreAsSingleReadsGiveThem(t *testing.T) {
	d := NewDepot(t, 1)
	d.Put("a", "flushed", causal.Context{})
	d.Put("damaged", "v", causal.Context{})
	Must(t, d.Store().Flush(d.Context()))
	d.Put("a", "unflushed", causal.Context{})
	for range 3 {
		d.Put("wide", strings.Repeat("w", kv.ItemBytesMax), causal.Context{})
	}
	d.Store().Outdate([]store.Range{{From: "d", To: "e"}})
	reread := func(keys ...string) (kv.Page, error) {
		return d.KV().Reread(d.Context(), keys)
	}

	keys := []string{"wide", "missing", "a", "before the damage", "wide", "missing", "a"}
	page, err := reread(keys...)
	Must(t, err)
	for i, item := range page.Items {
		got, err := item.Whole()
		Must(t, err)
		if want := d.MustGet(keys[i]); got.Key != keys[i] || !reflect.DeepEqual(got.Siblings, want.Siblings) {
			t.Errorf("item %d is %s with %d siblings, want %s with %d", i, got.Key, len(got.Siblings), keys[i], len(want.Siblings))
		}
	}
	for _, key := range []string{"damaged", "damaged and missing"} {
		if _, err := reread("a", key); !store.IsHole(err) {
			t.Errorf("a read of %q gives %v", key, err)
		}
	}
}
