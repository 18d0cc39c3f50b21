package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

const shelfRecords = 3000

func shelfKey(n int) string { return fmt.Sprintf("shelf/%05d", n) }

// stockedDepot returns one whose records are all in its tables. Every other key is free.
func stockedDepot(t testingT) *depot {
	d := newDepot(t, 1)
	var ops []Op
	for n := range shelfRecords {
		ops = append(ops, Op{Key: shelfKey(2 * n), Value: fmt.Appendf(nil, "%x%x", rand.Uint64(), rand.Uint64())})
	}
	for batch := range slices.Chunk(ops, 500) {
		d.write(batch...)
	}
	must(t, d.store.Compact(d.ctx))
	return d
}

func collect(sent *causal.Columns, read *int) func(Part) error {
	return func(p Part) error {
		sent.Shapes, sent.Numbers = append(sent.Shapes, p.Deltas.Shapes...), append(sent.Numbers, p.Deltas.Numbers...)
		sent.Values, *read = append(sent.Values, p.Deltas.Values...), *read+p.Read
		return nil
	}
}

// sendSnapshot returns what a state delta sends, and how many records it reads. A whole pass skips none.
func (d *depot) sendSnapshot(ask Ask, after string, whole bool) (sent causal.Columns, read int) {
	err := d.Transfers().TakeSnapshot(d.ctx, "lent")
	must(d.t, err)
	snapshot, err := d.Transfers().OpenSnapshot("lent")
	must(d.t, err)
	send := collect(&sent, &read)
	if whole {
		err = snapshot.pass(snapshot.store.Records(keyAfter(after)), ask, false, after, send)
	} else {
		err = snapshot.Send(ask, false, after, send)
	}
	must(d.t, errors.Join(err, snapshot.Close(), d.Transfers().DropSnapshot("lent")))
	return sent, read
}

func TestASmallGapIsFoundWithoutAPassAfterCrashesAndCompactions(t *testing.T) {
	const edits, blockRecords = 6, 100 // at most, in a small store's block
	d := stockedDepot(t)
	ask := Ask{Clock: d.Clock()}
	for n := range edits {
		d.put(shelfKey(1000*n), "changed", d.get(shelfKey(1000*n)).Context)
		d = d.crash()
	}
	want, all := d.sendSnapshot(ask, "", true)
	if got, read := d.sendSnapshot(ask, "", false); read != edits || !reflect.DeepEqual(got, want) {
		t.Errorf("after crashes it read %d records of %d for %d edits, and sent %v", read, all, edits, got)
	}
	must(t, d.store.Compact(d.ctx))
	d = d.crash()
	want, _ = d.sendSnapshot(ask, "", true)
	if got, read := d.sendSnapshot(ask, "", false); read > edits*blockRecords || !reflect.DeepEqual(got, want) {
		t.Errorf("after a compaction it read %d records of %d for %d edits, and sent %v", read, all, edits, got)
	}
}

// Parts pace the sender, and tell the asker that it is alive.
func TestRecordsThatAreReadAndSkippedStillEndParts(t *testing.T) {
	const records = 3 * partRecordsMax
	d := newDepot(t, 1, func(o *Options) { o.Memory = 64 << 20 })
	for from := 0; from < records; from += 512 {
		var ops []Op
		for n := range 512 {
			ops = append(ops, Op{Key: shelfKey(from + n), Value: []byte("old")})
		}
		d.write(ops...)
	}
	ask := Ask{Clock: d.Clock()}
	d.put(shelfKey(records), "new, in the same flush", causal.Context{})
	err := d.Transfers().TakeSnapshot(d.ctx, "lent")
	must(t, err)
	snapshot, err := d.Transfers().OpenSnapshot("lent")
	must(t, err)
	defer snapshot.Close()
	var reads []int
	sent := 0
	must(t, snapshot.Send(ask, false, "", func(p Part) error {
		reads, sent = append(reads, p.Read), sent+p.Sent
		return nil
	}))
	if !slices.Equal(reads, []int{partRecordsMax, partRecordsMax, partRecordsMax, 1}) || sent != 1 {
		t.Errorf("its parts read %v records, and sent %d", reads, sent)
	}
}

