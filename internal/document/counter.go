package document

import (
	"encoding/binary"
	"fmt"
	"math/big"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A sum is the total of one origin's increments of one field, from a first to a last (R22).
// Sums with the same first are one series, and the later includes the earlier.
type sum struct {
	first, last causal.Dot
	amount      int64
}

// append leaves out the last dot, which readSum is given.
func (s sum) append(b []byte) []byte {
	return binary.AppendVarint(codec.AppendUint(b, s.last.Counter-s.first.Counter), s.amount)
}

func readSum(r *codec.Reader, last causal.Dot) sum {
	back, amount := r.Uint(), r.Uint()
	if back >= last.Counter {
		r.Fail()
	}
	return sum{causal.Dot{Origin: last.Origin, Counter: last.Counter - back}, last, int64(amount>>1) ^ -int64(amount&1)}
}

// apartMark begins the stored path of a sum that is not of the version which holds it, and so spells out its last dot (R15).
const apartMark = "+"

func (s sum) appendApart(b []byte, path string) []byte {
	return s.append(s.last.Append(codec.AppendBytes(b, path)))
}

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

// increments returns the total of a field's increments that no set has replaced, and
// the newest of them, or nil. It marks as dead each sum that has nothing left to add.
func increments(parts []*part) (total *big.Int, newest *part) {
	var sums, offsets latest
	for _, p := range parts {
		if !p.dead && !p.seenByDot() {
			if sums == nil {
				sums, offsets = latest{}, latest{}
			}
			if p.kind == kindOffset {
				offsets.raise(p.path, p.sum)
			} else {
				sums.raise(p.path, p.sum) // a lost edit can leave two of one series
			}
		}
	}
	for _, p := range parts {
		add, subtract := p.amount, int64(0)
		if p.kind == kindSum {
			key := series{p.path, p.sum.first}
			p.dead = p.dead || offsets.covers(p.path, p.sum) || sums[key] != p.sum
			add, subtract = p.sum.amount, offsets[key].amount
		}
		if p.dead || p.kind != kindSum && p.kind != kindIncrement {
			continue
		}
		if p.kind == kindSum {
			delete(sums, series{p.path, p.sum.first}) // several replicas may have restored it (R15)
		}
		if total == nil {
			total = new(big.Int) // many sums of 64 bits need more
		}
		total.Add(total, big.NewInt(add)).Sub(total, big.NewInt(subtract))
		newest = newer(newest, p)
	}
	return total, newest
}

// checkIncrement passes an increment that leaves each of a field's values within 64 bits,
// or that brings nearer one which concurrent increments have taken beyond.
// Its errors name no value, since the writer may have no right to read.
func (n *node) checkIncrement(f field) error {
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
		before, _ := new(big.Int).SetString(string(v.JSON), 10)
		if after := new(big.Int).Add(before, big.NewInt(f.amount)); !after.IsInt64() && after.CmpAbs(before) > 0 {
			return fmt.Errorf("%w: adding %d to %q would overflow 64 bits", ErrBadPatch, f.amount, f.path)
		}
	}
	return nil
}

// increment makes p, a part of the edit being drafted, take up its origin's sum for the field.
// An origin's first increment stands alone, and so can be replaced without an offset. Its second begins a series.
func (d *draft) increment(p *part) {
	var own *part
	for _, held := range d.doc.nodes[p.path].allParts() {
		if held.of.Dot.Origin == d.Dot.Origin && !held.dead && (held.kind == kindSum || held.kind == kindIncrement && (own == nil || own.kind != kindSum)) {
			own = held // they are in dot order, so this ends at the latest
		}
	}
	if own == nil {
		return
	}
	p.kind, p.sum = kindSum, sum{first: d.Dot, last: d.Dot, amount: p.amount}
	if total := own.sum.amount + p.amount; own.kind == kindSum && (total < own.sum.amount) == (p.amount < 0) {
		p.sum.first, p.sum.amount = own.sum.first, total
		d.spent[own], d.inherited[p.path] = true, !d.seen.sums.covers(p.path, own.sum)
	}
}

// offsets returns the parts that record which sums the edit replaces (R23). An origin may be
// adding to its sum at this moment, or long since, so a cut alone would bring the amount back.
func (d *draft) offsets() (offsets []part) {
	for _, key := range d.seen.series() {
		if !d.scope.covers(key.path) {
			continue
		}
		seen, open := d.seen.sums[key], key.first.Origin != d.Dot.Origin
		for _, held := range d.doc.nodes[key.path].allParts() {
			if !held.seenByDot() && held.sum.first == key.first {
				d.spent[held] = d.spent[held] || d.seen.sums.covers(key.path, held.sum)
				open = open || held.kind == kindSum && !d.spent[held]
			}
		}
		if open { // or else the series is this origin's own, and ends here
			offsets = append(offsets, part{field: field{path: key.path, kind: kindOffset}, sum: seen})
		}
	}
	return offsets
}

// endSeries spends the offsets of this origin's series that have been replaced whole. Only
// the origin can know that it has not added to one, and it never will once it has seen the offset.
func (d *draft) endSeries() {
	live := latest{}
	for p := range d.doc.parts {
		if p.kind == kindSum && !p.dead {
			live.raise(p.path, p.sum)
		}
	}
	for p := range d.doc.parts {
		if _, continues := live[series{p.path, p.sum.first}]; !continues && !p.seenByDot() && p.sum.first.Origin == d.Dot.Origin {
			d.spent[p] = true
		}
	}
}
