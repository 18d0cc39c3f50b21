package document

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
)

// A fold is the total of all a counter's increments in the generations before one, whether or not
// they have been replaced (R27). Only release 1.0 makes them. Stores still hold those, so they are still read.
type fold struct {
	before uint64
	amount string // in decimal, since it may pass 64 bits
	steps  uint64 // those of its sums, which show whether offsets have replaced them all
	check  uint32 // a hash of their last dots
	began  uint32 // the latest at which any of their series did
	// Some branches of series of the generations from lateFrom on came late, and no fold of fewer than lateBefore had them all.
	lateFrom, lateBefore uint64
}

func (f fold) total() *big.Int {
	total, _ := new(big.Int).SetString(cmp.Or(f.amount, "0"), 10) // readFold has checked it
	return total
}

// spans reports whether f may have the series of s. One of its generations that began later
// than all those in it came late, and is in a later fold if in any (R28).
func (f fold) spans(s sum) bool { return s.generation < f.before && s.began <= f.began }

// later returns the fold of more generations, or a.
func later(a, b fold) fold {
	if b.before > a.before {
		return b
	}
	return a
}

// next returns the fold of one more generation, as far as that is known here.
func (c *counter) next() fold {
	f, total := c.folded, c.folded.total()
	f.began = max(f.began, c.allReplaced().began)
	for _, e := range c.entries {
		s := e.whole()
		if s.generation != f.before && !e.late {
			continue
		}
		total.Add(total, s.amount.big())
		f.steps, f.check, f.began = f.steps+s.steps(), f.check+uint32(xxhash.Sum64(s.last.Append(nil))), max(f.began, s.began)
		if branch := e.late && c.folded.spans(s); branch && f.lateBefore <= c.replaced.before {
			f.lateFrom, f.lateBefore = s.generation, f.before+1
		} else if branch {
			f.lateFrom, f.lateBefore = min(f.lateFrom, s.generation), f.before+1
		}
	}
	f.before, f.amount = f.before+1, total.String()
	return f
}

// allReplaced returns the latest fold that has been replaced, made to span the series of any others too. That is no change unless folds have differed.
func (c *counter) allReplaced() fold {
	f := c.replaced
	for _, p := range c.foldOffsets {
		f.began = max(f.began, p.fold.began)
	}
	return f
}

func holds(parts []*part, f fold) bool {
	return slices.ContainsFunc(parts, func(p *part) bool { return *p.fold == f })
}

// allFoldedIsReplaced reports whether writes have replaced every increment before the horizon, but for late ones.
func (c *counter) allFoldedIsReplaced() bool {
	if c.replaced.before > c.folded.before && c.replaced == c.next() && !c.missed(fold{}, c.folded.before) {
		return true // a carried context has seen the very fold that is on its way here
	}
	return !slices.ContainsFunc(c.folds, func(p *part) bool { return !holds(c.foldOffsets, *p.fold) }) &&
		!slices.ContainsFunc(c.entries, func(e entry) bool { return e.generation() < c.horizon && !e.late && e.live() })
}

// placeLate finds the sums that came after their generation was folded, and whose share in the fold is known all the same (R28).
// It is nothing if the series began later than any in the fold. Of a series that has forked, the fold has just one branch.
func (c *counter) placeLate() {
	replaced := c.allReplaced()
	for i := range c.entries {
		e := &c.entries[i]
		if s := e.whole(); s.generation >= c.folded.before || replaced.spans(s) {
			continue
		} else if !c.folded.spans(s) {
			e.late = true
		} else if s.generation >= replaced.before {
			c.placeBranches(e)
		}
	}
}

// placeBranches is for a series that may have forked, once or more. The branch that is in the
// fold is the one for which only corrections have come since, and the others are late.
func (c *counter) placeBranches(original *entry) {
	var folded *entry
	var late []*entry
	for _, p := range original.parts {
		if !p.restored {
			continue
		}
		switch renamed := c.entry(p.renamed()); {
		case renamed == folded: // several replicas have renamed it
		case renamed.offset != nil && renamed.onlyCorrected() && renamed.offset.loose && folded == nil:
			folded = renamed
		case renamed.sum != nil:
			late = append(late, renamed)
		}
	}
	if folded != nil {
		late = append(late, original)
	} else if len(late) > 0 && original.onlyCorrected() {
		folded = original
	} else {
		return
	}
	folded.corrected = true
	for _, e := range late {
		e.late = true
	}
}

