package document

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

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
	// unsure has each that the branch is first known to go on with after a gap, as it was then.
	unsure latest
	// floors has the last sum of some of those that is known to be from before the fork.
	floors latest
	// offsets has those of the renamed series that the record holds.
	offsets latest
	// paths has those of the record's counters, by their short forms.
	paths map[string]string
	// Renames reports whether an offset, in the version with some dot, takes the new name of its sum's last. At first, all doubled ones do.
	Renames func(last, in causal.Dot) bool
	// Lost is nil unless the branch's edits are copies, so that some may be missing. It reports
	// whether a sum that they go on from may be the branch's own. The old series must not get that.
	Lost func(last causal.Dot) bool
}

// NewBranch returns a Branch that has learned nothing.
func NewBranch(f causal.Fork) *Branch {
	return &Branch{fork: f, shared: latest{}, unsure: latest{}, floors: latest{}, offsets: latest{}, paths: map[string]string{}, Renames: func(last, _ causal.Dot) bool { return f.Doubles(last) }}
}

// appendContinued adds to an edit's Sums the sum that it goes on from, which is of its own origin.
func appendContinued(b []byte, path string, s sum) []byte {
	return s.append(codec.AppendUint(codec.AppendBytes(b, path), s.last.Counter))
}

// continued yields each path and sum in an edit's Sums.
func continued(sums []byte, origin causal.Origin) iter.Seq2[string, sum] {
	return func(yield func(string, sum) bool) {
		for path, s := range sumsOf(sums, origin) {
			if !strings.HasPrefix(path, anchorPrefix) && !strings.HasPrefix(path, floorPrefix) && !yield(path, s) {
				return
			}
		}
	}
}

// anchorPrefix and a mark take the place of a path in the Sums of a copy, for an earlier edit of its branch. No path begins so.
const anchorPrefix = "@"

// floorPrefix comes before a short path there, for a sum that the copy's maker had, earlier than the missing one that the edit goes on from.
const floorPrefix = "<"

// WithFloors returns the Sums of an edit of some origin with the latest such sum that d has of each series.
func (d *Document) WithFloors(sums []byte, origin causal.Origin) []byte {
	for path, from := range continued(sums, origin) {
		for _, p := range slices.Backward(d.counterAt(path).entry(from.first).parts) {
			if p.sum.last.Counter < from.last.Counter {
				sums = appendContinued(slices.Clip(sums), floorPrefix+shortPath(path), p.sum)
				break
			}
		}
	}
	return sums
}

// WithAnchor returns an edit's Sums with such an edit, which has a hash.
func WithAnchor(sums []byte, anchor causal.Marked) []byte {
	return appendContinued(slices.Clip(sums), string(anchor.Mark.Append([]byte(anchorPrefix))), sum{first: anchor.Dot, last: anchor.Dot})
}

// Anchors returns those in the Sums of an edit of some origin.
func Anchors(sums []byte, origin causal.Origin) (anchors []causal.Marked) {
	for path, s := range sumsOf(sums, origin) {
		if mark, found := strings.CutPrefix(path, anchorPrefix); found {
			anchors = append(anchors, causal.Marked{Dot: s.last, Mark: causal.ReadMark(codec.NewReader([]byte(mark)), true)})
		}
	}
	return anchors
}

// sumsOf is continued, with the anchors and floors.
func sumsOf(sums []byte, origin causal.Origin) iter.Seq2[string, sum] {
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
	for path, s := range sumsOf(sums, 0) {
		if strings.HasPrefix(path, floorPrefix) {
			short = appendContinued(short, path, s)
		} else if !strings.HasPrefix(path, anchorPrefix) {
			short = appendContinued(short, shortPath(path), s)
		}
	}
	return short
}

// Learn is given the Sums of the branch's edits, whole or short. It reports whether the document may need Corrections.
func (b *Branch) Learn(sums []byte) bool {
	for path, s := range continued(sums, b.fork.Origin) {
		key := series{shortPath(path), s.first}
		_, shared := b.shared[key]
		_, unsure := b.unsure[key]
		switch gap := b.Lost != nil && !b.fork.Doubles(s.first) && (b.fork.Doubles(s.last) || b.Lost(s.last)); {
		case gap && !shared && !unsure:
			b.unsure[key] = s
		case gap || b.fork.Doubles(s.last):
			continue
		default:
			b.shared.raise(key.path, s)
		}
		if validPath(path) {
			b.paths[key.path] = path
		}
	}
	return len(b.shared)+len(b.unsure) > 0
}

// LearnFloors is Learn for the floors in a copy's Sums. They can be trusted only where the fork's place is no guess.
func (b *Branch) LearnFloors(sums []byte) {
	for path, s := range sumsOf(sums, b.fork.Origin) {
		if path, found := strings.CutPrefix(path, floorPrefix); found && !b.fork.Doubles(s.last) {
			b.floors.raise(path, s)
		}
	}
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
		if !p.seenByDot() && len(b.shared)+len(b.unsure) > 0 {
			b.paths[shortPath(p.path)] = p.path
		}
		if _, unsure := b.unsure[series{shortPath(p.path), p.sum.first}]; unsure && p.restored && p.renamed().Origin == b.fork.As {
			b.shared.raise(shortPath(p.path), p.sum) // as whoever renamed the branch's originals had found
		}
		if p.kind == kindOffset && b.Renames(p.sum.last, v.Dot) {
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
func (v *version) corrects() bool {
	return len(v.parts) > 0 && (v.parts[0].restored || v.parts[0].interim)
}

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
	all := maps.Clone(b.unsure)
	maps.Copy(all, b.shared)
	for _, key := range (sight{sums: all}).series() {
		path, held := b.paths[key.path]
		if !held { // so nothing counts twice
			continue
		}
		shared := all[key]
		_, sure := b.shared[key]
		if sure {
			parts = append(parts, part{field: field{path: path, kind: kindSum}, sum: shared, restored: true})
		}
		parts = append(parts, part{field: field{path: path, kind: kindOffset}, sum: b.renamed(shared), loose: true, interim: !sure})
		// A write may since have replaced what they share, as part of the renamed series.
		if known := cmp.Or(b.shared[key], b.floors[key]); known != (sum{}) && b.offsets.covers(path, shared) {
			parts = append(parts, part{field: field{path: path, kind: kindOffset}, sum: known, loose: true})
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
		if d.isForeign(w, m) {
			foreign, apart[m] = append(foreign, s), true
		}
	}
	w.Context = seen.Without(func(m causal.Marked) bool { return apart[m] || d.record.Mistaken(m) })
	return foreign
}

func (d *Document) isForeign(w *Write, m causal.Marked) bool {
	gone := w.Foreign != nil && w.Cover.Covers(m.Dot) && !d.record.Holds(m.Dot)
	return d.record.Mistaken(m) || gone && w.Foreign(m) || w.Forks.Doubles(m.Dot) && !w.Cover.Covers(m.Dot)
}

// seeBehind takes in the versions that were set apart. Their lines go back to what the branches share, which the write replaces here (R29).
func (d *draft) seeBehind(foreign causal.Context) {
	d.foreign = foreign
	for _, s := range foreign {
		for _, a := range s.Ancestors {
			if !d.doc.isForeign(&d.Write, a.Marked) {
				d.seen.add(a)
				d.behind = append(d.behind, a)
			} else if !slices.Contains(d.foreignBehind, a) {
				d.foreignBehind = append(d.foreignBehind, a)
			}
		}
	}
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
		waits = append(waits, causal.Wait(causal.Marked{Dot: carrier}))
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
		f = f.Branch()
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
