package remaking_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

var label = causal.Dot{Origin: 1<<63 | 7, Counter: 1}

func write(d *Depot, b causal.Batch) {
	Must(d.T, d.KV().WriteBatch(d.Context(), d.Gaps(), &b, func() error { return nil }))
	_, err := d.DurableClock(d.Context())
	Must(d.T, err)
}

func receipt(remade bool) causal.Edit {
	return causal.Edit{Key: remaking.ReceiptKey(label.Origin), Value: fmt.Appendf(nil, `{"made":1,"remade":%t}`, remade)}
}

// diskThatMade makes an edge's write as its home would. No member here acts for that home, so none drops a remaking with an edit.
func diskThatMade(t *testing.T, member causal.MemberID, making causal.Making) *Depot {
	d, remade := NewDepot(t, member), making == causal.Remaking
	edits := []causal.Edit{{Key: Wagon, Value: d.Dictionaries().Values().Encoder().Append(nil, []byte("stopped")), Making: making}}
	if remade {
		edits = append(edits, causal.Edit{Key: remaking.NoteKey(label), Value: fmt.Appendf(nil, "[%q]", Wagon)})
	}
	write(d, causal.Batch{Author: causal.Byline{Edge: "quarry", Label: label, Remade: remade}.Encode(), Edits: append(edits, receipt(remade))})
	d.Want(Wagon, "stopped")
	return d
}

func TestARemakingNeverShowsWhereItsFirstMakingWasDeletedAndTrimmed(t *testing.T) {
	for name, meet := range map[string]func(trimmed, restored *Depot) *Depot{
		"the remaking is delivered":     func(trimmed, restored *Depot) *Depot { trimmed.Replay(restored); return trimmed },
		"the remaking comes in a delta": func(trimmed, restored *Depot) *Depot { trimmed.Transfer(restored); return trimmed },
		"the receipt comes in a delta":  func(trimmed, restored *Depot) *Depot { restored.Transfer(trimmed); return restored },
	} {
		t.Run(name, func(t *testing.T) {
			first := diskThatMade(t, 1, causal.FirstMaking)
			first.Delete(Wagon)
			first.Stabilise()
			first.Compact()
			if record, err := first.Store().Get(Wagon); err != nil || !record.Empty() {
				t.Fatalf("the record is left as %+v: %v", record, err)
			}
			met := meet(first, diskThatMade(t, 2, causal.Remaking))
			met.Want(Wagon)
			met.Crash().Want(Wagon)
		})
	}
}

func TestEveryReplicaKeepsTheSameOneOfTwoRemakings(t *testing.T) {
	low, high := diskThatMade(t, 1, causal.Remaking), diskThatMade(t, 2, causal.Remaking)
	kept := low.MustGet(Wagon).Siblings[0].Dot
	for name, meet := range map[string]func(*Depot){
		"in order":   func(d *Depot) { d.Replay(low); d.Replay(high) },
		"in reverse": func(d *Depot) { d.Replay(high); d.Replay(low) },
		"at once":    func(d *Depot) { d.MustDeliver(high.LastBatch(), low.LastBatch()) },
		"in deltas":  func(d *Depot) { d.Transfer(high); d.Transfer(low) },
	} {
		d := NewDepot(t, 3)
		meet(d)
		if got := d.MustGet(Wagon).Siblings; len(got) != 1 || got[0].Dot != kept {
			t.Errorf("%s they leave %v, want only %s", name, got, kept)
		}
	}
}

// The restored disk's copy has the remaking whole, and so would the log.
func TestARepairBringsNoNeedlessRemakingBack(t *testing.T) {
	d, restored := diskThatMade(t, 1, causal.FirstMaking), diskThatMade(t, 2, causal.Remaking)
	d.Replay(restored)
	copied, err := restored.Store().Get(Wagon)
	Must(t, err)
	Must(t, disk.MakeDir(d.Volume(), d.Path("draft")))
	hole := []store.Range{{From: Wagon, To: Wagon + "\x00"}}
	Must(t, d.Store().Flush(d.Context()))
	d.Store().Outdate(hole)
	draft := d.Damage().NewDraft(d.Path("draft"), hole)
	defer draft.Close()
	Must(t, draft.Change(Wagon, copied.Change()))
	Must(t, d.Damage().Install(d.Context(), draft, causal.Clock{}, func(causal.Clock) ([]causal.Head, error) { return nil, nil }))
	d.Want(Wagon)
}
