package kv_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/schema"
)

func tryPatch(d *Depot, patch string, op kv.Op) error {
	ctx, cancel := context.WithTimeout(d.Context(), time.Minute)
	defer cancel()
	op.Key, op.Value = WorldDocument, []byte(patch)
	_, _, err := d.Write(ctx, kv.Request{Ops: []kv.Op{op}})
	return err
}

func TestAWriterWhoMayNotDeleteCannotEmptyADocumentThatHasYetToArrive(t *testing.T) {
	for _, doc := range []string{`{"a":1}`, `{"a":{"$inc":1}}`, `{"a":{"$max":1}}`, `{"a":{"b":1}}`} {
		d, other := NewDepot(t, 1), NewDepot(t, 2)
		other.Patch(doc, causal.Context{})
		op := kv.Op{Context: other.MustGet(WorldDocument).Context, EditOnly: true}
		WantError(t, "emptying "+doc, tryPatch(d, `{"a":null}`, op), document.ErrEmptied)
		Must(t, tryPatch(d, `{"a":null,"b":2}`, op))
	}
}

func TestAWriterWhoMayNotReadCannotSetACountPastItsBound(t *testing.T) {
	for _, c := range []struct {
		rule, unseen string
		want         error
	}{
		{`{"minimum":0}`, `{"n":{"$inc":-5}}`, schema.ErrInvalid},
		{`{"minimum":0}`, `{"n":{"$inc":5}}`, schema.ErrInvalid}, // or the answer would give the amount away
		{`{"maximum":6}`, `{"n":{"$inc":5}}`, schema.ErrInvalid},
		{`{"minimum":0}`, `{"other":{"$inc":-5}}`, nil},
		{`{"type":"integer"}`, `{"n":{"$inc":-5}}`, nil},
	} {
		d, rules := NewDepot(t, 1), &schema.Rules{}
		rules.Add("stock", "", []byte(`{"properties":{"n":`+c.rule+`}}`), rules)
		seen := d.Patch(`{"n":5}`, causal.Context{})
		d.Patch(c.unseen, causal.Context{})
		WantError(t, c.rule+c.unseen, tryPatch(d, `{"n":2}`, kv.Op{Context: seen, WriteOnly: true, Schemas: rules.NewRequest().For("k", true)}), c.want)
	}
}

func TestAWriteThatPanicsLeavesNoLockHeld(t *testing.T) {
	for _, numbers := range []int{1, 1000, 40_000} {
		synctest.Test(t, func(t *testing.T) {
			d := NewDepot(t, 1, Roomy)
			d.Patch(fmt.Sprintf(`{"drawing":"%d"}`, rand.Perm(numbers)), causal.Context{})
			func() {
				defer func() { _ = recover() }()
				t.Errorf("a check with no request did not panic: %v", tryPatch(d, `{"n":1}`, kv.Op{Schemas: &schema.Check{}}))
			}()
			Must(t, tryPatch(d, `{"n":1}`, kv.Op{}))
		})
	}
}
