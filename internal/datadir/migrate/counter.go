package migrate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// A series is what a record has of one origin's running sum of one field.
type series struct {
	parts       []counterPart // in the order of their last dots
	sum, offset *counterPart  // the latest of each; one may be nil
}

func (s series) first() oldSum { return s.parts[0].sum }

func (s series) live() bool {
	return s.offset == nil || s.sum != nil && s.sum.sum.last.Counter > s.offset.sum.last.Counter
}

// An oldCounter is all the parts of one field.
type oldCounter struct {
	path               string
	series             []series // in the order of their first dots
	folds, foldOffsets []counterPart
}

// oldCounters groups a record's parts, which it reorders.
func oldCounters(parts []counterPart) (counters []oldCounter) {
	slices.SortStableFunc(parts, func(a, b counterPart) int {
		return cmp.Or(strings.Compare(a.path, b.path), a.sum.first.Compare(b.sum.first), a.sum.last.Compare(b.sum.last))
	})
	for i := range parts {
		p := &parts[i]
		if i == 0 || p.path != parts[i-1].path {
			counters = append(counters, oldCounter{path: p.path})
		}
		switch c := &counters[len(counters)-1]; p.kind {
		case kindFold:
			c.folds = append(c.folds, *p)
		case kindFoldOffset:
			c.foldOffsets = append(c.foldOffsets, *p)
		case kindSum, kindOffset:
			if len(c.series) == 0 || c.series[len(c.series)-1].first().first != p.sum.first {
				c.series = append(c.series, series{})
			}
			c.series[len(c.series)-1].add(p)
		}
	}
	return counters
}

func (s *series) add(p *counterPart) {
	s.parts = append(s.parts, *p)
	switch held := s.offset; {
	case p.kind == kindSum:
		s.sum = p
	case held != nil && p.flags&partInterim != 0:
	case held != nil && p.flags&partRepeated != 0 && p.sum.last == held.sum.last && held.flags&partInterim == 0:
	default:
		s.offset = p
	}
}

var (
	errUnstableFold = errors.New("a fold of release 1.0, or a write over one, may not have reached every member")
	errDoubtfulFold = errors.New("a fold of release 1.0 may have missed some increments")
)

// A counterTable gathers the new form of one record's counters.
type counterTable struct {
	sums, offsets causal.Counts
	// folds has all that members must have alike for their tables to merge.
	folds history
}

// add enters a counter. If it returns an error, the table has its best guess.
func (t *counterTable) add(c oldCounter, stable func(causal.Dot) bool) error {
	var fold oldFold
	for _, p := range c.folds {
		fold = laterFold(fold, p.fold)
	}
	// A table has one entry for a field and an origin, and an origin may have several series. Every member must give a series
	// the same entry. So only an origin's first series of generation zero has that origin's, and any other is named by its first dot.
	var folded []series
	var named causal.Origin
	for _, s := range c.series {
		first := s.first()
		if fold.spans(first) {
			folded = append(folded, s)
		} else if first.generation == 0 && first.first.Origin != named {
			named = first.first.Origin
			t.addSeries(s, named)
		} else {
			t.addSeries(s, first.ownOrigin())
		}
	}
	if len(c.folds)+len(c.foldOffsets) == 0 {
		return nil
	} else if len(c.folds) == 0 {
		return errUnstableFold
	}
	return cmp.Or(t.addFold(c, fold, folded), checkFoldStable(c, fold, folded, stable))
}

// ownOrigin returns the origin that names a series by its first dot.
func (s oldSum) ownOrigin() causal.Origin {
	return causal.NewOrigin(s.first.Origin.Member(), xxhash.Sum64(s.first.Append(nil)))
}

func (t *counterTable) addSeries(s series, o causal.Origin) {
	count := func(p *counterPart) causal.Count {
		return causal.Count{Path: p.path, Dot: causal.Dot{Origin: o, Counter: p.sum.last.Counter}, Amount: p.sum.amount}
	}
	if s.offset != nil {
		t.offsets = append(t.offsets, count(s.offset))
	}
	if s.live() {
		sum := count(s.sum)
		sum.Time, sum.Author = s.sum.by.Time, string(s.sum.by.Author)
		t.sums = append(t.sums, sum)
	}
}

