package index_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/index/indextest"
)

// A termsHistory is four depots that mostly keep up with each other, so that many edits can use the rows that they carry,
// and many only just cannot. The last depot begins at level 3. The model is each index worked out afresh from the documents.
type termsHistory struct {
	history
	keys             int
	expired          int      // one if the others trim without waiting for the last depot
	made             [][]byte // every batch, in order. The logs drop some
	carried, lookups *atomic.Uint64
}

func TestCarriedRowsLeaveEveryIndexAsItsDocumentsAre(t *testing.T) {
	t.Parallel()
	seeds := *histories
	if testing.Short() {
		seeds = 6
	}
	var carried, lookups atomic.Uint64
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				h := termsHistory{keys: 6 << (seed % 3 * 2), expired: int(seed % 5 / 4), carried: &carried, lookups: &lookups}
				h.history = history{
					t: t, random: rand.New(rand.NewPCG(seed, 1)), contexts: map[string][]causal.Context{}, reached: map[string]int{},
				}
				h.run(8 << (seed / 3 % 4))
			})
		})
	}
	t.Cleanup(func() {
		if t.Logf("%d edits carried their rows, and %d needed a read", carried.Load(), lookups.Load()); carried.Load() < lookups.Load()/20 {
			t.Error("too few carried their rows to show anything")
		}
	})
}

// A depot that only listens is saved with a backlog again and again, and its power is cut. It is not hastened, so it rewinds.
func TestIndexesThatWereSavedBehindTheirRowsGoOnAfterAPowerCut(t *testing.T) {
	t.Parallel()
	var carried, lookups atomic.Uint64
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			h := termsHistory{keys: 6 << (seed % 2 * 2), carried: &carried, lookups: &lookups}
			h.history = history{t: t, random: rand.New(rand.NewPCG(seed, 2)), contexts: map[string][]causal.Context{}}
			h.depots = []*depot{newDepot(t, 1).hasten(1024), newDepot(t, 2).hasten(1024)}
			for _, declaration := range indextest.Declarations {
				h.do(h.depots[0], func(d *depot) { must(t, d.indexes.Declare(t.Context(), declaration)) })
			}
			listener := newDepot(t, 3)
			for range 12 {
				for range 3 {
					h.writeAndTell(listener, 5)
					time.Sleep(9 * time.Second)
				}
				listener.indexes.Paused(func() {
					h.writeAndTell(listener, 40)
					must(t, listener.indexes.SaveBehind(t.Context(), 1+h.random.Uint64N(30)))
				})
				listener = listener.crash()
				h.compare(listener)
				h.count(listener)
			}
		})
	}
	if t.Logf("%d edits carried their rows, and %d needed a read", carried.Load(), lookups.Load()); carried.Load() < lookups.Load()/20 {
		t.Error("too few carried their rows to show anything")
	}
}

// writeAndTell has the depots make some edits, of which a few are concurrent, and gives those to another.
func (h *termsHistory) writeAndTell(listener *depot, edits int) {
	for range edits {
		if h.do(h.any(), h.write); h.random.IntN(4) > 0 {
			h.exchange(h.depots)
		}
	}
	h.deliver(listener, h.depots[0], len(h.made))
}

func (h *termsHistory) run(window int) {
	for member := range causal.MemberID(4) {
		level := format.At([]int{format.Current, format.Previous}[member/3])
		h.depots = append(h.depots, newDepot(h.t, member+1, func(o *replica.Options) { o.Format = level }).hasten(window))
	}
	h.depots[1].indexes.ListAtMost(0)
	for _, declaration := range indextest.Declarations {
		h.do(h.depots[0], func(d *depot) { must(h.t, d.indexes.Declare(h.t.Context(), declaration)) })
	}
	for range 1200 {
		h.step()
	}
	for _, d := range h.depots {
		h.compare(d)
		h.count(d)
	}
}

func (h *termsHistory) step() {
	d, other := h.any(), h.any()
	switch roll := h.random.IntN(1000); {
	case roll < 340:
		h.do(d, h.write)
	case roll < 410:
		h.do(d, h.amend)
	case roll < 520:
		h.deliver(d, other, 1+h.random.IntN(30))
	case roll < 750:
		h.exchange(h.depots[:2+h.random.IntN(3)])
	case roll < 765:
		stable := h.depots[:len(h.depots)-h.expired]
		h.exchange(stable)
		stable[h.random.IntN(len(stable))].Stabilise()
	case roll < 768 && h.expired == 0 && !d.Clock().CoversAll(other.Clock()):
		d.Transfer(other.Depot)
	case roll < 774:
		h.count(d)
		h.depots[d.member-1] = d.crash()
	case roll < 790:
		d.flushIndexes()
	case roll < 794:
		_, err := d.indexes.Compact(h.t.Context())
		must(h.t, err)
	case roll < 796:
		d.Options().Format.Raise()
	case roll < 800:
		h.do(d, h.redeclare)
	case roll < 900:
		time.Sleep(time.Duration(h.random.IntN(300)+h.random.IntN(8)/7*5000) * time.Millisecond)
	case roll < 950:
		h.compare(d)
	default:
		h.query(d)
	}
}

