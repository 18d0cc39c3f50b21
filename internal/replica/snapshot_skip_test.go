package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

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
