package transfer_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/transfer"
)

const shelfRecords = 3000

func shelfKey(n int) string { return fmt.Sprintf("shelf/%05d", n) }

// stockedDepot returns one whose records are all in its tables. Every other key is free.
func stockedDepot(t TestingT) *Depot {
	d := NewDepot(t, 1)
	var ops []kv.Op
	for n := range shelfRecords {
		ops = append(ops, kv.Op{Key: shelfKey(2 * n), Value: fmt.Appendf(nil, "%x%x", rand.Uint64(), rand.Uint64())})
	}
	for batch := range slices.Chunk(ops, 500) {
		d.MustWrite(batch...)
	}
	Must(t, d.Store().Compact(d.Context()))
	return d
}

func collect(sent *causal.Columns, read *int) func(transfer.Part) error {
	return func(p transfer.Part) error {
		sent.Shapes, sent.Numbers = append(sent.Shapes, p.Deltas.Shapes...), append(sent.Numbers, p.Deltas.Numbers...)
		sent.Values, *read = append(sent.Values, p.Deltas.Values...), *read+p.Read
		return nil
	}
}

// sendSnapshot returns what a state delta sends, and how many records it reads. A whole pass skips none.
func sendSnapshot(d *Depot, ask transfer.Ask, after string, whole bool) (sent causal.Columns, read int) {
	err := d.Transfers().TakeSnapshot(d.Context(), "lent")
	Must(d.T, err)
	snapshot, err := d.Transfers().OpenSnapshot("lent")
	Must(d.T, err)
	send := collect(&sent, &read)
	if whole {
		err = snapshot.SendWithoutSkipping(ask, after, send)
	} else {
		err = snapshot.Send(ask, false, after, send)
	}
	Must(d.T, errors.Join(err, snapshot.Close(), d.Transfers().DropSnapshot("lent")))
	return sent, read
}

func TestASmallGapIsFoundWithoutAPassAfterCrashesAndCompactions(t *testing.T) {
	const edits, blockRecords = 6, 100 // at most, in a small store's block
	d := stockedDepot(t)
	ask := transfer.Ask{Clock: d.Clock()}
	for n := range edits {
		d.Put(shelfKey(1000*n), "changed", d.MustGet(shelfKey(1000*n)).Context)
		d = d.Crash()
	}
	want, all := sendSnapshot(d, ask, "", true)
	if got, read := sendSnapshot(d, ask, "", false); read != edits || !reflect.DeepEqual(got, want) {
		t.Errorf("after crashes it read %d records of %d for %d edits, and sent %v", read, all, edits, got)
	}
	Must(t, d.Store().Compact(d.Context()))
	d = d.Crash()
	want, _ = sendSnapshot(d, ask, "", true)
	if got, read := sendSnapshot(d, ask, "", false); read > edits*blockRecords || !reflect.DeepEqual(got, want) {
		t.Errorf("after a compaction it read %d records of %d for %d edits, and sent %v", read, all, edits, got)
	}
}

// Parts pace the sender, and tell the asker that it is alive.
func TestRecordsThatAreReadAndSkippedStillEndParts(t *testing.T) {
	const records = 3 * transfer.PartRecordsMax
	d := NewDepot(t, 1, func(o *replica.Options) { o.Memory = 64 << 20 })
	for from := 0; from < records; from += 512 {
		var ops []kv.Op
		for n := range 512 {
			ops = append(ops, kv.Op{Key: shelfKey(from + n), Value: []byte("old")})
		}
		d.MustWrite(ops...)
	}
	ask := transfer.Ask{Clock: d.Clock()}
	d.Put(shelfKey(records), "new, in the same flush", causal.Context{})
	err := d.Transfers().TakeSnapshot(d.Context(), "lent")
	Must(t, err)
	snapshot, err := d.Transfers().OpenSnapshot("lent")
	Must(t, err)
	defer snapshot.Close()
	var reads []int
	sent := 0
	Must(t, snapshot.Send(ask, false, "", func(p transfer.Part) error {
		reads, sent = append(reads, p.Read), sent+p.Sent
		return nil
	}))
	if !slices.Equal(reads, []int{transfer.PartRecordsMax, transfer.PartRecordsMax, transfer.PartRecordsMax, 1}) || sent != 1 {
		t.Errorf("its parts read %v records, and sent %d", reads, sent)
	}
}

