package repair_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
)

var rottingKeys = []string{"wagon/1", "wagon/2", "wagon/3", document.Prefix + "wagon/1", document.Prefix + "wagon/2"}

// A rottingWorld has depots whose tables are spoilt, but for the first's. Each has a
// twin that takes the same edits, one at a time, and is never damaged, trimmed or repaired.
type rottingWorld struct {
	*rand.Rand
	t             *testing.T
	depots, twins []*Depot
	batches       []causal.Batch // all that have been made, in that order
	holesSpread   bool
	reached       map[string]int
}

func (w *rottingWorld) any() *Depot { return w.depots[w.IntN(len(w.depots))] }

// write may carry its context from another depot.
func (w *rottingWorld) write() {
	d, reader, key := w.any(), w.any(), rottingKeys[w.IntN(len(rottingKeys))]
	item, _, err := reader.Get(d.Context(), key)
	op := kv.Op{Key: key, Value: fmt.Appendf(nil, `{"f%d":%d}`, w.IntN(3), w.IntN(100)), Context: item.Context}
	switch n := w.IntN(6); {
	case n == 0:
		op.Value, op.Delete = nil, true
	case n < 3 && document.IsKey(key):
		op.Value = fmt.Appendf(nil, `{"f0":{"$inc":%d}}`, 1+w.IntN(9))
	}
	next := d.Log().Head() + 1
	if err == nil {
		_, _, err = d.Write(d.Context(), kv.Request{Ops: []kv.Op{op}})
	}
	if err != nil { // it is damaged, or the write makes no sense there
		return
	}
	w.reached["writes"]++
	for _, encoded := range d.Batches(next) {
		b, err := causal.ParseBatch(encoded)
		Must(w.t, err)
		w.batches = append(w.batches, b)
	}
}

// deliver gives a depot the edits that a clock covers.
func (w *rottingWorld) deliver(d *Depot, clock causal.Clock) {
	for _, b := range w.batches {
		if clock.Covers(b.Last()) && !d.Clock().Covers(b.Last()) {
			d.MustDeliver(b.Append(nil))
		}
	}
}

// transfer passes on the sender's holes if they spread, but never to the first depot.
func (w *rottingWorld) transfer(d, sender *Depot) {
	scrub(sender)
	synctest.Wait() // no snapshot can be taken until a table whose summary is damaged has been rewritten
	switch {
	case d.Clock().CoversAll(sender.Clock()):
	case !sender.Damage().Any():
		d.Transfer(sender)
	case w.holesSpread && d != w.depots[0]:
		d.Transfer(sender)
		w.reached["state deltas with holes"]++
	}
}

// stabilise raises a watermark as far as every depot has come, and trims the log.
func (w *rottingWorld) stabilise(d *Depot) {
	stable := d.Clock()
	for _, other := range w.depots {
		stable.Meet(other.Clock())
	}
	if Must(w.t, d.RaiseWatermark(d.Context(), stable)); !d.Damage().Any() {
		d.Log().Trim(d.Watermark(), true)
	}
}

// spoil spoils one table of records, for good or until the disk next recovers.
func (w *rottingWorld) spoil(d *Depot) {
	tables := tablesWith(d, "wagon/")
	if len(tables) == 0 {
		return
	}
	table := tables[w.IntN(len(tables))]
	data, _ := disk.ReadFile(d.Files, table)
	if at := strings.Index(string(data), "wagon/"); w.IntN(2) == 0 {
		failSectorUnseen(d, table)
	} else if f, err := d.Files.OpenReadWrite(table); err == nil && at >= 0 { // or a compaction has just taken it
		_, err = f.WriteAt([]byte{'?'}, int64(at))
		Must(w.t, errors.Join(err, f.Close()))
	}
	if w.IntN(3) > 0 {
		scrub(d)
	}
}

func (w *rottingWorld) repair(d *Depot) {
	if !d.Damage().Any() {
		return
	}
	n := &Neighbourhood{Peers: slices.DeleteFunc(slices.Clone(w.depots), func(p *Depot) bool { return p == d || w.IntN(3) == 0 })}
	if from := w.any(); w.IntN(2) == 0 {
		n.Meanwhile = func() { w.write(); w.deliver(d, from.Clock()) }
	}
	if d.RepairAmong(n) {
		w.reached[fmt.Sprint("repairs with ", min(len(n.Peers), 2), " peers")]++
	} else {
		w.reached["repairs that were stuck"]++
	}
}

func (w *rottingWorld) step() {
	i := w.IntN(len(w.depots))
	switch d, n := w.depots[i], w.IntN(24); {
	case n < 8:
		w.write()
	case n < 10:
		w.deliver(d, w.any().Clock())
	case n < 13:
		w.transfer(d, w.any())
	case n < 14:
		Must(w.t, d.Store().Flush(d.Context()))
	case n < 15:
		d.Compact()
	case n < 16:
		w.stabilise(d)
	case n < 17:
		Must(w.t, d.Log().Sync(d.Context(), d.Log().Head()))
		w.depots[i] = d.Crash()
	case n < 18:
		d.Files.Before(nil)
	case n < 20 && i > 0:
		w.spoil(d)
	default:
		w.repair(d)
	}
}

func (w *rottingWorld) check() {
	for i, d := range w.depots {
		w.deliver(w.twins[i], d.Clock())
		for _, key := range rottingKeys {
			if _, _, err := d.Get(d.Context(), key); errors.Is(err, engine.ErrDamaged) {
				continue
			} else if got, want := shown(d, key), shown(w.twins[i], key); got != want {
				w.t.Fatalf("member %d shows %s as %s, and should show %s", d.Opts.Member, key, got, want)
			}
		}
	}
}

// end demands that every hole ends, once the sound depot has every edit.
func (w *rottingWorld) end() {
	for _, b := range w.batches {
		for _, d := range w.depots {
			d.MustDeliver(b.Append(nil))
		}
	}
	for _, d := range w.depots[1:] {
		d.Files.Before(nil)
		scrub(d)
		d.Repair(w.depots[0])
	}
	w.check()
}

func TestARepairedDepotShowsWhatItWouldHaveWithoutTheDamage(t *testing.T) {
	t.Parallel()
	reached := map[string]int{}
	for seed := range uint64(2 * historiesOfRot) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &rottingWorld{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, holesSpread: seed >= historiesOfRot, reached: reached}
				for member := range causal.MemberID(4) {
					w.depots = append(w.depots, NewDepot(t, 1+member, Restful))
					w.twins = append(w.twins, NewDepot(t, 11+member, Restful))
				}
				for range 150 {
					if w.step(); w.IntN(4) == 0 { // a read would find any damage
						w.check()
					}
				}
				w.end()
			})
		})
	}
	if t.Log(reached); len(reached) < 6 {
		t.Errorf("the histories reached only %v", reached)
	}
}

const historiesOfRot = 40
