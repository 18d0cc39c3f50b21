package conflicts_test

import (
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/system/declared"
)

func TestTheIndexFollowsWhatSchemasRequire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, Roomy)
		patch := func(key, patch string, seen causal.Context) {
			d.MustWrite(kv.Op{Key: document.Prefix + key, Value: []byte(patch), Context: seen})
		}
		declare := func(value []byte) {
			_, err := d.Declarations().Change(d.Context(), declared.Change{Kind: declared.Schemas, Name: "orders", Value: value})
			Must(t, err)
		}
		wantCount := func(count int64) {
			t.Helper()
			rounds(d, 3, 0)
			if wantExact(d, true); d.Conflicts().Count() != count {
				t.Fatalf("it counts %d; want %d", d.Conflicts().Count(), count)
			}
		}
		patch("order/whole", `{"wagon":"9","hours":2}`, causal.Context{})
		patch("order/stump", `{"hours":2}`, causal.Context{})
		patch("order/counted", `{"visits":{"$inc":1}}`, causal.Context{})
		patch("other", `{"hours":2}`, causal.Context{})
		wantCount(0)
		declare([]byte(`{"prefix":"order/","schema":{"$ref":"#/$defs/o","$defs":{"o":{"allOf":[{"required":["wagon"]}]}}}}`))
		wantCount(2)
		d = d.Crash()
		wantCount(2)
		patch("order/stump", `{"wagon":"7"}`, causal.Context{})
		wantCount(1)
		patch("order/whole", `{"wagon":null}`, d.MustGet(document.Prefix+"order/whole").Context)
		wantCount(2)
		declare(nil)
		wantCount(0)
	})
}
