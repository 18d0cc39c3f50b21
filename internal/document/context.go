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
	notes, times := make([]string, 0, len(d.versions)), make([]int64, 0, len(d.versions))
	read := d.versions
	for _, v := range d.record.Versions {
		note, truncated := "", v.Truncated
		if !v.Tombstone {
			if len(read) == 0 {
				break
			}
			if note = noteOf(read[0].parts, func(p *part) bool { return !p.cut }); read[0].idle {
				note = noteSpelled
			}
			truncated, read = truncated || replacesSums(read[0].parts), read[1:]
		}
		seen := causal.Version{Dot: v.Dot, Time: v.Time, Hash: v.Hash, Tombstone: v.Tombstone, Ancestors: v.Ancestors, Truncated: truncated}
		record.Versions, notes, times = append(record.Versions, seen), append(notes, note), append(times, v.Time)
	}
	ctx := record.Context(stable)
	ctx.ShareRoom(causal.LineMax)
	for i := range ctx {
		ctx[i].Note = notes[i]
	}
	return ctx, times
}

// replacesSums reports whether a version has an offset of its own. No line can stand for that, since a sum is not removed by its dot (R23, R29).
func replacesSums(parts []part) bool {
	return slices.ContainsFunc(parts, func(p part) bool { return !p.cut && (p.kind == kindOffset && !p.repeated || p.kind == kindFoldOffset) })
}

// A sight is a context, arranged for looking things up.
type sight struct {
	dots map[causal.Dot]bool // ancestors too
	sums latest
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
	seen := sight{dots: make(map[causal.Dot]bool, len(ctx)), sums: latest{}, shared: latest{}}
	for _, s := range ctx {
		seen.dots[s.Dot] = true
		for _, a := range s.Ancestors {
			seen.dots[a.Dot] = true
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
	namedLast := lastPlaces(d.Context)
	for i, s := range d.Context {
		needed, ended := kept[s.Dot] || !spelled(s), false
		for p, shared := range noted(s) {
			if d.scope.covers(p.path) || p.kind == kindSum && (!d.seen.isLatest(p, shared) || passedOn.supersedes(p, shared)) {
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
			parents = append(parents, s)
		}
	}
	ctx[0].Ancestors, ctx[0].Truncated = append(parents, d.foreign...).Lineage(causal.AncestorsMax)
	ctx[0].Truncated = ctx[0].Truncated || replacesSums(mine.parts)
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
