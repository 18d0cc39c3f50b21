package replica

import (
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

func TestKeysThatAreReadFromAPinnedMomentAreAsSingleReadsGiveThem(t *testing.T) {
	d := newDepot(t, 1)
	d.put("a", "flushed", causal.Context{})
	d.put("damaged", "v", causal.Context{})
	must(t, d.store.Flush(d.ctx))
	d.put("a", "unflushed", causal.Context{})
	for range 3 {
		d.put("wide", strings.Repeat("w", itemBytesMax), causal.Context{})
	}
	d.store.Outdate([]store.Range{{From: "d", To: "e"}})
	reread := func(keys ...string) (Page, error) {
		m := manyReader{rd: &d.reader, keys: keys, page: Page{Items: make([]Item, len(keys))}}
		err := m.rereadTouched(d.ctx, moment{installs: 1}) // since which any key may have changed
		return m.page, err
	}

	keys := []string{"wide", "missing", "a", "before the damage", "wide", "missing", "a"}
	page, err := reread(keys...)
	must(t, err)
	for i, item := range page.Items {
		got, err := item.Whole()
		must(t, err)
		if want := d.get(keys[i]); got.Key != keys[i] || !reflect.DeepEqual(got.Siblings, want.Siblings) {
			t.Errorf("item %d is %s with %d siblings, want %s with %d", i, got.Key, len(got.Siblings), keys[i], len(want.Siblings))
		}
	}
	for _, key := range []string{"damaged", "damaged and missing"} {
		if _, err := reread("a", key); !store.IsHole(err) {
			t.Errorf("a read of %q gives %v", key, err)
		}
	}
}
