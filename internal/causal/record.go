package causal

import (
	"iter"
	"slices"
	"sort"
)

// A Version is what one edit left in a record: a value or a patch, or a tombstone if no part of that is left.
type Version struct {
	Dot Dot
	// Time is its batch's stamp: Unix milliseconds at the origin, raised so that they never fall within that origin.
	// No answer depends on how it compares with real time, or with another origin's.
	Time      int64
	Author    []byte // an encoded Byline
	Tombstone bool
	Value     []byte
	Cut       Cut // the parts of Value that have been replaced
}

// Apply takes a cut from v.
func (v *Version) Apply(cut Cut) {
	if v.Cut = v.Cut.With(cut); v.Cut == CutAll || v.Tombstone {
		v.Tombstone, v.Value, v.Cut = true, nil, ""
	}
}

// wholeCut returns all that has been taken from v.
func (v *Version) wholeCut() Cut {
	if v.Tombstone {
		return CutAll
	}
	return v.Cut
}

// A Record is the versions of one key that no edit has dropped, in dot order, and its header.
// A document that has only been incremented has a header and no version.
type Record struct {
	Header
	Versions []Version
}

// Empty reports whether r holds nothing at all.
func (r Record) Empty() bool { return len(r.Versions) == 0 && r.Header.Empty() }

// Siblings returns the versions that hold a value. It may share r's memory.
func (r Record) Siblings() []Version {
	return slices.Clip(filter(r.Versions, func(v Version) bool { return !v.Tombstone }))
}

// Change returns the change that makes r from nothing. It shares r's memory.
func (r Record) Change() Change { return Change{Header: r.Header, Adds: r.Versions} }

// A Change is a merge operand: it adds versions to a record, cuts and drops others, and adds to the header.
// It is made without reading the record, which is the merge of all of its key's changes.
type Change struct {
	Header
	Adds    []Version    // in dot order
	Removes []Dot        // in dot order
	Cuts    []VersionCut // in dot order
}

// Empty reports whether c does nothing.
func (c Change) Empty() bool { return len(c.Adds)+len(c.Removes)+len(c.Cuts) == 0 && c.Header.Empty() }

// Record returns what c makes from nothing. It shares c's memory.
func (c Change) Record() Record { return Record{c.Header, c.Adds} }

// Clone returns a copy of c that Then may change. It shares the values.
func (c Change) Clone() Change {
	return Change{c.Header.Clone(), slices.Clone(c.Adds), slices.Clone(c.Removes), slices.Clone(c.Cuts)}
}

// Then returns the change that does c and then next. It is associative, so the store may
// fold any run of changes at any time. It reuses c's memory, and leaves next as it is.
func (c Change) Then(next Change) Change {
	c.Merge(&next)
	return c
}

// Merge is Then in place.
func (c *Change) Merge(next *Change) {
	i := 0 // both lists are in order, and in a storm both are long
	for _, d := range next.Removes {
		for i < len(c.Adds) && c.Adds[i].Dot.before(d) {
			i++
		}
		if i < len(c.Adds) && c.Adds[i].Dot == d {
			// A dot is added only once, so no earlier change holds it.
			c.Adds = slices.Delete(c.Adds, i, i+1)
		} else if last := len(c.Removes) - 1; last < 0 || c.Removes[last].before(d) {
			c.Removes = append(c.Removes, d)
		} else if at, found := slices.BinarySearchFunc(c.Removes, d, Dot.Compare); !found {
			c.Removes = slices.Insert(c.Removes, at, d)
		}
		if at, found := findCut(c.Cuts, d); found {
			c.Cuts = slices.Delete(c.Cuts, at, at+1)
		}
	}
	for _, cut := range next.Cuts {
		c.cut(cut)
	}
	for n := range next.Adds {
		if i, found := findVersion(c.Adds, next.Adds[n].Dot); !found {
			c.Adds = insert(c.Adds, i, &next.Adds[n])
		}
	}
	c.Header.merge(&next.Header)
	c.ApplyBans(c.Bans)
}

// ApplyBans empties the versions that are banned whole. Each leaves its tombstone, which
// keeps the record unsettled, and has a state delta send the key, until that version is stable.
func (c *Change) ApplyBans(bans Bans) {
	if len(bans) == 0 {
		return
	}
	banned := bans.At(Everything)
	for i := range c.Adds {
		if banned.Has(&c.Adds[i]) {
			c.Adds[i].Apply(CutAll)
		}
	}
}

// cut makes c take a cut from a version, after all else that it does.
func (c *Change) cut(v VersionCut) {
	if i, held := findVersion(c.Adds, v.Dot); held {
		c.Adds[i].Apply(v.Cut)
	} else if i, found := findCut(c.Cuts, v.Dot); found {
		c.Cuts[i].Cut = c.Cuts[i].Cut.With(v.Cut)
	} else if _, removed := slices.BinarySearchFunc(c.Removes, v.Dot, Dot.Compare); !removed {
		c.Cuts = slices.Insert(c.Cuts, i, v)
	}
}

// Settled reports whether all of c's versions are stable. So then are all the edits that made it, since an
// edit that drops a version either has its own version here, or was waited for by the edit that dropped that.
func (c *Change) Settled(stable func(Dot) bool) bool { return allStable(c.Adds, stable) }

func allStable(versions []Version, stable func(Dot) bool) bool {
	for i := range versions {
		if !stable(versions[i].Dot) {
			return false
		}
	}
	return true
}

// Trim drops what a whole record no longer needs: the bans that have done their work and, once it is
// settled, its tombstones and all memory of what has gone. The record must hold every edit that f covers.
func (c *Change) Trim(f *Frontier, stable func(Dot) bool) {
	c.Removes, c.Cuts = c.Removes[:0], c.Cuts[:0]
	if len(c.Bans) > 0 {
		live := map[Origin]bool{}
		for _, v := range c.Adds {
			live[v.Dot.Origin] = live[v.Dot.Origin] || !v.Tombstone
		}
		c.TrimBans(f, func(o Origin) bool { return live[o] })
	}
	if c.Settled(stable) {
		c.ForgetGone()
		c.Adds = slices.DeleteFunc(c.Adds, func(v Version) bool { return v.Tombstone })
	}
}

// Settle returns r without its tombstones, Gone and floor, if it is settled. It leaves r as it is.
func (r Record) Settle(stable func(Dot) bool) Record {
	r.SettleInPlace(stable)
	return r
}

// SettleInPlace is Settle, but sets r. It does not change the memory that r shares.
func (r *Record) SettleInPlace(stable func(Dot) bool) {
	tombstone := func(v Version) bool { return v.Tombstone }
	if (len(r.Gone) > 0 || r.Floor != 0 || slices.ContainsFunc(r.Versions, tombstone)) && allStable(r.Versions, stable) {
		r.Gone, r.Floor, r.Versions = nil, 0, r.Siblings()
	}
}

func findVersion(versions []Version, d Dot) (int, bool) {
	i := sort.Search(len(versions), func(i int) bool { return !versions[i].Dot.before(d) }) // which copies no version
	return i, i < len(versions) && versions[i].Dot == d
}

func findCut(cuts []VersionCut, d Dot) (int, bool) {
	return slices.BinarySearchFunc(cuts, d, func(c VersionCut, d Dot) int { return c.Dot.Compare(d) })
}

// All yields the versions in order.
func (r Record) All() iter.Seq[*Version] {
	return func(yield func(*Version) bool) {
		for i := range r.Versions {
			if !yield(&r.Versions[i]) {
				return
			}
		}
	}
}