// do runs a step that may write at a depot, and keeps the batches that it makes.
func (h *termsHistory) do(d *depot, step func(*depot)) {
	head := d.Log().Head()
	step(d)
	_, err := d.DurableClock(h.t.Context())
	must(h.t, err)
	h.made = append(h.made, d.Batches(head+1)...)
}

// deliver gives a depot up to so many of the batches that only another has.
func (h *termsHistory) deliver(to, from *depot, most int) {
	has, offered := to.Clock(), from.Clock()
	var lacked [][]byte
	for _, batch := range h.made {
		if first, _, _ := causal.BatchSpan(batch); offered.Covers(first) && !has.Covers(first) && len(lacked) < most {
			lacked = append(lacked, batch)
		}
	}
	to.MustDeliver(lacked...)
}

func (h *termsHistory) exchange(depots []*depot) {
	for _, from := range depots[1:] {
		h.deliver(depots[0], from, len(h.made))
	}
	for _, to := range depots[1:] {
		h.deliver(to, depots[0], len(h.made))
	}
}

func (h *termsHistory) key() string {
	n := h.random.IntN(h.keys)
	return fmt.Sprint([]string{"part/", "part/", "part/", "wagon/"}[n%4], n)
}

func (h *termsHistory) write(d *depot) {
	var ops []kv.Op
	for range 1 + h.random.IntN(2) {
		key := h.key()
		op := d.op(key, string(indextest.Patch(h.random)))
		if h.random.IntN(10) == 0 {
			op = d.op(key, "")
		}
		recent := append(h.contexts[key], op.Context)
		if h.contexts[key] = recent[max(len(recent)-3, 0):]; h.random.IntN(32) == 0 { // which may be stale, or ahead of this depot
			op.Context = h.contexts[key][0]
		}
		if len(ops) == 0 || ops[0].Key != op.Key {
			ops = append(ops, op)
		}
	}
	_, _, _ = d.Write(h.t.Context(), kv.Request{Ops: ops}) // some are refused, such as an increment of a string
	must(h.t, d.Failure())
}

// amend makes edits as a salvage or an edge's home does. They may be of one key, and one has the terms of some other edit.
func (h *termsHistory) amend(d *depot) {
	var edits []causal.Edit
	for range 1 + h.random.IntN(2) {
		key, patch := document.Prefix+h.key(), indextest.Patch(h.random)
		record, err := d.Store().Get(key)
		must(h.t, err)
		doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return d.KV().Decode(v.Value) })
		must(h.t, err)
		w := document.Write{Patch: patch, ValuesMax: 1024, Origin: d.Origin(), Frontier: d.Frontier()}
		if h.random.IntN(4) > 0 {
			w.Context = doc.Context(w.Frontier)
		}
		drafted, err := doc.Prepare(w)
		if e := drafted.Edit; err == nil && len(e.Sums) == 0 {
			e.Key, e.Value = key, patch
			edits = append(edits, e)
		}
	}
	last, err := causal.ParseBatch(h.made[len(h.made)-1])
	if must(h.t, err); len(edits) > 0 {
		edits[0].Terms = last.Edits[0].Terms
		must(h.t, d.KV().Amend(h.t.Context(), edits, func() error { return nil }))
	}
}

// redeclare drops or declares an index, so that members' catalogs differ for a while.
func (h *termsHistory) redeclare(d *depot) {
	declaration := indextest.Declarations[h.random.IntN(len(indextest.Declarations))]
	if err := d.indexes.Drop(h.t.Context(), declaration.Name); errors.Is(err, index.ErrNoSuchIndex) {
		must(h.t, d.indexes.Declare(h.t.Context(), declaration))
	}
}

func (h *termsHistory) compare(d *depot) {
	d.built()
	must(h.t, d.indexes.CompareWithDocuments(h.t.Context()))
}

func (h *termsHistory) count(d *depot) {
	h.carried.Add(d.indexes.Edits().Carried)
	h.lookups.Add(d.indexes.Edits().LookedUp)
}
