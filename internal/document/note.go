package document

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// contextBytesMax keeps a context within an HTTP header. One that has no room for all that was seen says so (R23).
const contextBytesMax = 512 << 10

// A note is what a context says of a version beside its dot. It is empty only if the dot
// says all, so that the version may be removed whole. Otherwise it begins with one of these.
const (
	// noteSpelled is followed by any offsets that the context carries, by the sums and folds that were seen, and then perhaps by a zero and the sums that were seen in part.
	noteSpelled = "\x00"
	// noteUnspelled stands for all those of its version, whose amounts a write takes from the record.
	noteUnspelled = "\x01"
	// noteShort stands for its version and for others that are not named, and is followed by their summary, if it came from a read.
	// Its zero ends the note for release 1.0.
	noteShort = "\x02\x00"
)

// standIn follows the path of an object whose marker stands for others that its writer has not seen. The writer's note has that as a sum
// which was seen in part, so its context can replace the marker with an object, but cannot remove it. No field has this name.
const standIn = "/$"

// noteOf returns the spelled note of a version, with the sums and folds that were seen.
func noteOf(parts []part, seen func(*part) bool) string {
	var note []byte
	for i := range parts {
		if p := &parts[i]; !p.seenByDot() {
			if note == nil {
				note = []byte(noteSpelled)
			}
			if (p.kind == kindSum || p.kind == kindFold) && seen(p) {
				note = p.append(note)
			}
		}
	}
	return string(note)
}

