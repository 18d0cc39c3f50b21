package migrate

import (
	"fmt"
	"math/big"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/disk"
)

// The kinds of a counter's parts, and the flags that are stored with them.
const (
	kindSum        = 3 // the total of a series of one origin's increments
	kindOffset     = 4 // how much of a sum has been replaced
	kindSeal       = 5 // the end of a generation of series
	kindFold       = 6 // the total of all the series of some generations; only release 1.0 made them
	kindFoldOffset = 7 // a fold that has been replaced

	partInterim  = 1 << 4 // an offset that holds only while its series has no other
	partRepeated = 1 << 5 // an offset that an earlier write has too
	partLoose    = 1 << 6 // an offset that may be the only sign of increments which a fold lacks
)

// A counterPart is one of the parts in which an old patch kept its counters.
type counterPart struct {
	path        string
	kind, flags uint64
	sum         oldSum
	fold        oldFold

	by      causal.Version // without its value
	folding bool           // by seals or folds
}

// An oldSum is the total of one origin's increments of a field, from a first to a last. Sums with the same first are one series.
type oldSum struct {
	first, last causal.Dot
	amount      causal.Amount
	generation  uint64
	began       uint32 // in Unix seconds
}

type oldFold struct {
	before uint64 // the first generation that it lacks
	amount string // in decimal
	steps  uint64 // of its series
	check  uint64
	began  uint32 // the latest at which any of its series did
	// Some lives of forked series, of the generations from lateFrom on, were in no fold before lateBefore.
	lateFrom, lateBefore uint64
}

// spans reports whether f may include a series.
func (f oldFold) spans(s oldSum) bool { return s.generation < f.before && s.began <= f.began }

func (f oldFold) total() *big.Int {
	if total, ok := new(big.Int).SetString(f.amount, 10); ok {
		return total
	}
	return new(big.Int)
}

// An oldPatch is a document's version, taken apart.
type oldPatch struct {
	text []byte // the JSON alone
	// live has an element for each value and empty object, which are all the parts that a patch has now.
	live     []bool
	counters []counterPart // that have not been cut
}

// parseOldPatch reads a decoded value. Its JSON may be followed by the running sums of its increments, and by parts that are in no field.
func parseOldPatch(v *oldVersion, value []byte) (p oldPatch, _ error) {
	leaves, rest, err := document.Leaves(value)
	if err != nil {
		return p, fmt.Errorf("%w: %v", errNoPatch, err)
	}
	p.text = value[:len(value)-len(rest)]
	var stays []string
	var scopes []causal.Scope
	for _, cut := range v.cuts {
		stay, described := cut.split()
		stays, scopes = append(stays, stay), append(scopes, described...)
	}
	isCut := func(part int) bool {
		return slices.ContainsFunc(stays, func(stay string) bool { return numbers(stay, part) })
	}

	r := codec.NewReader(rest)
	var sums map[uint64]oldSum // by their parts' numbers; the first increment of a series has none
	if r.More() {
		sums = map[uint64]oldSum{}
		for range r.Count(1) {
			number := r.Uint()
			sums[number] = readOldSum(r, v.Dot)
		}
	}
	for i, leaf := range leaves {
		if !leaf.Increment {
			described := slices.ContainsFunc(scopes, func(s causal.Scope) bool { return within(leaf.Path, s) })
			p.live = append(p.live, !isCut(i) && !described)
		} else if sum, spelled := sums[uint64(i)]; !isCut(i) {
			if !spelled {
				sum = oldSum{first: v.Dot, last: v.Dot, amount: causal.Amount{Low: leaf.Amount}, began: uint32(v.Time / 1000)}
			}
			p.counters = append(p.counters, counterPart{path: leaf.Path, kind: kindSum, sum: sum})
		}
	}
	folding := false
	for i := len(leaves); r.More() && r.Rest()[0] != 0; i++ { // after a zero comes a count of parts that were cut
		part := readCounterPart(r)
		if folding = folding || part.kind == kindSeal || part.kind == kindFold; !isCut(i) {
			p.counters = append(p.counters, part)
		}
	}
	for i := range p.counters {
		p.counters[i].by, p.counters[i].folding = causal.Version{Dot: v.Dot, Time: v.Time, Author: v.Author}, folding
	}
	if r.Failed() {
		return p, errNoPatch
	}
	return p, nil
}

var errNoPatch = fmt.Errorf("a version is no patch: %w", disk.ErrDamaged)

func readCounterPart(r *codec.Reader) (p counterPart) {
	kind := r.Uint()
	p.kind, p.flags, p.path = kind%partInterim, kind, string(r.Bytes())
	switch p.kind {
	case kindSum, kindOffset:
		p.sum = readOldSum(r, causal.ReadDot(r))
	case kindSeal:
		r.Uint()
	case kindFold, kindFoldOffset:
		p.fold = oldFold{r.Uint(), string(r.Bytes()), r.Uint(), r.Narrow(4), uint32(r.Uint()), r.Uint(), r.Uint()}
	default:
		r.Fail()
	}
	return p
}

func readOldSum(r *codec.Reader, last causal.Dot) oldSum {
	const wrapped = 1 << 32
	s := oldSum{first: causal.Dot{Origin: last.Origin, Counter: last.Counter - r.Uint()}, last: last}
	s.amount.Low, s.generation = r.Int(), r.Uint()
	began := r.Uint()
	if s.began = uint32(began); began&wrapped != 0 {
		s.amount.Wraps = r.Int()
	}
	return s
}
