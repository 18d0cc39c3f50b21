package document

import (
	"fmt"
	"math/big"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A counter is what the increments of one field come to, apart from those that writes have replaced.
type counter struct {
	total big.Int
	// newest stands for the latest increment, which has no version of its own.
	newest part
}

// count gives a counter to each field that has a live increment. A running sum is live if it is later than
// its offset. The offset may be the later for a while, since a write never waits for the sums that it replaces.
func (d *Document) count(sums, offsets causal.Counts) {
	var n *node
	var latest *causal.Count
	var scratch big.Int
	for i := range sums {
		sum := &sums[i]
		offset := offsets.Find(sum.Path, sum.Dot.Origin)
		if sum.Dot.Counter <= offset.Dot.Counter {
			continue
		}
		if n == nil || n.path != sum.Path {
			n, latest = d.node(sum.Path), nil
			n.counter = &counter{newest: part{of: &version{}}}
		}
		total := &n.counter.total
		total.Sub(total.Add(total, bigOf(sum.Amount, &scratch)), bigOf(offset.Amount, &scratch))
		if latest == nil || isFold(latest) || !isFold(sum) && sum.Time >= latest.Time {
			latest = sum
			n.counter.newest.of.Version = causal.Version{Dot: sum.Dot, Time: sum.Time, Author: []byte(sum.Author)}
		}
	}
}

// findBases gives each counter of a partial document the number that it was set to, if the merge has left that out.
// The increments alone would be a count that the field never had. Of several such numbers it takes the first.
func (d *Document) findBases() {
	if !d.partial || d.bases != nil {
		return
	}
	d.bases = []*part{}
	baseless := map[string]*node{}
	for path, n := range d.nodes {
		if n.counter != nil && !slices.ContainsFunc(n.parts, (*part).isBase) {
			baseless[path] = n
		}
	}
	if len(baseless) == 0 {
		return
	}
	for p := range d.allParts {
		if n := baseless[p.path]; n != nil && p.isBase() {
			base := p.alone(string(p.text))
			base.path = n.path
			n.parts, d.bases = append(n.parts, base), append(d.bases, base)
			if delete(baseless, p.path); len(baseless) == 0 {
				break
			}
		}
	}
	d.nodes[""].settle()
}

func (p *part) isBase() bool {
	_, isInteger := integer(p.text)
	return p.kind == kindValue && isInteger
}

// FoldOrigin returns the origin under which a table has the sums that a member folded into one, with release 1.0.
// A fold is later than its increments, so it is named as a counter's latest only if there is no other.
func FoldOrigin(m causal.MemberID) causal.Origin { return causal.NewOrigin(m, 0xf01df01df0) }

func isFold(c *causal.Count) bool { return c.Dot.Origin == FoldOrigin(c.Dot.Origin.Member()) }

// bigOf returns n, set to an amount.
func bigOf(a causal.Amount, n *big.Int) *big.Int {
	if n.SetInt64(a.Low); a.Wraps != 0 {
		n.Add(n, new(big.Int).Lsh(big.NewInt(a.Wraps), 64))
	}
	return n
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
	} else if n.counter == nil && n.hasExtreme() {
		return fmt.Errorf("%q is kept by $max or $min, and is no plain integer until it is set: %w", f.path, ErrNotACounter)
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

// increment adds to the origin's running sum of a field. The sum takes in every client's increments at that origin,
// so the writer's context can name it only if it had seen the sum before. Otherwise the context notes it as mixed.
func (d *draft) increment(f field) {
	before := d.doc.record.Sums.Find(f.path, d.Origin)
	sum := causal.Count{Path: f.path, Amount: before.Amount.Plus(f.amount)}
	d.edit.Sums = append(d.edit.Sums, sum)
	if d.counts.Covers(before) {
		d.own.Counts = append(d.own.Counts, sum)
	} else {
		d.own.Mixed = append(d.own.Mixed, causal.Count{Path: f.path})
	}
}

// offsets returns how much of each running sum the write replaces: just what its context had seen. An origin may be adding
// to its sum at this moment, or long since. An offset that the record has already is left out: the edit waits for its writer.
func (d *draft) offsets() causal.Counts {
	return d.counts.Keep(func(c causal.Count) bool { return d.scope().covers(c.Path) && !d.isReplaced(c) })
}

// isReplaced reports whether an earlier write has replaced all of a count.
func (d *draft) isReplaced(c causal.Count) bool {
	return d.doc.record.Offsets.Covers(c) || d.doc.record.HasDropped(c, d.Frontier.HasEnded)
}

// checkExact refuses a write that would replace something of which its context cannot say how much it saw.
func (d *draft) checkExact(summarized bool) error {
	for _, m := range d.Context.Markers {
		if d.scope().coversInside(m.Path) {
			return fmt.Errorf("the context's empty object at %q stands for others that it has not seen: %w", m.Path, ErrReadAgain)
		}
	}
	for _, m := range d.Context.Mixed {
		if d.scope().covers(m.Path) && !d.isReplaced(m) {
			return fmt.Errorf("the context's increment of %q went into one sum with others that it has not seen: %w", m.Path, ErrReadAgain)
		}
	}
	if summarized && parseSummary(d.Context.Summary).paths.meets(d.scope()) {
		return fmt.Errorf("the context had no room for all the running sums that it saw, and this replica does not hold just those; "+
			"if that keeps happening, pause the document's other writers: %w", ErrReadAgain)
	}
	return nil
}

// sawCounters reports whether the context has seen every live running sum.
func (d *draft) sawCounters() bool {
	for _, sum := range d.doc.record.Sums {
		if !d.counts.Covers(sum) && !d.doc.record.Offsets.Covers(sum) {
			return false
		}
	}
	return true
}
