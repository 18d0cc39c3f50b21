// Package overlay works out what an edge shows for one key: its parent's record, with the pending writes laid over it.
// It does no I/O and reads no clock.
package overlay

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
)

// An Overlay is all that the outbox does to one record, folded together. A read or a write of a key
// therefore costs the same whether one operation on it is pending or a million are.
//
// It knows versions by name, and stays true when its operations are made, so a receipt never has to change it.
// It depends on the view's only moving forward. After a loss it is worked out again from the outbox.
type Overlay struct {
	// Last has each stream's latest operation on the key that is in the outbox.
	Last causal.Clock
	// Latest is the last of those to be written. It is made after all the others, so the next need wait for no more
	// than that.
	Latest causal.Dot
	// absent covers the versions that the operations replace, and that the record may lack. One that was lost may be
	// made again.
	absent causal.Clock
	// touched has the versions that the operations have added or cut. Any of those that kept lacks is gone.
	touched causal.DotSet
	// kept has what is left of them, with no values, and the counts that the view lacked.
	kept causal.Record
}

// ByName returns a record of the view with each version's name as its dot. Those stay the same when an operation is
// made, so clients' contexts and tags do too. Bans then choose exactly the versions that they did, by name, and the
// pending ones whose makings they would.
func ByName(r causal.Record, all outbox.Streams) causal.Record {
	if len(r.Bans) == 0 && !slices.ContainsFunc(r.Versions, func(v causal.Version) bool { return v.Name() != v.Dot }) {
		return r
	}
	named := causal.Record{Header: causal.Header{Sums: r.Sums, Offsets: r.Offsets}, Versions: slices.Clone(r.Versions)}
	for _, ban := range r.Bans {
		if chosen := NamesOf(r, ban.Has).Union(all.Chosen(ban)); len(chosen) > 0 {
			named.Bans = append(named.Bans, causal.Ban{Scope: ban.Scope, Selection: causal.Selection{Dots: chosen}})
		}
	}
	for v := range named.All() {
		v.Dot = v.Name()
	}
	slices.SortStableFunc(named.Versions, byDot)
	// A home that answered from an old disk may have made an operation twice.
	named.Versions = slices.CompactFunc(named.Versions, func(a, b causal.Version) bool { return a.Dot == b.Dot })
	return named
}

func byDot(a, b causal.Version) int { return a.Dot.Compare(b.Dot) }

// NamesOf returns the names of the chosen versions.
func NamesOf(r causal.Record, chosen func(*causal.Version) bool) causal.DotSet {
	var names []causal.Range
	for v := range r.All() {
		if chosen(v) {
			names = append(names, causal.Only(v.Name()))
		}
	}
	return causal.NewDotSet(names...)
}

// Find returns the version of r that has a dot, or nil.
func Find(r causal.Record, dot causal.Dot) *causal.Version {
	if i, found := slices.BinarySearchFunc(r.Versions, causal.Version{Dot: dot}, byDot); found {
		return &r.Versions[i]
	}
	return nil
}

// over returns the record that clients are shown, given the view's by name. value returns that of a pending write.
func (o Overlay) over(
	view causal.Record, all outbox.Streams, value func(label causal.Dot) ([]byte, error),
) (_ causal.Record, err error) {
	if !slices.ContainsFunc(o.Last.Dots(), all.Pending) {
		return view, nil
	}
	shown := causal.Record{Header: causal.Header{Bans: view.Bans, Sums: view.Sums.Join(o.kept.Sums), Offsets: view.Offsets.Join(o.kept.Offsets)}}
	for _, v := range view.Versions {
		if kept := Find(o.kept, v.Dot); kept != nil {
			v.Apply(kept.Cut)
		} else if o.touched.Has(v.Dot) {
			continue
		}
		if !v.Tombstone {
			shown.Versions = append(shown.Versions, v)
		}
	}
	for _, v := range o.kept.Versions {
		if all.Pending(v.Dot) && Find(view, v.Dot) == nil && !view.Bans.At(causal.Everything).Dots.Has(v.Dot) {
			if v.Value, err = value(v.Dot); err != nil {
				return causal.Record{}, err
			}
			document.Shrink(&v)
			shown.Versions = append(shown.Versions, v)
		}
	}
	slices.SortFunc(shown.Versions, byDot)
	return shown, nil
}

