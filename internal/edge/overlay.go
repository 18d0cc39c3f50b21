package edge

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// An overlay is all that the outbox does to one record, folded together. A read or a write of a key
// therefore costs the same whether one operation on it is pending or a million are.
//
// It knows versions by name, and stays true when its operations are made, so a receipt never has to change it.
// It depends on the view's only moving forward. After a loss it is worked out again: see rebuildOverlays.
type overlay struct {
	// last has each stream's latest operation on the key that is in the outbox.
	last causal.Clock
	// latest is the last of those to be written. It is made after all the others, so the next need wait for no more than that.
	latest causal.Dot
	// absent covers the versions that the operations replace, and that the record may lack. One that was lost may be made again.
	absent causal.Clock
	// touched has the versions that the operations have added or cut. Any of those that kept lacks is gone.
	touched causal.DotSet
	// kept has what is left of them, with no values, and the counts that the view lacked.
	kept causal.Record
}

// byName returns a record of the view with each version's name as its dot. Those stay the same when an operation is made,
// so clients' contexts and tags do too. Bans then choose exactly the versions that they did, by name, and the pending
// ones whose makings they would.
func byName(r causal.Record, outbox streams) causal.Record {
	if len(r.Bans) == 0 && !slices.ContainsFunc(r.Versions, func(v causal.Version) bool { return v.Name() != v.Dot }) {
		return r
	}
	named := causal.Record{Header: causal.Header{Sums: r.Sums, Offsets: r.Offsets}, Versions: slices.Clone(r.Versions)}
	for _, ban := range r.Bans {
		if chosen := namesOf(r, ban.Has).Union(outbox.chosen(ban)); len(chosen) > 0 {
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

// namesOf returns the names of the chosen versions.
func namesOf(r causal.Record, chosen func(*causal.Version) bool) causal.DotSet {
	var names []causal.Range
	for v := range r.All() {
		if chosen(v) {
			names = append(names, causal.Only(v.Name()))
		}
	}
	return causal.NewDotSet(names...)
}

// find returns the version of r that has a dot, or nil.
func find(r causal.Record, dot causal.Dot) *causal.Version {
	if i, found := slices.BinarySearchFunc(r.Versions, causal.Version{Dot: dot}, byDot); found {
		return &r.Versions[i]
	}
	return nil
}

// over returns the record that clients are shown, given the view's by name. value returns that of a pending write.
func (o overlay) over(view causal.Record, outbox streams, value func(label causal.Dot) ([]byte, error)) (_ causal.Record, err error) {
	if !slices.ContainsFunc(o.last.Dots(), outbox.pending) {
		return view, nil
	}
	shown := causal.Record{Header: causal.Header{Bans: view.Bans, Sums: view.Sums.Join(o.kept.Sums), Offsets: view.Offsets.Join(o.kept.Offsets)}}
	for _, v := range view.Versions {
		if kept := find(o.kept, v.Dot); kept != nil {
			v.Apply(kept.Cut)
		} else if o.touched.Has(v.Dot) {
			continue
		}
		if !v.Tombstone {
			shown.Versions = append(shown.Versions, v)
		}
	}
	for _, v := range o.kept.Versions {
		if outbox.pending(v.Dot) && find(view, v.Dot) == nil && !view.Bans.At(causal.Everything).Dots.Has(v.Dot) {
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

// then returns the overlay after one more operation, whose write has left the record as shown. outbox must include that operation.
// It forgets whatever the view has come to say itself, so its size follows the record's and not the outbox's.
func (l layers) then(label causal.Dot, w wire.Write, shown causal.Record, outbox streams) overlay {
	o, view := l.overlay, l.view
	next := overlay{last: causal.Clock{}, latest: label, absent: causal.Clock{}}
	next.absent.Join(o.absent)
	for _, name := range w.Names() {
		if outbox.pending(label) && !outbox.holds(name) && find(l.shown, name) == nil {
			next.absent.Raise(name)
		}
	}
	for _, r := range w.Ancestry.Known {
		if outbox.pending(label) && !outbox.holds(r.Last()) {
			next.absent.Raise(r.Last())
		}
	}
	for _, last := range append(o.last.Dots(), label) {
		if outbox.holds(last) {
			next.last.Raise(last)
		}
	}
	touched := namesOf(view, func(v *causal.Version) bool {
		left := find(shown, v.Dot)
		return left == nil || left.Cut != v.Cut
	})
	for id, last := range next.last {
		touched = append(touched, causal.Range{Origin: id, After: outbox[id].made, Through: last})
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

// replacedHere returns the hearsay that the outbox has replaced whole, or that a context has seen. A write replaces that too,
// in case the pending write in between is set aside. Any other version that it covers may have parts which nobody here has seen.
func (l layers) replacedHere(hearsay causal.Ancestors, seen causal.DotSet, outbox streams) causal.DotSet {
	if len(hearsay) == 0 {
		return nil
	}
	had := namesOf(l.view, func(v *causal.Version) bool { return find(l.shown, v.Dot) == nil && hearsay.Has(v.Dot) })
	for _, r := range hearsay {
		s := outbox[r.Origin]
		had = append(had, causal.Range{Origin: r.Origin, After: max(r.After, s.made), Through: min(r.Through, s.last)})
	}
	return causal.NewDotSet(had...).Without(namesOf(l.shown, func(v *causal.Version) bool { return !seen.Has(v.Dot) }))
}

func (o overlay) encode() []byte {
	return o.kept.Change().Append(causal.Context{Seen: o.touched}.Append(o.absent.Append(o.latest.Append(o.last.Append(nil)))))
}

// parseOverlay reads what encode wrote. No data is an overlay that does nothing.
func parseOverlay(data []byte) (o overlay, err error) {
	if len(data) == 0 {
		return o, nil
	}
	r := codec.NewReader(data)
	o.last, o.latest, o.absent = causal.ReadClock(r), causal.ReadDot(r), causal.ReadClock(r)
	if o.touched = causal.ReadContext(r).Seen; r.Failed() {
		return o, codec.ErrMalformed
	}
	o.kept, err = parseRecord(r.Rest())
	return o, err
}

func readOverlay(tree reader, key string) (overlay, error) {
	data, err := tree.Get(overlayTable.key(key))
	if err != nil {
		return overlay{}, err
	}
	return parseOverlay(data)
}

// layers are one key at one moment. Both records know their versions by name.
type layers struct {
	view    causal.Record
	overlay overlay
	shown   causal.Record
}

// readLayers needs the tree and the outbox to be of one moment.
func readLayers(tree reader, outbox streams, key string) (layers, error) {
	view, err := readView(tree, key)
	var o overlay
	if err == nil && len(outbox) > 0 {
		o, err = readOverlay(tree, key)
	}
	if err != nil {
		return layers{}, err
	}
	return stack(tree, outbox, key, view, o)
}

// stack lays an overlay over a record of the view.
func stack(tree reader, outbox streams, key string, view causal.Record, o overlay) (l layers, err error) {
	l = layers{view: byName(view, outbox), overlay: o}
	l.shown, err = o.over(l.view, outbox, func(label causal.Dot) ([]byte, error) { return tree.Get(valueKey(label, key)) })
	return l, err
}

// lookAlike reports whether two records that are known by name differ in nothing but their times.
func lookAlike(a, b causal.Record) bool {
	sameCount := func(a, b causal.Count) bool { return a.Path == b.Path && a.Dot == b.Dot }
	return len(a.Bans)+len(b.Bans) == 0 &&
		slices.EqualFunc(a.Versions, b.Versions, func(a, b causal.Version) bool { return a.Dot == b.Dot && a.Cut == b.Cut }) &&
		slices.EqualFunc(a.Sums, b.Sums, sameCount) && slices.EqualFunc(a.Offsets, b.Offsets, sameCount)
}

// noteEnded tells b's watches of the keys that show otherwise once some operations are no longer pending, given the outbox before
// their receipts and after. A write that was made and then deleted can end with no change to the view. It needs the write lock.
// changed has the keys whose records b changes.
func (e *Edge) noteEnded(b *db.Batch, changed []string, before, after streams) {
	told, limit := make(map[string]bool, len(changed)), len(b.Changed)+watchKeysMax
	for _, key := range changed {
		told[key] = true
	}
	for id, s := range before {
		for n := s.made + 1; n <= after[id].made && !b.Reset; n++ {
			op, err := readOperation(e.db.Tree, causal.Dot{Origin: id, Counter: n})
			for _, w := range op.Writes {
				if !told[w.Key] && !e.echoes(w.Key, nil, before, after) {
					b.Changed = append(b.Changed, w.Key)
				}
				told[w.Key] = true
			}
			b.Reset = err != nil || len(b.Changed) > limit
		}
	}
}
