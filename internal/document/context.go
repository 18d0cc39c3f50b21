package document

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// contextBytesMax keeps a context within an HTTP header. One that leaves versions
// out is safe: a write with it leaves those, and the next read names them.
const contextBytesMax = 512 << 10

// seenBytes is about what it takes to name a version.
const seenBytes = 20

// Context returns what a reader of d has seen: a dot for each patch that still has a part.
func (d *Document) Context(stable causal.Clock) causal.Context {
	record := causal.Record{Versions: make([]causal.Version, 0, len(d.versions))}
	notes := make([]string, 0, len(d.versions))
	named := make(map[causal.Dot]bool, len(d.record.Versions))
	for _, v := range d.record.Versions {
		named[v.Dot] = true
	}
	read, room := d.versions, contextBytesMax
	for _, v := range d.record.Versions {
		note := ""
		if !v.Tombstone {
			if len(read) == 0 {
				break
			}
			note, read = noteOf(read[0].parts, func(*part) bool { return true }, room), read[1:]
		}
		if room -= seenBytes + len(note); room < 0 {
			break
		}
		seen := causal.Version{Dot: v.Dot, Time: v.Time, Tombstone: v.Tombstone}
		for _, a := range v.Ancestors {
			if !named[a.Dot] { // most are still in the record, or another version's too
				seen.Ancestors, named[a.Dot] = append(seen.Ancestors, a), true
			}
		}
		record.Versions, notes = append(record.Versions, seen), append(notes, note)
	}
	ctx := record.Context(stable)
	for i := range ctx {
		ctx[i].Note = notes[i]
	}
	return ctx
}

// noteOf returns what a context says of a version beside its dot: a byte that says that it has counters, and those of its
// sums and folds that were seen. It is empty only if the dot says all, so that the version may be removed whole.
func noteOf(parts []part, seen func(*part) bool, room int) string {
	var note []byte
	for i := range parts {
		if p := &parts[i]; !p.seenByDot() {
			if note == nil {
				note = []byte{0}
			}
			if (p.kind == kindSum || p.kind == kindFold) && !p.cut && seen(p) && len(note) < room/2 {
				note = p.append(note)
			}
		}
	}
	return string(note)
}

// noted yields each sum and fold that s has a note of.
func noted(s causal.Seen) func(func(part) bool) {
	return func(yield func(part) bool) {
		if s.Note == "" {
			return
		}
		for r := codec.NewReader([]byte(s.Note[1:])); r.More(); {
			if p := readPart(r, s.Dot); r.Failed() || !yield(p) {
				return
			}
		}
	}
}

// A sight is a context, arranged for looking things up.
type sight struct {
	dots  map[causal.Dot]bool // ancestors too
	sums  latest
	folds []seenFold
}

type seenFold struct {
	path string
	fold fold
	by   causal.Dot
}

func sightOf(ctx causal.Context) sight {
	seen := sight{dots: make(map[causal.Dot]bool, len(ctx)), sums: latest{}}
	for _, s := range ctx {
		seen.dots[s.Dot] = true
		for _, a := range s.Ancestors {
			seen.dots[a.Dot] = true
		}
		for p := range noted(s) {
			if p.kind == kindFold {
				seen.folds = append(seen.folds, seenFold{p.path, *p.fold, s.Dot})
			} else {
				seen.sums.raise(p.path, p.sum)
			}
		}
	}
	return seen
}

// series returns those that have been seen, in a fixed order.
func (s sight) series() []series {
	return slices.SortedFunc(maps.Keys(s.sums), func(a, b series) int {
		return cmp.Or(strings.Compare(a.path, b.path), a.first.Compare(b.first))
	})
}

// written returns the context that has seen the drafted edit, which comes first, and all that
// the edit's own context had. What has gone from the record becomes the edit's ancestors, of which
// there are only so many. So a client can patch for ever without reading, and its context stays small.
func (d *draft) written(mine *version, kept map[causal.Dot]bool) causal.Context {
	// A sum that holds increments which the writer never saw is not the writer's to replace.
	ownOnly := func(p *part) bool { return !d.inherited[p.path] }
	ctx := causal.Context{{Dot: d.Dot, Tombstone: mine.Tombstone, Own: true, Note: noteOf(mine.parts, ownOnly, contextBytesMax)}}
	passedOn := sightOf(ctx).sums
	var gone causal.Context
	room := causal.AncestorsMax
	for _, s := range d.Context {
		needed, ended := kept[s.Dot], false
		for p := range noted(s) {
			if d.scope.covers(p.path) || p.kind == kindSum && (d.seen.sums[series{p.path, p.sum.first}] != p.sum || passedOn.covers(p.path, p.sum)) {
				continue
			}
			needed, ended = needed || d.doc.counterAt(p.path).counts(p), true
		}
		// A sum that another edit has replaced here may still count elsewhere, and an ancestor cannot name it.
		if ended = ended && !needed && room > 0; ended {
			room--
		}
		// Whoever reads the edit here takes its ancestors as seen, so they must have been delivered.
		// The writer has seen the others too, and keeps them under the version that named them.
		delivered := slices.DeleteFunc(slices.Clone(s.Ancestors), func(a causal.Marked) bool { return !d.Cover.Delivered(a.Dot) })
		// A tombstone that this edit has overtaken is kept too, so that a later one can wait for it.
		overtaken := s.Tombstone && s.Own && !d.Cover.Delivered(s.Dot)
		if needed || ended || overtaken || len(delivered) < len(s.Ancestors) {
			ctx = append(ctx, s)
		}
		if !needed {
			s.Ancestors = delivered
			gone = append(gone, s)
		}
	}
	ctx[0].Ancestors = gone.Lineage()
	return ctx
}
