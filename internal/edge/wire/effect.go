package wire

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// An Effect works out what a write does to a record. An edge uses it to show a pending write,
// and the home to make it, so the two agree.
type Effect struct {
	write    Write
	replaces []causal.Dot // in order
	thins    map[causal.Dot]causal.Cut
	patch    document.Relayed
	// pending has it take the copies of its ancestors too. The home bans those instead, and only if it lacks their originals,
	// since after a fork a range may span the dot of a version that nobody has seen.
	pending bool
}

// Effect fails only if w is to a document, and is no patch.
func (w Write) Effect() (e Effect, err error) {
	if w.Delete {
		w.Value = nil
	}
	e = Effect{write: w, replaces: slices.SortedFunc(slices.Values(w.Replaces), causal.Dot.Compare)}
	if document.IsKey(w.Key) {
		e.patch, err = document.Relay(w.Value)
		e.thins = make(map[causal.Dot]causal.Cut, len(w.Thins))
		for _, thin := range w.Thins {
			e.thins[thin.Dot] = thin.Cut
		}
	}
	return e, err
}

// Tombstone reports whether the write's own version has no part.
func (e Effect) Tombstone() bool {
	return e.write.Delete || document.IsKey(e.write.Key) && !e.patch.HasParts()
}

// Names reports whether the write's context had seen the version with some name, and returns what the write thins from that.
func (e Effect) Names(name causal.Dot) (seen bool, thinned causal.Cut) {
	_, seen = slices.BinarySearchFunc(e.replaces, name, causal.Dot.Compare)
	_, seenOriginal := slices.BinarySearchFunc(e.replaces, name.Original(), causal.Dot.Compare)
	ancestor := e.write.Ancestry.Known.Has(name) || e.pending && e.write.Ancestry.Known.Has(name.Original())
	return seen || seenOriginal || ancestor, e.thins[name] // a copy's parts may have other numbers
}

// Cut returns what the write takes from a live version. It calls value only if it must look inside that.
func (e Effect) Cut(v causal.Version, bans causal.Bans, value func() ([]byte, error)) (_ causal.Cut, err error) {
	seen, thinned := e.Names(v.Name())
	if !seen && thinned == "" {
		return "", nil
	} else if e.write.Delete && seen || !document.IsKey(e.write.Key) {
		return causal.CutAll, nil
	} else if v.Value, err = value(); err != nil {
		return "", err
	}
	return e.patch.Cut(v, bans, seen, thinned)
}

// Scopes returns, in order, where the write replaces what it has seen.
func (e Effect) Scopes() []causal.Scope {
	if document.IsKey(e.write.Key) {
		return e.patch.Scopes()
	}
	return []causal.Scope{causal.Everything}
}

// Inheriting returns the write with all that its context had seen go: the ancestors, and the offsets that its record has already.
// The writes that removed those may be lost.
func (w Write) Inheriting(seen causal.Context) Write {
	if w.Ancestry = causal.ParseAncestry(seen.Ancestry); len(seen.Counts) > 0 {
		e, _ := w.Effect() // what is no patch replaces no count
		w.Offsets = w.Offsets.Join(e.patch.Offsets(seen.Counts))
	}
	return w
}

// Continuing returns the write with the running sums that it adds to among its offsets, given its label and its record's sums.
func (w Write) Continuing(sums causal.Counts, label causal.Dot) Write {
	if slices.ContainsFunc(sums, func(c causal.Count) bool { return c.Dot.Origin == label.Origin }) {
		e, _ := w.Effect() // what is no patch continues nothing
		w.Offsets = w.Offsets.Join(e.patch.Continued(sums, label))
	}
	return w
}

// Continued returns those running sums again.
func (w Write) Continued(label causal.Dot) causal.Counts {
	e, _ := w.Effect() // what is no patch continues nothing
	return e.patch.Continued(w.Offsets, label)
}

// Counts returns what the write adds to the counter table in h.
//
// A label must name the same amount for good, since any edge may hold that as an offset. So a sum goes on from where its edge had it,
// even if the table has lost increments since. If the table has lost the whole sum, an offset keeps those increments out.
func (e Effect) Counts(h *causal.Header, by causal.Byline, time int64) (sums, offsets causal.Counts) {
	continued := e.patch.Continued(e.write.Offsets, by.Label)
	lost := continued.Keep(func(c causal.Count) bool { return h.Sums.Find(c.Path, c.Dot.Origin).Dot.Counter == 0 })
	by.Remade = false // every making gives the same sum
	sums = e.patch.Sums(h.Sums.Join(h.Offsets).Join(continued), causal.Count{Dot: by.Label, Time: time, Author: string(by.Encode())})
	return sums, e.patch.Offsets(e.write.Offsets).Join(lost).Keep(func(c causal.Count) bool { return !h.Offsets.Covers(c) })
}

// Over returns an edge's record with a pending write laid over it, and leaves r as it is. The write's version has its label as its dot.
func (w Write) Over(r causal.Record, by causal.Byline, time int64) (causal.Record, error) {
	e, err := w.Effect()
	if err != nil {
		return r, err
	}
	e.pending = true
	c, live := Change{}, make(map[causal.Dot]bool, len(r.Versions))
	for _, v := range r.Versions {
		cut, err := e.Cut(v, r.Bans, func() ([]byte, error) { return v.Value, nil })
		if live[v.Name()] = cut != ""; err != nil {
			return r, err
		} else if cut != "" {
			c.Cuts = append(c.Cuts, causal.VersionCut{Dot: v.Dot, Cut: cut})
		}
	}
	if c.Sums, c.Offsets = e.Counts(&r.Header, by, time); !e.Tombstone() {
		author := by.EncodeWith(causal.Ancestry{Hearsay: e.hearsay(r, live)})
		c.Adds = []causal.Version{{Dot: by.Label, Time: time, Author: author, Value: w.Value}}
	}
	return c.Apply(r), nil
}

// hearsay is Lineage for a pending write. Only a home knows which earlier names of an origin have gone for good. So here the
// range for a name stops short of each version that the write has not seen, and of whatever that has replaced.
func (e Effect) hearsay(r causal.Record, live map[causal.Dot]bool) causal.Ancestors {
	names := slices.DeleteFunc(slices.Clone(e.write.Names()), func(name causal.Dot) bool { _, held := live[name]; return held })
	others := map[causal.Origin][]causal.Range{}
	for v := range r.All() {
		if live[v.Name()] {
			names = append(names, v.Name())
		}
		if seen, _ := e.Names(v.Name()); !seen {
			for _, other := range append(v.Ancestry().Hearsay, causal.Only(v.Name())) {
				others[other.Origin] = append(others[other.Origin], other)
			}
		}
	}
	direct := make([]causal.Range, len(names))
	for i, name := range names {
		direct[i] = causal.Through(name)
		for _, other := range others[name.Origin] {
			if other.After < name.Counter {
				direct[i].After = max(direct[i].After, min(other.Through, name.Counter-1))
			}
		}
	}
	return causal.Ancestors{}.With(causal.NewDotSet(direct...)...).With(e.write.Ancestry.Hearsay...).With(e.write.Ancestry.Known...)
}
