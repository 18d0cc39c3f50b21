package causal

import (
	"cmp"
	"slices"
	"sync"
)

// A Frontier is how far a replica has come at one moment. It must not change while it is in use.
type Frontier struct {
	Cover
	Watermark Clock
	// Lives has each origin of the clock, and each retired one that Baseline does not cover or has as open.
	Lives map[Origin]Life
	// Baseline is the newest stable one, or nil.
	Baseline *Baseline
	// Baselines returns any baseline that the clock covers. It may be nil if there is none.
	Baselines func(Dot) (*Baseline, error)

	sortOnce sync.Once
	listable []listable
}

// A Life is the stamps of an origin's first batch, and of the last that a replica has.
type Life struct{ First, Last int64 }

// A Baseline is a permanent edit that holds its author's clock, and waits for that. It lets a context name a whole clock
// by one dot: the baseline's clock, and its open origins up to a stamp. Any author, and any choice of open origins, is exact.
type Baseline struct {
	Dot Dot
	// Cover is its clock, with all that the retirements in that had retired.
	Cover
	Open []Origin // in order
}

func (b *Baseline) isOpen(o Origin) bool {
	_, open := slices.BinarySearch(b.Open, o)
	return open
}

// Stable reports whether every sound member has d. A retired origin has left the watermark, and is stable as far as it was retired.
func (f *Frontier) Stable(d Dot) bool { return d.Counter <= f.stableUpTo(d.Origin) }

func (f *Frontier) stableUpTo(o Origin) uint64 {
	return Cover{Clock: f.Watermark, Retired: f.Retired}.Last(o)
}

// passed reports whether the replica has all of an origin's batches up to a stamp.
// Several batches may share a stamp, so it must have a later one.
func (f *Frontier) passed(o Origin, stamp int64) bool { return f.Lives[o].Last > stamp }

// A Horizon makes a context cover all that its replica had up to a record's floor, in a few bytes. It covers a baseline's clock,
// and each open origin's versions up to the floor. The context lists any other origin that may have a version so old.
type Horizon struct {
	Baseline Dot   // zero if the replica had none
	Floor    int64 // zero if there is no horizon
	// Exceptions are the open origins that are not covered by stamp, in order. The context has their exact counters.
	Exceptions []Origin
}

// A listable origin must be listed by the contexts whose floors are at least from.
type listable struct {
	last Dot
	from int64
	open bool
}

// listables returns them in the order in which a rising floor reaches them. A page of records works that out once.
func (f *Frontier) listables() []listable {
	f.sortOnce.Do(func() {
		base := cmp.Or(f.Baseline, &Baseline{})
		for o, life := range f.Lives {
			last := Dot{o, f.Last(o)}
			if base.isOpen(o) { // its stamps stand for its counters only below the last that has come
				f.listable = append(f.listable, listable{last, life.Last, true})
			} else if !base.Covers(last) {
				f.listable = append(f.listable, listable{last, life.First, false})
			}
		}
		slices.SortFunc(f.listable, func(a, b listable) int { return cmp.Compare(a.from, b.from) })
	})
	return f.listable
}

// horizon names all that f has up to a floor, apart from some versions. It returns the ranges that the context must list.
func (f *Frontier) horizon(floor int64, except DotSet) (h Horizon, listed []Range) {
	h.Floor = floor
	for _, l := range f.listables() {
		if l.from > floor {
			break
		}
		if listed = append(listed, UpTo(l.last)); l.open {
			h.Exceptions = append(h.Exceptions, l.last.Origin)
		}
	}
	if f.Baseline == nil {
		return h, listed
	}
	h.Baseline = f.Baseline.Dot
	for _, r := range except { // a ban by stamp could not spare them
		if f.Baseline.isOpen(r.Origin) {
			listed, h.Exceptions = append(listed, UpTo(Dot{r.Origin, f.Last(r.Origin)})), append(h.Exceptions, r.Origin)
		}
	}
	slices.Sort(h.Exceptions)
	h.Exceptions = slices.Compact(h.Exceptions)
	return h, listed
}
