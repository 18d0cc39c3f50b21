package document

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// seenBytes is about what it takes to name a version.
const seenBytes = 26

// Context returns what a reader of d has seen: a dot for each patch that still has a part.
func (d *Document) Context(stable causal.Clock) causal.Context {
	ctx, times := d.wholeContext(stable)
	if len(ctx) > namedMax && !fits(ctx) {
		return d.summarized(ctx)
	}
	// The latest sums are the likeliest to go on, and so to be gone from the record when the context is used.
	return fit(ctx, func(i, j int) int { return cmp.Compare(times[j], times[i]) })
}

// wholeContext is Context at any length, with the time of each of its versions.
func (d *Document) wholeContext(stable causal.Clock) (_ causal.Context, times []int64) {
	record := causal.Record{Versions: make([]causal.Version, 0, len(d.versions))}
	parsed, times := make([]*version, 0, len(d.versions)), make([]int64, 0, len(d.versions))
	read := d.versions
	for _, v := range d.record.Versions {
		if v.Tombstone {
			parsed = append(parsed, &version{})
		} else if len(read) == 0 {
			break
		} else {
			parsed, read = append(parsed, read[0]), read[1:]
		}
		record.Versions, times = append(record.Versions, v), append(times, v.Time)
	}
	ctx, room := record.Context(stable), notedOffsetBytesMax
	if d.partial && len(ctx) > 0 {
		last := ctx[len(ctx)-1].Dot
		ctx = ctx.Without(func(a causal.Marked) bool { return d.leavesOut(a.Dot, last) })
	}
	ctx.ShareRoom(causal.LineMax)
	for i, v := range parsed {
		s := &ctx[i]
		if s.Note = noteOf(v.parts, func(p *part) bool { return !p.cut }); v.idle {
			s.Note, s.Truncated = noteSpelled, true // since its offsets are not at hand
		}
		room = noteOffsets(s, v, room)
	}
	return ctx, times
}

// leavesOut reports whether the record may have a version that a partial read has not reached. A patch that
// was read may have cut only some of it and still name it as an ancestor, which a write would take for seen.
func (d *Document) leavesOut(dot, lastRead causal.Dot) bool {
	given := d.record.Versions
	return dot.Compare(lastRead) > 0 && (d.record.Holds(dot) || d.more && dot.Compare(given[len(given)-1].Dot) > 0)
}

// A sight is a context, arranged for looking things up.
type sight struct {
	dots map[causal.Dot]bool // ancestors too
	// partly has the ancestors that are known only by what a patch cut from them before they had come (R21).
	partly map[causal.Dot]causal.Cut
	sums   latest
	// shared has the sums in which the writer's own increment followed others that it had not seen.
	shared latest
	folds  []seenFold
}

type seenFold struct {
	path string
	fold fold
	by   causal.Dot
}

func sightOf(ctx causal.Context) sight {
	seen := sight{dots: make(map[causal.Dot]bool, len(ctx)), partly: map[causal.Dot]causal.Cut{}, sums: latest{}, shared: latest{}}
	for _, s := range ctx {
		seen.dots[s.Dot] = true
		for _, a := range s.Ancestors {
			seen.add(a)
		}
		for p, shared := range noted(s) {
			if p.kind == kindFold {
				seen.folds = append(seen.folds, seenFold{p.path, *p.fold, s.Dot})
			} else if shared {
				seen.shared.raise(p.path, p.sum)
			} else {
				seen.sums.raise(p.path, p.sum)
			}
		}
	}
	return seen
}

func (s sight) add(a causal.Ancestor) {
	if a.Cut == "" {
		s.dots[a.Dot] = true
	} else {
		s.partly[a.Dot], _ = s.partly[a.Dot].With(a.Cut)
	}
}

