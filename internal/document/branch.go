package document

import (
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Branch keeps one document's counters right while a branch of an origin is renamed (R15).
//
// A running sum that began before the fork goes on in both branches, and once it is two series, each includes what
// they share. So a correction takes that amount off the renamed series, and restores it as a sum of the old one.
// The other branch's next sum, if it has one, then supersedes that as it would any earlier sum.
type Branch struct {
	fork   causal.Fork
	shared latest // each such series, as it was at the fork
	// offsets has those of the renamed series that the record holds.
	offsets latest
	// paths has those of the record's counters, by their short forms.
	paths map[string]string
	// Spares, unless it is nil, reports whether a doubled dot keeps its name. So does an offset of its sum.
	Spares func(causal.Dot) bool
}

// NewBranch returns a Branch that has learned nothing.
func NewBranch(f causal.Fork) *Branch {
	return &Branch{fork: f, shared: latest{}, offsets: latest{}, paths: map[string]string{}}
}

// appendContinued adds to an edit's Sums the sum that it goes on from, which is of its own origin.
func appendContinued(b []byte, path string, s sum) []byte {
	return s.append(codec.AppendUint(codec.AppendBytes(b, path), s.last.Counter))
}

// continued yields each path and sum in an edit's Sums.
func continued(sums []byte, origin causal.Origin) iter.Seq2[string, sum] {
	return func(yield func(string, sum) bool) {
		for r := codec.NewReader(sums); r.More(); {
			path := string(r.Bytes())
			if s := readSum(r, causal.Dot{Origin: origin, Counter: r.Uint()}); r.Failed() || !yield(path, s) {
				return
			}
		}
	}
}

// shortPath returns a path, or its hash if that is shorter. No path begins as a hash does.
func shortPath(path string) string {
	const hashBytes = 1 + 8
	if len(path) <= hashBytes {
		return path
	}
	return string(codec.AppendFixed([]byte("#"), xxhash.Sum64String(path)))
}

// ShortSums returns an edit's Sums with hashes for its long paths, which may be a hundred times as long as the patch. Release 1.0 cannot learn from those.
func ShortSums(sums []byte) (short []byte) {
	for path, s := range continued(sums, 0) {
		short = appendContinued(short, shortPath(path), s)
	}
	return short
}

// Learn is given the Sums of the branch's edits, whole or short. It reports whether the document may need Corrections.
func (b *Branch) Learn(sums []byte) bool {
	for path, s := range continued(sums, b.fork.Origin) {
		if !b.fork.Doubles(s.last) {
			if b.shared.raise(shortPath(path), s); validPath(path) {
				b.paths[shortPath(path)] = path
			}
		}
	}
	return len(b.shared) > 0
}

// Rename is given each version in the record, decoded. It returns a new value for one whose offsets name dots of the branch.
func (b *Branch) Rename(stored causal.Version) (patch []byte) {
	v, err := parseVersion(stored)
	if err != nil {
		return nil
	}
	changed := false
	for i := range v.parts {
		p := &v.parts[i]
		if !p.seenByDot() && len(b.shared) > 0 {
			b.paths[shortPath(p.path)] = p.path
		}
		if p.kind == kindOffset && b.fork.Doubles(p.sum.last) && (b.Spares == nil || !b.Spares(p.sum.last)) {
			b.offsets.raise(p.path, p.sum)
			p.sum, changed = b.renamed(p.sum), true
		}
	}
	if !changed {
		return nil
	}
	return v.respelled(v.Value)
}

func (b *Branch) renamed(s sum) sum {
	s.first.Origin, s.last.Origin = b.fork.As, b.fork.As
	return s
}

// corrects reports whether v is one of the Corrections.
func (v *version) corrects() bool { return len(v.parts) > 0 && v.parts[0].restored }

// renamed returns the first dot of the renamed series, for a restored sum. Its offset is the correction's next part.
func (p *part) renamed() causal.Dot {
	for i := 1; i < len(p.of.parts); i++ {
		if &p.of.parts[i-1] == p {
			return p.of.parts[i].sum.first
		}
	}
	return causal.Dot{}
}

// Corrections returns the values of the versions to add, once every other has been renamed.
// Any number of replicas may add them.
func (b *Branch) Corrections() (values [][]byte) {
	var parts []part
	size := 0
	for _, key := range (sight{sums: b.shared}).series() {
		path, held := b.paths[key.path]
		if !held { // so nothing counts twice
			continue
		}
		shared := b.shared[key]
		parts = append(parts,
			part{field: field{path: path, kind: kindSum}, sum: shared, restored: true},
			part{field: field{path: path, kind: kindOffset}, sum: b.renamed(shared), loose: true})
		if b.offsets.covers(path, shared) { // a write has since replaced it, as part of the renamed series
			parts = append(parts, part{field: field{path: path, kind: kindOffset}, sum: shared, loose: true})
		}
		if size += 3 * (partBytes + len(path)); size > BytesMax/2 { // no value may pass BytesMax
			values, parts, size = append(values, appendCounters([]byte("null"), parts)), nil, 0
		}
	}
	if len(parts) > 0 {
		values = append(values, appendCounters([]byte("null"), parts))
	}
	return values
}

// setForeignApart gives w a context without the versions whose dots have come here as other edits', or are doubled and have yet to come, and returns those.
func (d *Document) setForeignApart(w *Write, seen causal.Context) (foreign causal.Context) {
	apart := map[causal.Marked]bool{}
	for _, s := range seen {
		m := causal.Marked{Dot: s.Dot, Mark: s.Mark}
		gone := w.Foreign != nil && w.Cover.Covers(s.Dot) && !d.record.Holds(s.Dot)
		if d.record.Mistaken(m) || gone && w.Foreign(m) || w.Forks.Doubles(s.Dot) && !w.Cover.Covers(s.Dot) {
			foreign, apart[m] = append(foreign, s), true
		}
	}
	w.Context = seen.Without(func(m causal.Marked) bool { return apart[m] || d.record.Mistaken(m) })
	return foreign
}

// checkArrived refuses a write that would replace a running sum which has not come (R23). That may be of a life
// that never comes, and its offset would then be taken off the increments that another life has made under the same dots.
func (d *draft) checkArrived() error {
	for _, s := range d.Context {
		if d.doc.record.Holds(s.Dot) || d.Cover.Covers(s.Dot) {
			continue
		}
		for p := range noted(s) {
			if p.kind == kindSum && d.scope.covers(p.path) {
				return fmt.Errorf("the write replaces increments of %q, and %w", p.path, causal.ErrTooFarAhead)
			}
		}
	}
	return nil
}

// carriers returns removals that take nothing, and make an edit wait for the copies that brought the sums which it replaces, or the offsets that it relies on (R3, R12).
// Nobody waits for their originals, so its offsets could otherwise reach a holder of another life first, and be renamed with that.
func (d *draft) carriers() (waits []causal.Replaced) {
	copies, dots := causal.Clock{}, d.reliedOn
	for key, s := range d.seen.sums {
		if d.scope.covers(key.path) {
			dots = append(dots, s.last)
		}
	}
	for _, dot := range dots {
		if carrier, _ := d.Cover.Carrier(dot); carrier != dot {
			copies.Raise(carrier)
		}
	}
	for _, carrier := range copies.Entries() {
		nothing, _ := causal.CutParts(1, func(int) bool { return false })
		waits = append(waits, causal.Replaced{Dot: carrier, Cut: nothing, Inherited: true})
	}
	return waits
}

// placeSums makes sure that the offsets of a write are of the series that its context saw, though there has been a fork.
// An offset has no mark, so it cannot be made for another branch.
func (d *draft) placeSums() error {
	for key := range sightOf(d.foreign).sums {
		if d.scope.covers(key.path) {
			return fmt.Errorf("the context saw increments of %q from another life of a machine that was resumed from a snapshot: %w", key.path, ErrReadAgain)
		}
	}
	for _, f := range d.Forks {
		for _, key := range d.seen.series() {
			if d.scope.covers(key.path) && key.first.Origin == f.As && key.first.Counter <= f.Common && !d.seeShared(key, f) {
				return fmt.Errorf("the context saw increments of %q before a fork was mended: %w", key.path, ErrReadAgain)
			}
		}
	}
	return nil
}

// seeShared is for a renamed series that began before the fork. Whoever saw that has seen what the branches
// share, which now counts in the old series. It reports whether the write replaces that too, or need not.
func (d *draft) seeShared(renamed series, f causal.Fork) bool {
	old := series{renamed.path, causal.Dot{Origin: f.Origin, Counter: renamed.first.Counter}}
	e := d.doc.counterAt(old.path).entry(old.first)
	for _, p := range e.parts {
		if p.restored && p.renamed() == renamed.first {
			d.seen.sums.raise(old.path, p.sum)
		}
	}
	_, seen := d.seen.sums[old]
	return seen || e.sum == nil || !e.live() || e.offset != nil && e.offset.sum.last.Counter >= f.Common
}