func TestAStateDeltaReadsOnlyTheRecordsInTablesNewerThanTheGap(t *testing.T) {
	d := stockedDepot(t)
	ask := transfer.Ask{Clock: d.Clock()}
	for n := range 10 {
		d.Put(shelfKey(400*n), "changed", d.MustGet(shelfKey(400*n)).Context)
	}
	if _, read := sendSnapshot(d, ask, "", false); read != 10 {
		t.Errorf("it read %d records for ten edits", read)
	}
}

func TestSkippingOldTablesChangesNothingThatIsSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := stockedDepot(t)
		defer func() { d.Stop() }()
		key := rapid.Map(rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(0, 2*shelfRecords+2)), shelfKey)
		clocks := []causal.Clock{d.Clock()}
		for range rapid.IntRange(0, 30).Draw(t, "steps") {
			switch k := key.Draw(t, "key"); rapid.IntRange(0, 22).Draw(t, "step") {
			case 0, 1, 2, 3, 4, 5:
				Must(t, d.Store().Flush(d.Context()))
			case 6, 7, 8:
				d.Put(k, "beside", causal.Context{})
			case 9, 10, 11:
				if len(d.MustGet(k).Siblings) > 0 {
					d.Delete(k)
				}
			case 12:
				Must(t, d.Store().Compact(d.Context()))
			case 21, 22:
				d = d.Crash()
			default:
				d.Put(k, "over", d.MustGet(k).Context)
			}
			clocks = append(clocks, d.Clock())
		}
		ask := transfer.Ask{Clock: rapid.SampledFrom(clocks).Draw(t, "clock")}
		after := rapid.OneOf(rapid.Just(""), key).Draw(t, "after")
		got, _ := sendSnapshot(d, ask, after, false)
		if want, _ := sendSnapshot(d, ask, after, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("it sent %v, and a whole pass %v", got, want)
		}
	})
}

// A stockedWorld is a world whose edits are lost among old records, so that senders skip blocks.
type stockedWorld struct {
	*World
	asks []transfer.Ask
}

func (w *stockedWorld) Flush(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	Must(t, d.Store().Flush(d.Context()))
}

func (w *stockedWorld) Compact(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	Must(t, d.Store().Compact(d.Context()))
}

func (w *stockedWorld) Collapse(t *rapid.T) {
	Must(t, w.Depots[w.Draw(t)].Collapse(rapid.SampledFrom(WorldKeys).Draw(t, "key")))
}

func (w *stockedWorld) SendSnapshot(t *rapid.T) {
	d := w.Depots[w.Draw(t)]
	for _, ask := range rapid.SliceOfN(rapid.SampledFrom(w.asks), 3, 3).Draw(t, "asks") {
		err := d.Transfers().TakeSnapshot(d.Context(), "compared") // both passes read one, since trimming goes on meanwhile
		Must(t, err)
		s, err := d.Transfers().OpenSnapshot("compared")
		Must(t, err)
		var got, want causal.Columns
		Must(t, s.Send(ask, false, "", collect(&got, new(int))))
		Must(t, s.SendWithoutSkipping(ask, "", collect(&want, new(int))))
		if Must(t, errors.Join(s.Close(), d.Transfers().DropSnapshot("compared"))); !reflect.DeepEqual(got, want) {
			t.Fatalf("to %v it sent %v, and a whole pass %v", ask.Clock, got, want)
		}
	}
}

func (w *stockedWorld) Check(t *rapid.T) {
	for _, d := range w.Depots {
		w.asks = append(w.asks, transfer.Ask{Clock: d.Clock()})
	}
	w.World.Check(t)
}

func TestSkippingOldBlocksHidesNoEditThatWasDeliveredOrInstalled(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &stockedWorld{World: NewWorld(stockedDepot(t), NewDepot(t, 2))}
		w.Depots[1].Transfer(w.Depots[0])
		t.Repeat(rapid.StateMachineActions(w))
	})
}
