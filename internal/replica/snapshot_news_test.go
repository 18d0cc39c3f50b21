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
	"depotledger.example/depot/internal/store"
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

// lend returns what a state delta sends, and how many records it reads. It asks source which tables are old.
func (d *depot) lend(ask Ask, after string, source *store.Store) (sent causal.Columns, read int) {
	_, err := d.TakeSnapshot(d.ctx, "lent")
	must(d.t, err)
	snapshot, err := d.OpenSnapshot("lent")
	must(d.t, err)
	snapshot.source = source
	err = snapshot.Send(ask, false, after, func(p Part) error {
		sent.Shapes, sent.Numbers = append(sent.Shapes, p.Deltas.Shapes...), append(sent.Numbers, p.Deltas.Numbers...)
		sent.Values, read = append(sent.Values, p.Deltas.Values...), read+p.Read
		return nil
	})
	must(d.t, errors.Join(err, snapshot.Close(), d.DropSnapshot("lent")))
	return sent, read
}

func TestAStateDeltaReadsOnlyTheRecordsInTablesNewerThanTheGap(t *testing.T) {
	d := stockedDepot(t)
	ask := Ask{Clock: d.Clock(), Listed: []string{shelfKey(1000)}}
	for n := range 10 {
		d.put(shelfKey(400*n), "changed", d.get(shelfKey(400*n)).Context)
	}
	if _, read := d.lend(ask, "", d.store); read != 11 {
		t.Errorf("it read %d records for ten edits and a listed key", read)
	}
}

func TestSkippingOldTablesChangesNothingThatIsSent(t *testing.T) {
	stranger := newDepot(t, 2) // to which no table is old
	rapid.Check(t, func(t *rapid.T) {
		d := stockedDepot(t)
		defer d.stop()
		key := rapid.Map(rapid.OneOf(rapid.IntRange(0, 8), rapid.IntRange(0, 2*shelfRecords+2)), shelfKey)
		clocks := []causal.Clock{d.Clock()}
		for range rapid.IntRange(0, 30).Draw(t, "steps") {
			switch k := key.Draw(t, "key"); rapid.IntRange(0, 20).Draw(t, "step") {
			case 0, 1, 2, 3, 4, 5:
				must(t, d.store.Flush(d.ctx))
			case 6, 7, 8:
				d.put(k, "beside", nil)
			case 9, 10, 11:
				if len(d.get(k).Siblings) > 0 {
					d.delete(k)
				}
			case 12:
				must(t, d.store.Compact(d.ctx))
			default:
				d.put(k, "over", d.get(k).Context)
			}
			clocks = append(clocks, d.Clock())
		}
		ask := Ask{Clock: rapid.SampledFrom(clocks).Draw(t, "clock"), Listed: rapid.SliceOfN(key, 0, 4).Draw(t, "listed")}
		after := rapid.OneOf(rapid.Just(""), key).Draw(t, "after")
		got, _ := d.lend(ask, after, d.store)
		if want, _ := d.lend(ask, after, stranger.store); !reflect.DeepEqual(got, want) {
			t.Fatalf("it sent %v, and a whole pass %v", got, want)
		}
	})
}