// onlyCorrected reports whether nothing but corrections has come for e since its generation was folded.
func (e entry) onlyCorrected() bool {
	return !slices.ContainsFunc(e.parts, func(p *part) bool { return (p.kind == kindSum || p.loose) && !p.of.corrects() })
}

// awaited returns how far a fold has taken e's series from an offset alone, by the counter of a dot, or zero.
// The fold could not cut that sum, so it has left a loose offset by which to know it if it ever comes (R28).
func (e entry) awaited() (last uint64) {
	for _, p := range e.parts {
		if p.loose && p.of.folding {
			last = p.sum.last.Counter
		}
	}
	return last
}

// stillAwaited reports whether a fold's loose offset has yet to meet its sum.
func (e entry) stillAwaited() bool {
	last := e.awaited()
	return last > 0 && (e.sum == nil || e.sum.sum.last.Counter < last)
}

// missed reports whether the latest fold may lack increments of the generations before another, or have only part of a
// series (R28). A fold cuts all that it has counted, so any sign of those is such. Offsets do not matter if a replaced fold spans them.
func (c *counter) missed(replaced fold, before uint64) bool {
	for _, e := range c.entries {
		counted := e.awaited()
		unknown := slices.ContainsFunc(e.parts, func(p *part) bool { return (p.kind == kindSum || p.loose) && p.sum.last.Counter > counted })
		if e.generation() < before && !e.late && !e.corrected && (e.live() || !replaced.spans(e.whole()) && unknown) {
			return true
		}
	}
	return slices.ContainsFunc(c.folds, func(p *part) bool { return *p.fold != c.folded })
}

// addFolded adds the latest fold to the total, less what has been replaced of it: an earlier fold, and sums that it lacked.
func (c *counter) addFolded() {
	left, steps := c.folded.total(), c.folded.steps-c.replaced.steps
	left.Sub(left, c.replaced.total())
	for _, e := range c.entries {
		if e.offset != nil && !e.late && !c.replaced.spans(e.whole()) && e.generation() < c.folded.before {
			left.Sub(left, e.offset.sum.amount.big())
			steps -= e.offset.sum.steps()
		}
	}
	if c.replaced.before < c.folded.before {
		c.total.Add(&c.total, left)
	}
	unsure := func(p *part) bool { return p.fold.before == c.replaced.before && (*p.fold != c.replaced || p.loose) }
	c.doubtful = c.missed(c.replaced, c.horizon) || c.replaced.before >= c.folded.before || c.replaced != c.allReplaced() ||
		c.folded.lateFrom < c.replaced.before && c.replaced.before < c.folded.lateBefore ||
		slices.ContainsFunc(c.foldOffsets, unsure) || steps > c.folded.steps || steps == 0 && left.Sign() != 0
	if c.newest == nil && (steps != 0 || c.doubtful) {
		c.newest = slices.Concat(c.folds, c.foldOffsets)[0]
	}
}

// foldOffsets returns the parts that record which folds the edit replaces. It cuts none of those, since the next fold goes on from them.
func (d *draft) foldOffsets() (offsets []part) {
	for _, seen := range d.seen.folds {
		c := d.doc.counterAt(seen.path)
		gone, unsure := d.foldFate(c, seen)
		if gone || !d.scope.covers(seen.path) {
			continue
		}
		if c != nil {
			for _, held := range c.folds {
				d.needed[held.of] = true
			}
			for _, held := range c.foldOffsets {
				stale := held.fold.before < seen.fold.before && held.fold.began <= seen.fold.began && !holds(c.folds, *held.fold)
				d.spent[held] = d.spent[held] || stale || *held.fold == seen.fold
			}
		}
		offsets = append(offsets, part{field: field{path: seen.path, kind: kindFoldOffset}, fold: &seen.fold, loose: unsure || !d.Cover.Covers(seen.by)})
	}
	return offsets
}

// IsFolding reports whether a decoded value with that dot seals or folds counters, and so is no client's edit.
func IsFolding(dot causal.Dot, value []byte) bool {
	if !bytes.HasPrefix(value, []byte("null")) {
		return false
	}
	v, err := parseVersion(causal.Version{Dot: dot, Value: value})
	return err == nil && v.folding
}
