package wire

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Change is what a pull says of one record. It adds no tombstone, and its header has only bans and counts.
type Change struct {
	Key   string
	Whole bool // the record is emptied first
	causal.Change
	// Vouchers are those that a Reader found with it. A Writer makes its own.
	Vouchers []Voucher
}

// Apply returns an edge's record after c, and leaves r as it is. An empty result is to be deleted.
func (c Change) Apply(r causal.Record) causal.Record {
	if c.Whole {
		r = causal.Record{}
	}
	merged := r.Change().Clone().Then(c.Change)
	return causal.Record{
		Header:   causal.Header{Bans: merged.Bans, Sums: merged.Sums, Offsets: merged.Offsets},
		Versions: slices.DeleteFunc(merged.Adds, func(v causal.Version) bool { return v.Tombstone }),
	}
}

// Inherits reports whether Inheriting may add anything to c.
func (c Change) Inherits() bool {
	return slices.ContainsFunc(c.Adds, func(v causal.Version) bool { return c.isHeir(&v) })
}

func (c Change) isHeir(v *causal.Version) bool {
	return v.Name() == v.Dot && (len(c.Removes)+len(c.Cuts) > 0 || !v.Ancestry().Empty())
}

// Inheriting returns c with the full ancestors of its members' versions, given the record that it changes. A parent lists only
// dots. The edge adds the name of each version that c takes from, and unless the parent has listed that as stable, its ancestors.
// It keeps edges' writes even then, since those are sent again if every member is restored.
func (c Change) Inheriting(r causal.Record) Change {
	taken, kept := map[causal.Dot]bool{}, map[causal.Dot]bool{}
	for _, dot := range c.Removes {
		taken[dot] = true
	}
	for _, cut := range c.Cuts {
		taken[cut.Dot] = true
	}
	for i := range c.Adds {
		kept[c.Adds[i].Dot] = true
	}
	c.Adds = slices.Clone(c.Adds)
	for i := range c.Adds {
		heir := &c.Adds[i]
		if !c.isHeir(heir) {
			continue
		}
		listed := heir.Ancestry().Known
		var names, older []causal.Range
		for v := range r.All() {
			if taken[v.Dot] || c.Whole && !kept[v.Dot] && listed.Has(v.Dot) {
				stable := !c.Whole && listed.Has(v.Dot)
				names = append(names, causal.Through(v.Name()))
				older = append(older, slices.DeleteFunc(v.Ancestry().Known, func(r causal.Range) bool { return stable && !r.Origin.MayBeStream() })...)
			}
		}
		// Release 2.0 stored labels past CounterMax, and no write may name one.
		heir.AddAncestors(slices.DeleteFunc(append(names, older...), func(r causal.Range) bool { return r.Through > CounterMax })...)
	}
	return c
}

// Hash stands for a record in a comparison. It ignores tombstones, and values too, since a dot names its value.
// It is zero, which matches nothing, for a record with bans: each replica trims those when it likes.
func Hash(key string, r causal.Record) uint64 {
	if len(r.Bans) > 0 {
		return 0
	}
	var buf [256]byte
	live := r.Siblings()
	b := codec.AppendUint(codec.AppendBytes(buf[:0], key), len(live))
	for i := range live {
		b = codec.AppendBytes(codec.AppendUint(live[i].Dot.Append(b), live[i].Time), live[i].Cut)
	}
	for _, counts := range [...]causal.Counts{r.Sums, r.Offsets} {
		b = codec.AppendUint(b, len(counts))
		for _, c := range counts {
			b = c.Dot.Append(codec.AppendBytes(b, c.Path))
		}
	}
	return hash(b)
}
