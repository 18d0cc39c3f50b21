package salvage

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// A record is what the folders have of one key. Its header is the join of theirs.
type record struct {
	*run
	causal.Header
	key      string
	copies   []*copyOf
	listed   bool   // the key is in doubt
	apart    bool   // only its unproved versions are listed, since the rest is entered
	remnants uint64 // the sum of its copies'
}

// A copyOf a record is one folder's. The versions of a wide one come without their values.
type copyOf struct {
	causal.Record
	folder *folder
	stored store.Record
	// Until replay makes the record, folded has what its store gave, and logged the changes in its log.
	folded causal.Change
	logged []loggedChange
	// storedSums are the running sums of its store alone.
	storedSums causal.Counts
	// seen are the edits that it reflects: a version among those is gone if it is not here.
	seen causal.DotSet
	// taken is what its log has cut from other versions, which lie in a gap or a hole.
	taken map[causal.Dot]causal.Cut
	// remnants is a hash of what was read of it in a hole, or zero.
	remnants uint64
}

// A held record is the replica's, at a frontier.
type held struct {
	causal.Record
	stored store.Record
	at     *causal.Frontier
}

// join takes in the header of one of its copies.
func (k *record) join(c *copyOf) {
	k.remnants += c.remnants
	k.Bans, k.Sums, k.Offsets = k.Bans.Union(c.Bans), k.Sums.Join(c.Sums), k.Offsets.Join(c.Offsets)
}

func (k *record) close() {
	for _, c := range k.copies {
		c.stored.Close()
	}
}

// of returns the record as only some of its copies have it.
func (k *record) of(chosen func(*copyOf) bool) *record {
	some := &record{run: k.run, key: k.key}
	for _, c := range k.copies {
		if chosen(c) {
			some.copies = append(some.copies, c)
			some.join(c)
		}
	}
	return some
}

func (c *copyOf) noteRemovals(change causal.Change) {
	note := func(d causal.Dot, cut causal.Cut) {
		if c.seen.Has(d) {
			return
		} else if c.taken == nil {
			c.taken = map[causal.Dot]causal.Cut{}
		}
		c.taken[d] = c.taken[d].With(cut)
	}
	for _, d := range change.Removes {
		note(d, causal.CutAll)
	}
	for _, cut := range change.Cuts {
		note(cut.Dot, cut.Cut)
	}
}

func find(r *causal.Record, d causal.Dot) *causal.Version {
	byDot := func(v causal.Version, d causal.Dot) int { return v.Dot.Compare(d) }
	if i, found := slices.BinarySearchFunc(r.Versions, d, byDot); found {
		return &r.Versions[i]
	}
	return nil
}

// hasDropped reports whether the record names a version as gone, which even its remnants can.
func (c *copyOf) hasDropped(d causal.Dot) bool {
	return slices.ContainsFunc(c.Gone, func(gone causal.Dropped) bool { return gone.Dot == d })
}

// took returns what the folder has cut from a version.
func (c *copyOf) took(d causal.Dot) causal.Cut {
	switch v := find(&c.Record, d); {
	case v == nil && (c.seen.Has(d) || c.hasDropped(d)), v != nil && v.Tombstone:
		return causal.CutAll
	case v != nil:
		return v.Cut.With(c.taken[d])
	}
	return c.taken[d]
}

// took returns what any folder has cut from a version whose dot is not suspect.
func (k *record) took(d causal.Dot) (cut causal.Cut) {
	for _, c := range k.copies {
		cut = cut.With(c.took(d))
	}
	return cut
}

// A remainder is what is left of a version, under some further cut and some bans.
type remainder struct {
	value []byte // decoded; of a document, a patch of just its live parts
	taken causal.Cut
}

func (r remainder) live() bool { return r.taken != causal.CutAll }

// remainder loads a version of a stored record, or of a log.
func (k *record) remainder(v causal.Version, from store.Record, cut causal.Cut, bans causal.Bans) (r remainder, err error) {
	if v.Apply(cut); v.Tombstone || bans.At(causal.Everything).Has(&v) {
		return remainder{taken: causal.CutAll}, nil
	}
	if v.Value, err = k.load(v, from); err != nil || !document.IsKey(k.key) {
		return remainder{value: v.Value}, err
	}
	r.value, r.taken, err = document.Remainder(v, bans)
	return r, err
}

// load returns a version's value as it was written.
func (k *record) load(v causal.Version, from store.Record) ([]byte, error) {
	if _, narrow := from.Narrow(); !narrow {
		c := from.Cursor()
		for c.Valid() && c.Head().Dot.Compare(v.Dot) < 0 {
			c.Next()
		}
		if c.Valid() && c.Head().Dot == v.Dot {
			v, _ = c.Take(true)
		}
		if err := c.Err(); err != nil {
			return nil, err
		}
	}
	return k.codec.Decode(v.Value)
}

// left returns what neither the folders nor the replica have removed of one of a folder's versions.
// No removal by another party counts against a suspect dot, since that may have meant another edit.
//
// Nor does a party count that has given the key up since. Its record lacks the version whether or not anyone has
// removed it, and its bans are of writes that came after the loss. The list is all that is left of such a version.
func (k *record) left(c *copyOf, v causal.Version, mine *held) (remainder, error) {
	if k.suspects.Has(v.Dot) {
		return k.remainder(v, c.stored, "", c.Bans)
	} else if within(c.folder.emptied, k.key) {
		before := k.of(func(other *copyOf) bool { return !within(c.folder.emptiedIn[other.folder], k.key) })
		return k.remainder(v, c.stored, before.took(v.Dot), before.Bans)
	}
	return k.remainder(v, c.stored, k.took(v.Dot), k.Bans.Union(mine.Bans))
}

// undecodable reports whether an error says that a value can never be read.
func undecodable(err error) bool {
	return errors.Is(err, envelope.ErrUndecodable) || errors.Is(err, document.ErrUnparsable)
}
