package document

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A sum is the total of one origin's increments of one field, from a first to a last (R22).
// Sums with the same first are one series, and the later includes the earlier.
type sum struct {
	first, last causal.Dot
	amount      amount
	generation  uint64 // of the counter, when the series began (R27)
	began       uint32 // that moment, in Unix seconds at the origin; it can only show that a fold lacks the series (R28)
}

// An amount is low, plus 2^64 for each time that adding to it has wrapped. Only format 2 has any wraps.
type amount struct{ low, wraps int64 }

func (a amount) plus(n int64) amount {
	if low := a.low + n; (low < a.low) != (n < 0) {
		return amount{low, a.wraps + int64(cmp.Compare(n, 0))}
	}
	return amount{a.low + n, a.wraps}
}

func (a amount) big() *big.Int {
	n := big.NewInt(a.low)
	if a.wraps != 0 {
		n.Add(n, new(big.Int).Lsh(big.NewInt(a.wraps), 64))
	}
	return n
}

func second(milliseconds int64) uint32 { return uint32(milliseconds / 1000) }

// steps is above zero, and grows with each increment of the series, whatever the amounts.
func (s sum) steps() uint64 { return s.last.Counter - s.first.Counter + 1 }

// A series is a field's path, and the first dot of some of its sums.
type series struct {
	path  string
	first causal.Dot
}

// latest holds the last sum of each of some series.
type latest map[series]sum

func (l latest) raise(path string, s sum) {
	if !l.covers(path, s) {
		l[series{path, s.first}] = s
	}
}

// covers reports whether l has s, or a later sum of its series.
func (l latest) covers(path string, s sum) bool {
	return l[series{path, s.first}].last.Counter >= s.last.Counter
}

// A counter is all that increments, and the writes that replace them, have left at one path.
type counter struct {
	entries            []entry // in the order of their first dots
	seals              []*part
	folds, foldOffsets []*part
	// open is the generation that new series join. Those before horizon are in a fold, here or elsewhere.
	open, horizon uint64
	// folded is the latest fold, and replaced the latest that a write has replaced. Either may be zero.
	folded, replaced fold

	// What they come to.
	total    big.Int
	newest   *part // nil if every increment has been replaced
	cleared  bool  // all those before the horizon have been, but for late ones
	doubtful bool  // the total cannot be known (R28)
}

// An entry is what a counter has of one series.
type entry struct {
	parts       []*part
	sum, offset *part // the latest of each; one may be nil
	// An entry of a folded generation that came after the fold may be known to be missing from
	// it, and so be late. Or it may be known to be in it, and have come only with a correction (R28).
	late, corrected bool
}

// whole returns the series as far as it is known here.
func (e entry) whole() sum {
	if e.live() || e.offset == nil {
		return e.sum.sum
	}
	return e.offset.sum
}

func (e entry) generation() uint64 { return e.parts[0].sum.generation }

// live reports whether some of the series has not been replaced.
func (e entry) live() bool {
	return !e.corrected && (e.offset == nil || e.sum != nil && e.sum.sum.last.Counter > e.offset.sum.last.Counter)
}

// counterOf returns the counter among a node's parts, or nil. It marks as dead each sum that has nothing left to add.
func counterOf(parts []*part) (c *counter) {
	var summed []*part
	for _, p := range parts {
		if p.cut || p.seenByDot() {
			continue
		} else if c == nil {
			c = &counter{}
		}
		switch c.open = max(c.open, p.generation()); p.kind {
		case kindSeal:
			c.seals = append(c.seals, p)
		case kindFold:
			c.folds, c.folded = append(c.folds, p), later(c.folded, *p.fold)
		case kindFoldOffset:
			c.foldOffsets, c.replaced = append(c.foldOffsets, p), later(c.replaced, *p.fold)
		default:
			summed = append(summed, p)
		}
	}
	if c != nil {
		c.entries, c.horizon = entriesOf(summed), max(c.folded.before, c.replaced.before)
		c.settle()
	}
	return c
}

func entriesOf(parts []*part) (entries []entry) {
	slices.SortStableFunc(parts, func(a, b *part) int {
		return cmp.Or(a.sum.first.Compare(b.sum.first), cmp.Compare(a.sum.last.Counter, b.sum.last.Counter))
	})
	var e entry
	from := 0
	for i, p := range parts {
		if p.kind == kindOffset {
			e.offset = greater(e.offset, p)
		} else {
			e.sum = p // a lost edit can leave two of one series, and several replicas may have restored one (R15)
		}
		if i+1 == len(parts) || parts[i+1].sum.first != p.sum.first {
			e.parts, from = parts[from:i+1], i+1
			entries, e = append(entries, e), entry{}
		}
	}
	return entries
}

// greater returns the next offset of a series, unless that only repeats the last, which may be nil, or is interim.
func greater(last, next *part) *part {
	if last != nil && (next.interim || next.repeated && next.sum.last == last.sum.last && !last.interim) {
		return last
	}
	return next
}

