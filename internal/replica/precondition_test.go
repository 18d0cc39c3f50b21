package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestAMetConditionOutlivesAnEditOfAnotherKeyInItsSlotAndNoneOfItsOwn(t *testing.T) {
	d := newDepot(t, 1)
	d.put(wagon, "booked", causal.Context{})
	_, met, err := d.writer.checkPreconditions(d.ctx, Request{Ops: []Op{{Key: wagon, If: &Precondition{Exists: true}}}})
	if err != nil {
		t.Fatal(err)
	}
	d.put("other", "v", causal.Context{})
	d.touched.slot(wagon).Store(d.applied.Load()) // as if the two keys hashed alike
	if err := met.confirm(d.Replica); err != nil {
		t.Errorf("after an edit of another key: %v", err)
	}
	d.put(wagon, "booked again", causal.Context{})
	wantError(t, "after an edit of the key", met.confirm(d.Replica), errRecordChanged)
}
