package salvage

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// A patch that takes a version's last live part drops it whole. An edit in a gap may have taken the other parts, and
// entering that drop would then remove them with nothing in their place. So where there are gaps, a logged drop takes only
// the parts that are named by:
//   - its own patch;
//   - a later one, which found the version gone, and so could not cut it; or
//   - one that has replaced some of a version in a gap, and so stands in that version's place.

// A narrowing is what is known of one document's versions before any log is replayed.
type narrowing struct {
	*record
	versions map[causal.Dot]storedVersion
	cuts     map[causal.Dot]causal.Cut // all that can be read, drops apart
}

type storedVersion struct {
	*causal.Version
	in *store.Record
}

// narrowDrops turns each logged drop that may rest on a gap into a cut.
func (k *record) narrowDrops(mine *held) error {
	isLogged := func(c *copyOf) bool { return len(c.logged) > 0 }
	if len(k.gaps) == 0 || !document.IsKey(k.key) || !slices.ContainsFunc(k.copies, isLogged) {
		return nil
	}
	n := narrowing{k, map[causal.Dot]storedVersion{}, map[causal.Dot]causal.Cut{}}
	n.note(mine.Versions, nil, &mine.stored)
	for _, c := range k.copies {
		n.note(c.folded.Adds, nil, &c.stored)
		for _, change := range c.logged {
			n.note(change.Adds, change.Cuts, &c.stored)
		}
	}
	for _, c := range k.copies {
		if err := n.narrow(c.logged); err != nil {
			return err
		}
	}
	return nil
}

func (n narrowing) note(versions []causal.Version, cuts []causal.VersionCut, in *store.Record) {
	for i, v := range versions {
		if !v.Tombstone && !n.suspects.Has(v.Dot) {
			n.versions[v.Dot], n.cuts[v.Dot] = storedVersion{&versions[i], in}, n.cuts[v.Dot].With(v.Cut)
		}
	}
	for _, c := range cuts {
		n.cuts[c.Dot] = n.cuts[c.Dot].With(c.Cut)
	}
}

// narrow rewrites one log's changes, which it numbers from 1.
func (n narrowing) narrow(log []loggedChange) error {
	all, overGaps, numbers := document.Mentions{}, document.Mentions{}, map[causal.Dot]int{}
	for i, c := range log {
		if len(c.Adds) == 0 { // it only increments
			continue
		}
		numbers[c.Adds[0].Dot] = i + 1
		err := n.mention(all, i+1, c.value)
		if err == nil && n.takesFromGap(c.Change) {
			err = n.mention(overGaps, i+1, c.value)
		}
		if err != nil && !undecodable(err) {
			return err
		}
	}
	for i := range log {
		c := &log[i]
		if c.making == causal.Unmaking { // it names no field, and means to drop all
			continue
		}
		var drops []causal.Dot
		for _, d := range c.Removes {
			cut, err := n.named(d, all, i, overGaps, numbers[d])
			if undecodable(err) || cut.With(n.cuts[d]) == causal.CutAll {
				drops = append(drops, d)
			} else if err != nil {
				return err
			} else {
				c.Cuts = append(c.Cuts, causal.VersionCut{Dot: d, Cut: cut})
				c.Gone = slices.DeleteFunc(c.Gone, func(gone causal.Dropped) bool { return gone.Dot == d })
			}
		}
		c.Removes = drops
	}
	return nil
}

func (n narrowing) takesFromGap(c causal.Change) bool {
	return slices.ContainsFunc(c.Removes, n.gaps.Has) ||
		slices.ContainsFunc(c.Cuts, func(cut causal.VersionCut) bool { return n.gaps.Has(cut.Dot) })
}

func (n narrowing) mention(m document.Mentions, number int, stored []byte) error {
	if len(stored) == 0 {
		return m.Add(number, nil)
	}
	patch, err := n.codec.Decode(stored)
	if err != nil {
		return err
	}
	return m.Add(number, patch)
}

// named returns the cut of a version's parts that are named by any patch after one number, or by a patch over a gap after another.
// A version that nobody has goes whole.
func (n narrowing) named(d causal.Dot, all document.Mentions, after int, overGaps document.Mentions, written int) (_ causal.Cut, err error) {
	found, has := n.versions[d]
	if !has {
		return causal.CutAll, nil
	}
	v := *found.Version
	if v.Value, err = n.load(v, *found.in); err != nil {
		return "", err
	}
	cut, err := all.CutAfter(after, v)
	if err != nil {
		return "", err
	}
	more, err := overGaps.CutAfter(written, v)
	return cut.With(more), err
}