// isLatest reports whether a sum that s has seen, wholly or in part, says more of its series than the others.
func (s sight) isLatest(p part, shared bool) bool {
	key := series{p.path, p.sum.first}
	if shared {
		return s.shared[key] == p.sum && !s.sums.covers(p.path, p.sum)
	}
	return s.sums[key] == p.sum
}

// supersedes reports whether s says all that another context does of a sum.
func (s sight) supersedes(p part, shared bool) bool {
	return s.sums.covers(p.path, p.sum) || shared && s.shared.covers(p.path, p.sum)
}

// series returns those that have been seen, in a fixed order.
func (s sight) series() []series {
	return slices.SortedFunc(maps.Keys(s.sums), func(a, b series) int {
		return cmp.Or(strings.Compare(a.path, b.path), a.first.Compare(b.first))
	})
}

// written returns the context that has seen the drafted edit, which comes first, and all that
// the edit's own context had. What it cuts, or has gone from the record, becomes the edit's ancestors, of which
// there are only so many. So a client can patch for ever without reading, and its context stays small.
func (d *draft) written(mine *version, kept map[causal.Dot]bool, replaces []causal.Replaced) causal.Context {
	ctx := causal.Context{{Dot: d.Dot, Tombstone: mine.Tombstone, Own: true, Note: ownNote(mine.parts, d.inherited)}}
	passedOn := sightOf(ctx)
	var parents causal.Context
	room := causal.AncestorsMax
	namedLast, marked := lastPlaces(d.Context), maps.Clone(d.inherited)
	for i, s := range d.Context {
		needed, ended := kept[s.Dot] || !spelled(s), false
		for p, shared := range noted(s) {
			if d.scope.covers(p.path) || p.kind == kindSum && (!d.seen.isLatest(p, shared) || passedOn.supersedes(p, shared)) {
				continue
			}
			if strings.HasSuffix(p.path, standIn) { // which no room may drop, though once for each object is enough
				needed, marked[p.path] = needed || !marked[p.path], true
				continue
			}
			needed, ended = needed || d.doc.counterAt(p.path).counts(p), true
		}
		// A sum that another edit has replaced here may still count elsewhere, and an ancestor cannot name it.
		if ended = ended && !needed && room > 0; ended {
			room--
		}
		// Later patches must cut each ancestor that is still to come, or whose removal is, so those must not be crowded out.
		// One version is enough to name each, or the context would keep every patch that is made meanwhile.
		awaited := func(a causal.Ancestor) bool {
			return !d.Cover.Delivered(s.Dot) || !d.Cover.Delivered(a.Dot) && namedLast[a.Dot] == i
		}
		if needed || ended || slices.ContainsFunc(s.Ancestors, awaited) {
			ctx = append(ctx, s)
		}
		if _, cut := slices.BinarySearchFunc(replaces, s.Dot, func(p causal.Replaced, dot causal.Dot) int { return p.Dot.Compare(dot) }); cut && d.scope.replaces() || !needed {
			parents = append(parents, withoutOffsets(s))
		}
	}
	for _, s := range d.foreign {
		parents = append(parents, withoutOffsets(s))
	}
	ctx[0].Ancestors, ctx[0].Truncated = parents.Lineage(causal.AncestorsMax)
	offsetRoom := notedOffsetBytesMax
	if d.WriteOnly { // who may have no right to the amounts
		offsetRoom = 0
	}
	noteOffsets(&ctx[0], mine, offsetRoom)
	if d.Patch != nil { // which may have left some of their fields
		ctx = append(ctx, d.foreign...)
	}
	ctx[1:].ShareRoom(causal.LineMax)
	return fit(ctx, cmp.Compare)
}

// lastPlaces returns, for each dot that a context names, the place of the last version that has it or is it.
func lastPlaces(ctx causal.Context) map[causal.Dot]int {
	places := make(map[causal.Dot]int, len(ctx))
	for i, s := range ctx {
		places[s.Dot] = i
		for _, a := range s.Ancestors {
			places[a.Dot] = i
		}
	}
	return places
}