func (c *counter) settle() {
	c.placeLate()
	c.cleared = c.allFoldedIsReplaced()
	for _, e := range c.entries {
		live := e.live() && (e.late || !c.cleared || e.generation() >= c.horizon)
		for _, p := range e.parts {
			p.dead = p.kind == kindSum && !(live && p == e.sum)
		}
		if !live {
			continue
		}
		c.total.Add(&c.total, e.sum.sum.amount.big())
		if c.newest = newer(c.newest, e.sum); e.offset != nil {
			c.total.Sub(&c.total, e.offset.sum.amount.big())
		}
	}
	if !c.cleared {
		c.addFolded()
	}
}

// entry returns what c has of a series, which may be nothing. c may be nil.
func (c *counter) entry(first causal.Dot) *entry {
	if c != nil {
		if i, found := slices.BinarySearchFunc(c.entries, first, func(e entry, first causal.Dot) int { return e.parts[0].sum.first.Compare(first) }); found {
			return &c.entries[i]
		}
	}
	return &entry{}
}

// counts reports whether a sum or a fold that a context has seen may still count here. c may be nil.
func (c *counter) counts(seen part) bool {
	if c == nil {
		return false
	} else if seen.kind == kindFold {
		return !holds(c.foldOffsets, *seen.fold) && seen.fold.before >= c.replaced.before
	} else if e := c.entry(seen.sum.first); e.sum != nil && e.live() {
		return true
	}
	return !c.replaced.spans(seen.sum) && seen.sum.generation < c.folded.before
}

// hasReplaced reports whether a write has replaced all of a sum. c may be nil.
func (c *counter) hasReplaced(s sum) bool {
	offset := c.entry(s.first).offset
	return offset != nil && offset.sum.last.Counter >= s.last.Counter
}

// counterAt returns the counter at a path, or nil.
func (d *Document) counterAt(path string) *counter {
	if n := d.nodes[path]; n != nil {
		return n.counter
	}
	return nil
}

// checkIncrement passes an increment that leaves each of a field's values within 64 bits,
// or that brings nearer one which concurrent increments have taken beyond.
// A writer with no right to read could find the count by which amounts are refused, so it passes any of theirs.
func (n *node) checkIncrement(f field, writeOnly bool) error {
	if n == nil {
		return nil
	}
	if n.object != nil {
		return fmt.Errorf("%q is an object: %w", f.path, ErrNotACounter)
	}
	for _, v := range n.values {
		if _, ok := integer(v.JSON); !ok && !v.counted {
			return fmt.Errorf("%q holds another kind of value: %w", f.path, ErrNotACounter)
		}
		before, known := new(big.Int).SetString(string(v.JSON), 10)
		if !known || writeOnly {
			continue
		}
		if after := new(big.Int).Add(before, big.NewInt(f.amount)); !after.IsInt64() && after.CmpAbs(before) > 0 {
			return fmt.Errorf("%w: adding %d to %q would overflow 64 bits", ErrBadPatch, f.amount, f.path)
		}
	}
	return nil
}

// increment makes p, a part of the edit being drafted, take up its origin's series in the open generation, or begin one (R22).
func (d *draft) increment(p *part) {
	p.kind, p.sum = kindSum, sum{first: d.Dot, last: d.Dot, amount: amount{low: p.amount}}
	c := d.doc.counterAt(p.path)
	if c == nil {
		return
	}
	p.sum.generation, d.inherited[p.path] = c.open, false
	for _, e := range slices.Backward(c.entries) {
		own := e.whole()
		if own.first.Origin != d.Dot.Origin || own.generation != c.open {
			continue
		} else if d.doc.partial && !e.live() { // its last sum, or a later offset, may have been left out
			return
		}
		if total := own.amount.plus(p.amount); (total.wraps == 0 || d.Wraps) && !d.Loss.ends(own) {
			p.sum.first, p.sum.amount, p.sum.began = own.first, total, own.began
			d.inherited[p.path] = !d.seen.sums.covers(p.path, own) && (e.live() || e.offset != nil && !d.seen.dots[e.offset.of.Dot])
			if d.continued = appendContinued(d.continued, p.path, own); d.WriteOnly {
				d.padding.value += sumBytesMax - p.sum.bytes()
				d.padding.sums += sumBytesMax - own.bytes()
			}
			for _, held := range e.parts {
				d.spent[held] = held.kind == kindSum
				d.needed[held.of] = true
			}
		}
		return
	}
}

// offsets returns the parts that record which sums the edit replaces (R23). An origin may be
// adding to its sum at this moment, or long since, so a cut alone would bring the amount back.
func (d *draft) offsets() (offsets []part) {
	for _, key := range d.seen.series() {
		if !d.scope.covers(key.path) {
			continue
		}
		c := d.doc.counterAt(key.path)
		seen, known := d.surviving(c, d.seen.sums[key])
		if seen == (sum{}) {
			continue
		}
		// A sealed generation may be being folded, and the record must go on showing which of its sums the fold has missed (R28).
		sealed := c != nil && seen.generation < c.open
		for _, held := range c.entry(key.first).parts {
			d.spent[held] = d.seen.sums.covers(key.path, held.sum) && (!sealed || held.kind == kindOffset && !held.loose)
			d.needed[held.of] = true
		}
		offsets = append(offsets, part{field: field{path: key.path, kind: kindOffset}, sum: seen, loose: !sealed || !known || !d.Cover.Covers(seen.last)})
	}
	return append(offsets, d.foldOffsets()...)
}
