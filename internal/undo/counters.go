package undo

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A tally is one origin's increments of one field, or one edge's. They make one running sum, and a write that replaces
// the field leaves an offset, which hides the sum up to some increment.
type tally struct {
	sum causal.Count
	// others has the counters of the increments that are not chosen, and chosen the amounts of those that are.
	others []uint64
	chosen map[uint64]int64
	// offset is the latest that an edit which is not chosen has left, and removals are those of the chosen ones.
	offset   causal.Count
	removals []removal
}

type removal struct {
	offset causal.Count
	by     *edit
}

// tallies returns one for each of the record's sums, in their order.
func (r *record) tallies() []tally {
	tallies := make([]tally, len(r.Now.Sums))
	for i, sum := range r.Now.Sums {
		tallies[i].sum, tallies[i].offset = sum, r.Base.Offsets.Find(sum.Path, sum.Dot.Origin)
	}
	// with calls note if the record has a sum of a count's field and origin. It may have only an offset.
	with := func(c causal.Count, note func(*tally)) {
		if i, found := slices.BinarySearchFunc(r.Now.Sums, c, causal.Count.Compare); found {
			note(&tallies[i])
		}
	}
	addOthers := func(sums causal.Counts) {
		for _, sum := range sums {
			with(sum, func(t *tally) { t.others = append(t.others, sum.Dot.Counter) })
		}
	}
	addOthers(r.Base.Sums)
	for _, e := range r.edits {
		for _, offset := range e.body.Offsets {
			with(offset, func(t *tally) {
				if e.chosen {
					t.removals = append(t.removals, removal{offset, e})
				} else if offset.Dot.Counter > t.offset.Dot.Counter {
					t.offset = offset
				}
			})
		}
		if !e.chosen {
			addOthers(e.sums)
			continue
		}
		name := e.Dot
		if e.label.Counter > 0 { // an edge's increments are summed by their labels, so each counts once
			name = e.label
		}
		for path, amount := range e.Increments {
			with(causal.Count{Path: path, Dot: name}, func(t *tally) {
				if t.chosen == nil {
					t.chosen = map[uint64]int64{}
				}
				t.chosen[name.Counter] = amount
			})
		}
	}
	return tallies
}

// judge returns the offset that the tally should have, and why that hides increments which the chosen edits removed,
// if it does.
func (t *tally) judge(o *order) (offset causal.Count, why Reason) {
	offset = t.offset
	for _, r := range slices.Backward(t.removals) {
		if r.offset.Dot.Counter <= offset.Dot.Counter || !t.hasOthers(t.offset, r.offset) {
			continue
		} else if hindrance := o.hindrance(t.sum.Path, r.by); hindrance != "" {
			offset, why = r.offset, hindrance
		}
	}
	return offset, why
}

// hasOthers reports whether an increment that is not chosen is after one count, and within another.
func (t *tally) hasOthers(after, through causal.Count) bool {
	for _, counter := range slices.Backward(t.others) {
		if after.Dot.Counter < counter && counter <= through.Dot.Counter {
			return true
		}
	}
	return false
}

// addTo adds what is left of the tally after an offset, and without the chosen increments, to a header.
func (t *tally) addTo(h *causal.Header, offset causal.Count) {
	sum := t.sum
	for counter, amount := range t.chosen {
		if offset.Dot.Counter < counter && counter <= sum.Dot.Counter {
			sum.Amount = sum.Amount.Plus(-(amount / 2)).Plus(-(amount - amount/2)) // the least int64 has no negative
		}
	}
	// The amounts may differ with no increment to show for it, if that is in a gap.
	if t.hasOthers(offset, sum) || sum.Amount != offset.Amount {
		addCount(h, sum, offset)
	}
}

func addCount(h *causal.Header, sum, offset causal.Count) {
	if h.Sums = append(h.Sums, sum); offset.Dot.Counter > 0 {
		h.Offsets = append(h.Offsets, offset)
	}
}
