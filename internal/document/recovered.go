package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Outlived returns the cuts that a recovered patch must add, since an edit between it and its ancestors is lost (R29).
// They take the parts at its paths that those still show. value is that of the patch's version, decoded, and written is its answer.
//
// There are none if the patch may have seen a version of another origin that cover lacks. That may be what had cut those parts,
// and a member can have the patch's original without it, so the two would differ for good if it never came.
func (d *Document) Outlived(value []byte, written causal.Context, cover causal.Cover) (cuts []causal.Replaced) {
	fields, _, err := parsePatch(value)
	missingOther := func(s causal.Seen) bool { return s.Dot.Origin != written[0].Dot.Origin && !cover.Covers(s.Dot) }
	if err != nil || written[0].Note == noteShort || slices.ContainsFunc(written, missingOther) {
		return nil
	}
	scope, line := scopeOf(fields), written[0].Ancestors
	for _, v := range d.versions {
		taken := func(p part) bool { return !p.dead && p.seenByDot() && scope.covers(p.path) }
		named := func(a causal.Ancestor) bool {
			return a.Cut == "" && a.Marked == causal.Marked{Dot: v.Dot, Mark: v.Mark()}
		}
		if slices.ContainsFunc(line, named) && slices.ContainsFunc(v.parts, taken) {
			cut, _ := causal.CutParts(len(v.parts)+v.dropped, func(i int) bool { return i < len(v.parts) && taken(v.parts[i]) })
			cuts = append(cuts, causal.Replaced{Dot: v.Dot, Mark: v.Mark(), Cut: cut, Unseen: true, Inherited: true})
		}
	}
	return cuts
}

// unstable reports whether a version that is here is not yet known to be everywhere. A write could then be recovered without it (R12).
func (d *draft) unstable(dot causal.Dot) bool {
	carrier, _ := d.Cover.Carrier(dot)
	return d.Cover.Clock.Covers(carrier) && !d.Stable.Covers(carrier)
}

// What a write repeats counts towards no limit, so it has bounds of its own. While any member is away nothing is stable, and every write may go up to them.
const (
	// repeatedCutBytesMax is about twice the least that an edit takes.
	repeatedCutBytesMax = 256
	// repeatedOffsetBytesMax is for a whole batch, which must still fit in a frame.
	repeatedOffsetBytesMax = 2 << 20
)

// repeatCuts cuts again from the nearest ancestors, if a current read has seen another origin's patch that may yet be lost (R21).
// A recovery can make up only for those of the write's own origin.
func (d *draft) repeatCuts(kept map[causal.Dot]bool) (repeats []causal.Replaced) {
	doubted := func(s causal.Seen) bool { return s.Dot.Origin != d.Dot.Origin && d.unstable(s.Dot) }
	if !d.Repeats || !d.scope.replaces() || !slices.ContainsFunc(d.Context, doubted) || !d.current() {
		return nil
	}
	described, room := causal.CutDescribed(d.scope.descriptions()...), repeatedCutBytesMax
	for _, a := range nearestFirst(d.Context) {
		cut, held := d.cutBefore[a.Dot]
		if _, done := kept[a.Dot]; !held && (done || !d.seen.dots[a.Dot]) {
			continue
		} else if !held {
			cut, kept[a.Dot] = described, false
		}
		delete(d.cutBefore, a.Dot)
		if size := seenBytes + len(cut); size <= room {
			repeats = append(repeats, causal.Replaced{Dot: a.Dot, Mark: a.Mark, Cut: cut, Unseen: !d.Cover.Delivered(a.Dot), Inherited: !held})
			room, d.repeatedBytes = room-size, d.repeatedBytes+size
		}
	}
	return repeats
}

// repeatOffsets returns the offsets that a write has seen in the counters which it replaces, and that may yet be lost (R23).
// It is given what else is in the edit, and keeps to half of each limit, so that no write is refused for them.
func (d *draft) repeatOffsets(textBytes int, offsets []part) (repeats []part) {
	if !d.Repeats || !d.scope.replaces() {
		return nil
	}
	room := min(BytesMax/2, ownMemoryMax/2-d.doc.memory) - textBytes
	for _, p := range offsets {
		room -= partBytes + len(p.path)
	}
	share := repeatedOffsetBytesMax / (d.Others + 1)
	var paths []string
	for path, n := range d.doc.nodes {
		if n.counter != nil && d.scope.covers(path) {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	for _, path := range paths {
		c := d.doc.counterAt(path)
		for _, e := range c.entries {
			if e.generation() < c.open { // it may be in a fold of release 1.0
				continue
			} else if repeat, wanted := d.repeatOffset(e, room > partBytes+len(path) && share > len(path)+sumBytesMax); wanted {
				share -= len(repeat.append(nil))
				repeats, room = append(repeats, repeat), room-partBytes-len(path)
			}
		}
	}
	d.repeatedBytes += len(appendCounters(nil, repeats)) + len(ownNote(repeats, nil))
	return repeats
}

// repeatOffset does that for one series. It spends the earlier repeats, so that they do not pile up.
func (d *draft) repeatOffset(e entry, hasRoom bool) (_ part, wanted bool) {
	seen := func(p *part) bool {
		return p.kind == kindOffset && d.seen.dots[p.of.Dot] && !p.interim && !p.of.corrects()
	}
	var greatest *part
	for _, p := range e.parts {
		if seen(p) {
			greatest = greater(greatest, p)
		}
	}
	if greatest == nil || d.seen.sums.covers(greatest.path, greatest.sum) { // it has an offset of its own
		return part{}, false
	}
	wanted = hasRoom && d.unstable(greatest.of.Dot)
	relies := wanted
	for _, p := range e.parts {
		if seen(p) && p.repeated && (p != greatest || wanted) {
			d.spent[p], relies = true, true
		}
	}
	if relies {
		d.needed[greatest.of], d.reliedOn = true, append(d.reliedOn, greatest.of.Dot)
	}
	return part{field: greatest.field, sum: greatest.sum, loose: greatest.loose, repeated: true}, wanted
}

// Overtaken reports whether a series that an edit goes on with has a sum here which lies between that edit and
// the sum before it. Only another life of its origin can have made that (R15). sums are the edit's Sums.
func (d *Document) Overtaken(sums []byte, edit causal.Dot) bool {
	for path, from := range continued(sums, edit.Origin) {
		between := func(p *part) bool {
			return !p.interim && !p.of.corrects() && from.last.Counter < p.sum.last.Counter && p.sum.last.Counter < edit.Counter
		}
		if slices.ContainsFunc(d.counterAt(path).entry(from.first).parts, between) {
			return true
		}
	}
	return false
}

// Continues reports whether a series that an edit of some origin goes on with is here under another name too. sums are the edit's Sums.
func (d *Document) Continues(sums []byte, origin, as causal.Origin) bool {
	for path, from := range continued(sums, origin) {
		if len(d.counterAt(path).entry(causal.Dot{Origin: as, Counter: from.first.Counter}).parts) > 0 {
			return true
		}
	}
	return false
}

// GoesOnFrom returns the dots of the sums that an edit of some origin goes on from, given its Sums.
func GoesOnFrom(sums []byte, origin causal.Origin) (dots []causal.Dot) {
	for _, from := range continued(sums, origin) {
		dots = append(dots, from.last)
	}
	return dots
}
