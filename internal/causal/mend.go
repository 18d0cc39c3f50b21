package causal

import "slices"

// A Remnant is what one replica holds of a record that damage may have reached:
// it may have lost versions, and regained some that had been replaced.
type Remnant struct {
	Record
	// Exact is how far it can be believed: a dot that Exact covers and the record lacks
	// is gone for good. It is a sound replica's whole cover, and empty where the replica's own disk failed.
	Exact Cover
}

// Join returns what two remnants of one record say together: each version that either holds,
// unless the other knows it to be gone, less the parts that either has cut from it (R13).
func (r Remnant) Join(other Remnant) Record {
	var own, theirs Change
	for _, v := range r.Versions {
		if _, held := findVersion(other.Versions, v.Dot); held || !other.Exact.Covers(v.Dot) {
			own.Adds = append(own.Adds, v)
		}
	}
	for _, v := range other.Versions {
		if _, held := findVersion(r.Versions, v.Dot); held && v.Cut != "" {
			theirs.Cuts = append(theirs.Cuts, Removal{Dot: v.Dot, Cut: v.Cut})
		} else if !held && !r.Exact.Covers(v.Dot) {
			theirs.Adds = append(theirs.Adds, v)
		}
	}
	return Record{own.Then(theirs).Adds}
}

// After returns r as a change leaves it. r itself stays as it is.
func (r Record) After(c Change) Record {
	return Record{Change{Adds: slices.Clone(r.Versions)}.Then(c).Adds}
}

// Removals returns all that an edit has removed or cut, whether or not that had arrived.
func (e *Effect) Removals() Change {
	removals := Change{}.Then(Change{Removes: e.Change.Removes, Cuts: e.Change.Cuts})
	for _, p := range e.Pends {
		removals = removals.Then(p.Change())
	}
	return removals
}

// Redo returns what the i-th edit of b does to a replica that has had all that it replaces.
func (b Batch) Redo(i int) Change {
	h := NewHistory()
	for _, p := range b.Edits[i].Replaces {
		h.Clock.Raise(p.Dot)
	}
	b.First, b.Of = b.Original(0), Dot{}
	return h.Deliver(b, i).Change
}

// To returns the change that makes r into next. It takes no value from r, and needs one of next only for a version
// that is new or has regained a part. It removes each dot that it adds, since a dot may be added only once and r may not show all that is stored.
func (r Record) To(next Record) (c Change) {
	for _, v := range r.Versions {
		if !next.Holds(v.Dot) {
			c.Removes = append(c.Removes, v.Dot)
		}
	}
	for _, v := range next.Versions {
		if i, held := findVersion(r.Versions, v.Dot); !held || v.Mark() != r.Versions[i].Mark() || !v.Cut.includes(r.Versions[i].Cut) {
			c.Adds, c.Removes = append(c.Adds, v), append(c.Removes, v.Dot)
		} else if v.Cut != r.Versions[i].Cut {
			c.Cuts = append(c.Cuts, Removal{Dot: v.Dot, Cut: v.Cut})
		}
	}
	slices.SortFunc(c.Removes, Dot.Compare)
	return c
}