func TestAStateDeltaReadsOnlyTheRecordsInTablesNewerThanTheGap(t *testing.T) {
	d := stockedDepot(t)
	ask := Ask{Clock: d.Clock()}
	for n := range 10 {
		d.put(shelfKey(400*n), "changed", d.get(shelfKey(400*n)).Context)
	}
	if _, read := d.sendSnapshot(ask, "", false); read != 10 {
		t.Errorf("it read %d records for ten edits", read)
	}
}

func TestSkippingOldTablesChangesNothingThatIsSent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		d := stockedDepot(t)
		defer func() { d.stop() }()
		key := rapid.Map(rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(0, 2*shelfRecords+2)), shelfKey)
		clocks := []causal.Clock{d.Clock()}
		for range rapid.IntRange(0, 30).Draw(t, "steps") {
			switch k := key.Draw(t, "key"); rapid.IntRange(0, 22).Draw(t, "step") {
			case 0, 1, 2, 3, 4, 5:
				must(t, d.store.Flush(d.ctx))
			case 6, 7, 8:
				d.put(k, "beside", causal.Context{})
			case 9, 10, 11:
				if len(d.get(k).Siblings) > 0 {
					d.delete(k)
				}
			case 12:
				must(t, d.store.Compact(d.ctx))
			case 21, 22:
				d = d.crash()
			default:
				d.put(k, "over", d.get(k).Context)
			}
			clocks = append(clocks, d.Clock())
		}
		ask := Ask{Clock: rapid.SampledFrom(clocks).Draw(t, "clock")}
		after := rapid.OneOf(rapid.Just(""), key).Draw(t, "after")
		got, _ := d.sendSnapshot(ask, after, false)
		if want, _ := d.sendSnapshot(ask, after, true); !reflect.DeepEqual(got, want) {
			t.Fatalf("it sent %v, and a whole pass %v", got, want)
		}
	})
}

// A stockedWorld is a world whose edits are lost among old records, so that senders skip blocks.
type stockedWorld struct {
	*world
	asks []Ask
}

func (w *stockedWorld) Flush(t *rapid.T) {
	d := w.depots[w.draw(t)]
	must(t, d.store.Flush(d.ctx))
}

func (w *stockedWorld) Compact(t *rapid.T) {
	d := w.depots[w.draw(t)]
	must(t, d.store.Compact(d.ctx))
}

func (w *stockedWorld) Collapse(t *rapid.T) {
	must(t, w.depots[w.draw(t)].trimmer.collapse(rapid.SampledFrom(worldKeys).Draw(t, "key")))
}

func (w *stockedWorld) SendSnapshot(t *rapid.T) {
	d := w.depots[w.draw(t)]
	for _, ask := range rapid.SliceOfN(rapid.SampledFrom(w.asks), 3, 3).Draw(t, "asks") {
		err := d.Transfers().TakeSnapshot(d.ctx, "compared") // both passes read one, since trimming goes on meanwhile
		must(t, err)
		s, err := d.Transfers().OpenSnapshot("compared")
		must(t, err)
		var got, want causal.Columns
		must(t, s.Send(ask, false, "", collect(&got, new(int))))
		must(t, s.pass(s.store.Records(""), ask, false, "", collect(&want, new(int))))
		if must(t, errors.Join(s.Close(), d.Transfers().DropSnapshot("compared"))); !reflect.DeepEqual(got, want) {
			t.Fatalf("to %v it sent %v, and a whole pass %v", ask.Clock, got, want)
		}
	}
}

func (w *stockedWorld) Check(t *rapid.T) {
	for _, d := range w.depots {
		w.asks = append(w.asks, Ask{Clock: d.Clock()})
	}
	w.world.Check(t)
}

func TestSkippingOldBlocksHidesNoEditThatWasDeliveredOrInstalled(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := &stockedWorld{world: newWorld(stockedDepot(t), newDepot(t, 2))}
		w.depots[1].transfer(w.depots[0])
		t.Repeat(rapid.StateMachineActions(w))
	})
}
