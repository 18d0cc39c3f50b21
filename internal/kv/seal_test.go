package kv_test

import (
	"errors"
	"testing"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/seal"
)

// An increment leaves no version, so no other edit waits for it.
func TestASealDoesNotOvertakeAnIncrementThatWasSigned(t *testing.T) {
	york, leeds, derby := NewDepot(t, 1, Roomy), NewDepot(t, 2, Roomy), NewDepot(t, 3, Roomy)
	const key = document.Prefix + "order/2"
	leeds.MustWrite(kv.Op{Key: key, Value: []byte(`{"hours":{"$inc":2}}`), Blind: true})
	york.Replay(leeds)
	tag, _ := york.MustGet(key).Tag()
	york.MustWrite(kv.SealOps(kv.Op{Key: key, Value: []byte("{}"), If: &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}}, kv.Sealing{})...)
	if derby.MustDeliver(york.LastBatch()); derby.MustGet(key).Exists() {
		t.Fatalf("before the increment, the document is %s", derby.MustGet(key).Document.JSON)
	}
	derby.Replay(leeds)
	if v := derby.MustGet(key).Document; v.Marks == nil || seal.Amended(v) {
		t.Errorf("the document is %s", v.JSON)
	}
}

func TestAKeyThatIsFullOfSealsSaysSo(t *testing.T) {
	york := NewDepot(t, 1, Roomy, func(o *replica.Options) { o.MaxSiblings = 3 })
	const key = document.Prefix + "order/2"
	york.MustWrite(kv.Op{Key: key, Value: []byte(`{"tread":31}`)})
	for made := range 4 {
		tag, _ := york.MustGet(key).Tag()
		patch := kv.Op{Key: key, Value: []byte("{}"), If: &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}}
		_, _, err := york.KV().Write(t.Context(), kv.Request{Ops: kv.SealOps(patch, kv.Sealing{})})
		if full := made == 3; errors.Is(err, document.ErrTooLarge) != full || !full && err != nil {
			t.Errorf("after %d seals, the next gave %v", made, err)
		}
	}
}