func laterFold(a, b oldFold) oldFold {
	if b.before > a.before {
		return b
	}
	return a
}

// addFold enters what has not been replaced of the latest fold as one sum, or an offset if nothing is left of it.
func (t *counterTable) addFold(c oldCounter, fold oldFold, folded []series) error {
	var replaced oldFold
	for _, p := range c.foldOffsets {
		replaced = laterFold(replaced, p.fold)
	}
	left, steps := fold.total(), fold.steps-replaced.steps
	left.Sub(left, replaced.total())
	const offsetsWeighed = 15 // a later fold cuts those, and must weigh more all the same
	t.folds.add(fold.before*(offsetsWeighed+1)+uint64(min(len(folded), offsetsWeighed)),
		fmt.Appendf(nil, "%q %d %s %d", c.path, fold.before, fold.amount, fold.check))
	doubtful := replaced.before >= fold.before || fold.lateFrom < replaced.before && replaced.before < fold.lateBefore
	for _, s := range folded {
		if s.offset != nil {
			t.folds.add(0, s.offset.sum.last.Append([]byte(c.path)))
		}
		if s.offset != nil && !replaced.spans(s.first()) {
			left.Sub(left, bigOf(s.offset.sum.amount))
			steps -= s.offset.sum.last.Counter - s.offset.sum.first.Counter + 1
			doubtful = doubtful || s.missedByFold()
		}
	}
	doubtful = doubtful || steps > fold.steps || steps == 0 && left.Sign() != 0 ||
		slices.ContainsFunc(c.folds, func(p counterPart) bool { return p.fold != fold }) ||
		slices.ContainsFunc(c.foldOffsets, func(p counterPart) bool {
			return p.fold.began > replaced.began || p.fold.before == replaced.before && (p.fold != replaced || p.flags&partLoose != 0)
		})
	cleared := !slices.ContainsFunc(c.folds, func(f counterPart) bool {
		return !slices.ContainsFunc(c.foldOffsets, func(p counterPart) bool { return p.fold == f.fold })
	})

	by := c.folds[0].by
	entry := causal.Count{Path: c.path, Dot: causal.Dot{Origin: document.FoldOrigin(by.Dot.Origin.Member()), Counter: fold.before}}
	if cleared || steps == 0 {
		t.offsets = append(t.offsets, entry)
	} else {
		entry.Amount, entry.Time, entry.Author = amountOf(left), by.Time, string(by.Author)
		t.sums = append(t.sums, entry)
	}
	if doubtful && !cleared || replaced.before > fold.before || slices.ContainsFunc(folded, series.live) {
		return errDoubtfulFold
	}
	return nil
}

// missedByFold reports whether a series of a folded generation has a sign that the fold did not count it.
func (s series) missedByFold() bool {
	var counted uint64
	for _, p := range s.parts {
		if p.flags&partLoose != 0 && p.folding {
			counted = p.sum.last.Counter
		}
	}
	return slices.ContainsFunc(s.parts, func(p counterPart) bool {
		return (p.kind == kindSum || p.flags&partLoose != 0) && p.sum.last.Counter > counted
	})
}

// checkFoldStable demands that every member has all that went into a fold's entry, since entries merge by their counters alone.
// A write that replaces the whole of the latest fold is an ordinary offset, and need not be stable.
func checkFoldStable(c oldCounter, fold oldFold, folded []series, stable func(causal.Dot) bool) error {
	parts := slices.Concat(c.folds, slices.DeleteFunc(slices.Clone(c.foldOffsets), func(p counterPart) bool { return p.fold == fold }))
	for _, s := range folded {
		parts = append(parts, s.parts...)
	}
	if slices.ContainsFunc(parts, func(p counterPart) bool { return !stable(p.by.Dot) }) {
		return errUnstableFold
	}
	return nil
}

func bigOf(a causal.Amount) *big.Int {
	n := big.NewInt(a.Wraps)
	return n.Add(n.Lsh(n, 64), big.NewInt(a.Low))
}

func amountOf(n *big.Int) causal.Amount {
	low := int64(new(big.Int).And(n, new(big.Int).SetUint64(math.MaxUint64)).Uint64())
	wraps := new(big.Int).Sub(n, big.NewInt(low))
	return causal.Amount{Low: low, Wraps: wraps.Rsh(wraps, 64).Int64()}
}
