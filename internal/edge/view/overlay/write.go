package overlay

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
)

// Resolve returns a client's write with the names of all that it replaces, and the record that then shows.
// w has its key and its value, and the offsets and thins that its verdict chose. seen is its context, or nil if it only
// increments. all must include its operation.
func (l Layers) Resolve(
	w wire.Write, seen *causal.Context, by causal.Byline, time int64, all outbox.Streams,
) (_ wire.Write, shown causal.Record, err error) {
	if seen != nil {
		w.Replaces = dotsOf(seen.Seen)
		w = w.Inheriting(*seen)
		w.Ancestry.Known = w.Ancestry.Known.With(l.replacedHere(w.Ancestry.Hearsay, seen.Seen, all)...)
	}
	w = w.Continuing(l.Shown.Sums, by.Label)
	if shown, err = w.Over(l.Shown, by, time); err != nil {
		return w, shown, err
	}
	// The home would take nothing from a version that is whole after the write, so it need not be told of that, nor
	// wait for it.
	w.Replaces = slices.DeleteFunc(w.Replaces, func(name causal.Dot) bool {
		left := Find(shown, name)
		return left != nil && left.Cut == "" && len(shown.Bans) == 0
	})
	return w, shown, nil
}

// AnswerTo returns what a client has seen after its write. That names only the write and the versions that still show,
// so a chain of writes with no read keeps a small context. The others become ancestors, and the edge's own only hearsay
// if nothing but the outbox has taken from them. Another site's edit may be lost, and leave them to be replaced again.
func (l Layers) AnswerTo(
	request causal.Context, shown causal.Record, label causal.Dot, all outbox.Streams,
) causal.Context {
	seen := NamesOf(shown, func(v *causal.Version) bool { return request.Seen.Has(v.Dot) })
	gone, ancestry := request.Seen.Without(seen), causal.ParseAncestry(request.Ancestry)
	var others []causal.Range
	for _, name := range dotsOf(gone) {
		made := Find(l.View, name)
		untouched := (all.Pending(name) || made != nil && made.Cut == "") &&
			!slices.ContainsFunc(l.View.Bans, func(b causal.Ban) bool { return b.Dots.Has(name) })
		if name.Origin != label.Origin && !all.Holds(name) || !untouched {
			others = append(others, causal.Only(name))
		}
	}
	ancestry.Known = causal.Ancestors{}.With(others...).With(ancestry.Known...)
	if own := Find(shown, label); own != nil {
		ancestry.Hearsay = own.Ancestry().Hearsay
	} else {
		var hearsay causal.Ancestors
		for _, r := range gone {
			hearsay = hearsay.With(causal.Through(r.Last()))
		}
		ancestry.Hearsay = hearsay.With(ancestry.Hearsay...)
	}
	return causal.Context{Seen: seen.Union(causal.DotSet{causal.Only(label)}), Bans: request.Bans, Ancestry: ancestry.Encode()}
}

// dotsOf lists a set that the edge has made of some versions' names.
func dotsOf(names causal.DotSet) (dots []causal.Dot) {
	for _, r := range names {
		for n := r.After + 1; n <= r.Through; n++ {
			dots = append(dots, causal.Dot{Origin: r.Origin, Counter: n})
		}
	}
	return dots
}