// ownNote returns the note of a patch for its own writer, who has seen only in part each sum that includes another client's increments.
// The note leaves out the amount of such a sum, which nothing needs, and which the writer may have no right to read.
func ownNote(parts []part, inherited map[string]bool) string {
	parts = slices.Clone(parts)
	for i := range parts {
		if inherited[parts[i].path] {
			parts[i].sum.amount = amount{}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(inherited)) {
		if strings.HasSuffix(path, standIn) {
			parts = append(parts, part{field: field{path: path, kind: kindSum}})
		}
	}
	note := noteOf(parts, func(p *part) bool { return !inherited[p.path] })
	if shared := noteOf(parts, func(p *part) bool { return inherited[p.path] }); len(shared) > len(noteSpelled) {
		note += shared
	}
	return note
}

func spelled(s causal.Seen) bool { return s.Note == "" || s.Note[:1] == noteSpelled }

// noted yields each sum and fold that s spells out, and whether it was seen only in part.
func noted(s causal.Seen) func(func(part, bool) bool) {
	return func(yield func(part, bool) bool) {
		for p, shared := range spelledParts(s) {
			if p.kind != kindOffset && !yield(p, shared) {
				return
			}
		}
	}
}

// spelledParts is noted with the offsets too.
func spelledParts(s causal.Seen) func(func(part, bool) bool) {
	return func(yield func(part, bool) bool) {
		if s.Note == "" || !spelled(s) {
			return
		}
		shared := false
		for r := codec.NewReader([]byte(s.Note[1:])); r.More(); {
			if r.Rest()[0] == 0 {
				r.Uint()
				shared = true
			} else if p := readPart(r, s.Dot); r.Failed() || !yield(p, shared) {
				return
			}
		}
	}
}

func fits(ctx causal.Context) bool {
	size := seenBytes * len(ctx)
	for _, s := range ctx {
		size += len(s.Note)
	}
	return size <= contextBytesMax
}

// fit cuts ctx down to contextBytesMax, in place. Room goes to every dot, and then to the notes, in the order of their places.
func fit(ctx causal.Context, order func(i, j int) int) causal.Context {
	if fits(ctx) {
		return ctx
	}
	room := contextBytesMax - seenBytes*len(ctx)
	short := func() causal.Context {
		ctx[0].Note = noteShort
		return causal.Context{ctx[0]}
	}
	if room < 0 {
		return short()
	}
	places := make([]int, len(ctx))
	for i := range places {
		places[i] = i
	}
	slices.SortStableFunc(places, order)
	for _, i := range places {
		if s := &ctx[i]; len(s.Note) <= max(room, len(noteUnspelled)) || !spelled(*s) {
			room -= len(s.Note)
		} else if hasShared(*s) { // which the record cannot tell
			return short()
		} else {
			*s = withoutOffsets(*s)
			s.Note = noteUnspelled
		}
	}
	return ctx
}

func hasShared(s causal.Seen) bool {
	for _, shared := range noted(s) {
		if shared {
			return true
		}
	}
	return false
}

// spellOut returns a context with all that it had no room for, as far as the record still shows that.
func (d *Document) spellOut(ctx causal.Context) causal.Context {
	if !slices.ContainsFunc(ctx, func(s causal.Seen) bool { return !spelled(s) }) {
		return ctx
	}
	ctx = slices.Clone(d.expand(ctx))
	for i, s := range ctx {
		at, held := slices.BinarySearchFunc(d.versions, s.Dot, func(v *version, dot causal.Dot) int { return v.Dot.Compare(dot) })
		if held && s.Note == noteUnspelled && !d.versions[at].idle && !s.Mark.Differs(d.versions[at].Mark()) {
			// A sum that is cut may have been seen before that. If it was not, what had cut it was.
			ctx[i].Note = noteOf(d.versions[at].parts, func(p *part) bool { return !p.cut || p.kind != kindSum || !d.counterAt(p.path).hasReplaced(p.sum) })
		}
	}
	return ctx
}

// checkExact refuses a write that would replace something of which its context, though spelled out, cannot say how much was seen (R23).
func (d *draft) checkExact(ctx causal.Context, fields []field) error {
	for key, shared := range d.seen.shared {
		if object, marker := strings.CutSuffix(key.path, standIn); marker && d.scope.covers(key.path) {
			return fmt.Errorf("the context's empty object at %q stands for others that it has not seen: %w", object, ErrReadAgain)
		} else if marker && !d.Cover.Covers(shared.last) && slices.ContainsFunc(fields, func(f field) bool { return f.path == object }) {
			return causal.ErrTooFarAhead // a read here would not have seen what the marker that it cuts stood for
		} else if d.scope.covers(key.path) && !d.seen.sums.covers(key.path, shared) && !d.doc.counterAt(key.path).hasReplaced(shared) {
			return fmt.Errorf("the context's increment of %q went into one sum with others that it has not seen: %w", key.path, ErrReadAgain)
		}
	}
	gone, unknown := causal.Clock{}, false // of each origin, the last version whose sums are not known
	for _, s := range ctx {
		if !spelled(s) {
			gone.Raise(s.Dot)
			unknown = unknown || s.Note != noteUnspelled || !d.Cover.Delivered(s.Dot) || d.doc.record.Holds(s.Dot) || d.doc.partial
		}
	}
	if unknown && slices.ContainsFunc(fields, mayReplace) || len(gone) > 0 && d.replacesAnySeries(gone) {
		return fmt.Errorf("the context had no room for all that it saw, and this replica no longer holds just that; if that keeps happening, pause the document's other writers: %w", ErrReadAgain)
	}
	return nil
}

// mayReplace reports whether a field of a patch may take the place of anything. An object does so of a value, which this replica may lack.
func mayReplace(f field) bool {
	return f.kind == kindValue || f.kind == kindNull || f.kind != kindIncrement && f.path != ""
}

// replacesAnySeries reports whether the write replaces a counter that may have a series which began within a clock.
func (d *draft) replacesAnySeries(within causal.Clock) bool {
	begun := func(e entry) bool { return within.Covers(e.whole().first) }
	for path, n := range d.doc.nodes {
		if c := n.counter; c != nil && d.scope.covers(path) && (c.horizon > 0 || slices.ContainsFunc(c.entries, begun)) {
			return true
		}
	}
	return false
}