// Then returns the overlay after one more operation, whose write has left the record as shown. all must include that
// operation. It forgets whatever the view has come to say itself, so its size follows the record's and not the
// outbox's.
func (l Layers) Then(label causal.Dot, w wire.Write, shown causal.Record, all outbox.Streams) Overlay {
	o, view := l.Overlay, l.View
	next := Overlay{Last: causal.Clock{}, Latest: label, absent: causal.Clock{}}
	next.absent.Join(o.absent)
	for _, name := range w.Names() {
		if all.Pending(label) && !all.Holds(name) && Find(l.Shown, name) == nil {
			next.absent.Raise(name)
		}
	}
	for _, r := range w.Ancestry.Known {
		if all.Pending(label) && !all.Holds(r.Last()) {
			next.absent.Raise(r.Last())
		}
	}
	for _, last := range append(o.Last.Dots(), label) {
		if all.Holds(last) {
			next.Last.Raise(last)
		}
	}
	touched := NamesOf(view, func(v *causal.Version) bool {
		left := Find(shown, v.Dot)
		return left == nil || left.Cut != v.Cut
	})
	for id, last := range next.Last {
		touched = append(touched, causal.Range{Origin: id, After: all[id].Made, Through: last})
	}
	next.touched = causal.NewDotSet(touched...)
	for _, v := range shown.Versions {
		if v.Value = nil; next.touched.Has(v.Dot) {
			next.kept.Versions = append(next.kept.Versions, v)
		}
	}
	next.kept.Sums = shown.Sums.Keep(func(c causal.Count) bool { return !view.Sums.Covers(c) })
	next.kept.Offsets = shown.Offsets.Keep(func(c causal.Count) bool { return !view.Offsets.Covers(c) })
	return next
}

// replacedHere returns the hearsay that the outbox has replaced whole, or that a context has seen. A write replaces
// that too, in case the pending write in between is set aside. Any other version that it covers may have parts which
// nobody here has seen.
func (l Layers) replacedHere(hearsay causal.Ancestors, seen causal.DotSet, all outbox.Streams) causal.DotSet {
	if len(hearsay) == 0 {
		return nil
	}
	had := NamesOf(l.View, func(v *causal.Version) bool { return Find(l.Shown, v.Dot) == nil && hearsay.Has(v.Dot) })
	for _, r := range hearsay {
		s := all[r.Origin]
		had = append(had, causal.Range{Origin: r.Origin, After: max(r.After, s.Made), Through: min(r.Through, s.Last)})
	}
	return causal.NewDotSet(had...).Without(NamesOf(l.Shown, func(v *causal.Version) bool { return !seen.Has(v.Dot) }))
}

// Encode returns the stored form.
func (o Overlay) Encode() []byte {
	return o.kept.Change().Append(causal.Context{Seen: o.touched}.Append(o.absent.Append(o.Latest.Append(o.Last.Append(nil)))))
}

// Parse reads what Encode wrote. No data is an overlay that does nothing.
func Parse(data []byte) (o Overlay, err error) {
	if len(data) == 0 {
		return o, nil
	}
	r := codec.NewReader(data)
	o.Last, o.Latest, o.absent = causal.ReadClock(r), causal.ReadDot(r), causal.ReadClock(r)
	if o.touched = causal.ReadContext(r).Seen; r.Failed() {
		return o, codec.ErrMalformed
	}
	o.kept, err = ParseRecord(r.Rest())
	return o, err
}

// Layers are one key at one moment. Both records know their versions by name.
type Layers struct {
	View    causal.Record // as the parent had it
	Overlay Overlay
	Shown   causal.Record
}

// LookAlike reports whether two records that are known by name differ in nothing but their times.
func LookAlike(a, b causal.Record) bool {
	sameCount := func(a, b causal.Count) bool { return a.Path == b.Path && a.Dot == b.Dot }
	return len(a.Bans)+len(b.Bans) == 0 &&
		slices.EqualFunc(a.Versions, b.Versions,
			func(a, b causal.Version) bool { return a.Dot == b.Dot && a.Cut == b.Cut }) &&
		slices.EqualFunc(a.Sums, b.Sums, sameCount) && slices.EqualFunc(a.Offsets, b.Offsets, sameCount)
}

// Stack lays an overlay over a record of the view. value returns that of a pending write to the record.
func Stack(view causal.Record, o Overlay, all outbox.Streams, value func(causal.Dot) ([]byte, error)) (Layers, error) {
	named := ByName(view, all)
	shown, err := o.over(named, all, value)
	return Layers{named, o, shown}, err
}

// Echoes reports whether a commit only brings back what the overlay has been showing, given the view's record and
// the outbox before it and after. A watch would otherwise see each of the edge's own writes twice.
func (o Overlay) Echoes(was, is causal.Record, before, after outbox.Streams) bool {
	noValue := func(causal.Dot) ([]byte, error) { return nil, nil }
	old, _ := Stack(was, o, before, noValue)
	now, _ := Stack(is, o, after, noValue)
	return LookAlike(old.Shown, now.Shown)
}

// RevivedBy reports whether a change may bring back a lost version that a pending operation replaces.
func (o Overlay) RevivedBy(c wire.Change) bool {
	return slices.ContainsFunc(c.Adds, func(v causal.Version) bool {
		return o.absent.Covers(v.Name()) || o.absent.Covers(v.Name().Original())
	})
}
