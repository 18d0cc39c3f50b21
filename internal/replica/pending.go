package replica

import (
	"cmp"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// settleMax is how many pending removals leave the store in one batch. Carrying one out again changes nothing.
const settleMax = 4096

// pendingRemovals keeps the removals of versions that have not arrived (R4). No bound can be put on them, and a dot that seems
// lost may yet come, so they are kept on the disk. Memory has only a filter of their dots. It needs the write lock, apart from shown.
type pendingRemovals struct {
	r       *Replica
	awaited map[causal.Origin]*counterFilter
	// unsaved has those in the batch that is being filled, which the store cannot show yet.
	unsaved map[causal.Dot]map[store.Waiting]causal.Cut
	dots    int
	shown   atomic.Int64 // dots, as of the last commit
}

// A counterFilter has a bit set for each of an origin's dots that has a pending removal, and perhaps for others.
type counterFilter struct {
	highest uint64
	bits    [64]uint64
}

func (f *counterFilter) bit(counter uint64) (word *uint64, mask uint64) {
	return &f.bits[counter/64%uint64(len(f.bits))], 1 << (counter % 64)
}

func (p *pendingRemovals) await(d causal.Dot) {
	f := cmp.Or(p.awaited[d.Origin], new(counterFilter))
	word, mask := f.bit(d.Counter)
	*word, f.highest, p.awaited[d.Origin] = *word|mask, max(f.highest, d.Counter), f
}

func (p *pendingRemovals) mayAwait(d causal.Dot) bool {
	f := p.awaited[d.Origin]
	if f == nil {
		return false
	} else if p.r.history.Clock[d.Origin] > f.highest {
		delete(p.awaited, d.Origin)
		return false
	}
	word, mask := f.bit(d.Counter)
	return d.Counter <= f.highest && *word&mask != 0
}

// check stops the replica if the table could not be read. Readers then wait for good, since a replaced value could show.
func (p *pendingRemovals) check(err error) {
	if err != nil {
		p.r.reader.stop()
		p.r.fail(blameStore(err))
	}
}

// each visits a dot's pending removals until visit returns false. It may visit one twice.
func (p *pendingRemovals) each(d causal.Dot, visit func(store.Waiting) bool) {
	if !p.mayAwait(d) {
		return
	}
	for w := range p.unsaved[d] {
		if !visit(w) {
			return
		}
	}
	p.check(p.r.store.Pending().Each(store.Waiting{Marked: causal.Marked{Dot: d}}, func(w store.Waiting) bool { return w.Dot == d && visit(w) }))
}

func (p *pendingRemovals) addCut(sum *causal.RemovalSum, w store.Waiting) {
	cut, found := p.unsaved[w.Dot][w]
	if !found {
		var err error
		cut, found, err = p.r.store.Pending().Cut(w)
		p.check(err)
	}
	if found {
		sum.Add(cut)
	}
}

// add puts a pending removal in a batch. committed must follow that batch's commit.
func (p *pendingRemovals) add(b *store.Batch, removal causal.Pending) {
	first := true
	if p.each(removal.Dot, func(store.Waiting) bool { first = false; return false }); first {
		p.dots++
	}
	if p.await(removal.Dot); p.unsaved[removal.Dot] == nil {
		p.unsaved[removal.Dot] = map[store.Waiting]causal.Cut{}
	}
	p.unsaved[removal.Dot][b.Pend(removal)] = removal.Cut
}

func (p *pendingRemovals) committed() {
	if len(p.unsaved) > 0 {
		p.unsaved = map[causal.Dot]map[store.Waiting]causal.Cut{}
	}
	p.shown.Store(int64(p.dots))
}

// meet carries out, in the change that adds a version, the removals that have waited for it.
func (p *pendingRemovals) meet(b *store.Batch, key string, change *causal.Change) {
	if len(change.Adds) == 0 || !p.mayAwait(change.Adds[0].Dot) {
		return
	}
	v, met := change.Adds[0], 0
	sum := causal.RemovalSum{Dot: v.Dot, Fits: p.r.documents.fitting(v)}
	p.each(v.Dot, func(w store.Waiting) bool {
		if met++; w.Key == key {
			p.addCut(&sum, w)
		}
		if met <= settleMax { // the next review drops the rest
			b.Unpend(w)
		}
		return true
	})
	p.dots -= min(met, 1)
	*change = change.Then(sum.Change())
}

// settle carries out pending removals whose dots are covered, and drops them.
func (p *pendingRemovals) settle(b *store.Batch, due []store.Waiting) {
	slices.SortFunc(due, func(a, b store.Waiting) int {
		return cmp.Or(a.Dot.Compare(b.Dot), cmp.Compare(a.Key, b.Key), cmp.Compare(a.Mark, b.Mark))
	})
	for len(due) > 0 {
		first, n := due[0], 1
		for n < len(due) && due[n].Marked == first.Marked && due[n].Key == first.Key {
			n++
		}
		p.carryOut(b, due[:n], first.Dot)
		for _, w := range due[:n] {
			b.Unpend(w)
		}
		due = due[n:]
	}
}

// carryOut takes pending removals that all mean one version, and the dot that it has here.
func (p *pendingRemovals) carryOut(b *store.Batch, removals []store.Waiting, meant causal.Dot) {
	key := removals[0].Key
	sum := causal.RemovalSum{Dot: meant, Fits: p.r.documents.fittingStored(key, meant)}
	for _, w := range removals {
		p.addCut(&sum, w)
	}
	b.Change(key, sum.Change())
}

// review passes over the table, at a start and after an install. It makes the filter anew, and settles the removals
// whose dots came by a transfer. If a crash undoes that, the next start does it again before anything is read.
func (p *pendingRemovals) review() error {
	p.awaited, p.unsaved, p.dots = map[causal.Origin]*counterFilter{}, map[causal.Dot]map[store.Waiting]causal.Cut{}, 0
	defer p.committed()
	for last, more := (store.Waiting{}), true; more; {
		var due []store.Waiting
		p.check(p.r.store.Pending().Each(last, func(w store.Waiting) bool {
			if p.r.history.Delivered(w.Dot) {
				due = append(due, w)
			} else if w.Dot != last.Dot {
				p.await(w.Dot)
				p.dots++
			}
			last = w
			return len(due) < settleMax
		}))
		more = len(due) == settleMax
		b := p.r.store.NewBatch()
		p.settle(b, due)
		b.Commit(0)
	}
	return p.r.Failure()
}

// listedBytesMax bounds the keys that an asker lists. Past it the asker wants every key.
const listedBytesMax = 16 << 20

// keysToList returns the keys whose pending removals wait for what a state delta will bring (R6), unless they are too many.
// Those of a dot that is lost are never among them. It needs no lock.
func (p *pendingRemovals) keysToList(offer Offer) (keys []string, fit bool, err error) {
	offered, bytes := offer.cover(), 0
	listed := map[string]bool{}
	err = p.r.store.Pending().Each(store.Waiting{}, func(w store.Waiting) bool {
		if !listed[w.Key] && offered.Delivered(w.Dot) {
			listed[w.Key], keys, bytes = true, append(keys, w.Key), bytes+len(w.Key)+keyOverheadBytes
		}
		return bytes <= listedBytesMax
	})
	return keys, bytes <= listedBytesMax, err
}

// keyOverheadBytes is about what a key takes in a list and a map, beside its text.
const keyOverheadBytes = 64
