package salvage

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// Another run, across a cut or a lost disk, may copy from an earlier folder what these folders have removed.
// No ban of a lost dot takes that copy, since it has a new one. So a run also bans the labels of such copies.

// labelBansBytesMax bounds what those bans add to a record. No clock covers a label, so they stay for good, and are in every context.
const labelBansBytesMax = 32 << 10

// labelBans returns the bans that take, from any copy of a lost version, what the folders have removed of that version.
func (k *record) labelBans(mine *held, cuts map[causal.Dot]causal.Cut) (causal.Bans, error) {
	var whole []causal.Range
	for _, c := range k.copies {
		whole = append(whole, c.removed()...)
	}
	parts := map[string][]causal.Range{}
	for c, v := range k.lacked(mine) {
		if v.Name() != v.Dot { // whatever cut a copy has banned its label
			continue
		}
		left, err := k.left(c, v, mine)
		if err == nil && !left.live() {
			whole = append(whole, causal.Only(v.Dot))
		} else if err == nil && left.taken != "" {
			err = k.noteParts(parts, c, v, left.taken)
		}
		if err != nil {
			return nil, err
		}
	}
	var bans causal.Bans
	copied := k.liveLabels(mine, cuts)
	for _, b := range k.Bans.Union(causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: causal.NewDotSet(whole...)}}}) {
		if labels := k.labelsOf(k.toCome(b.Dots, mine)).Without(copied); len(labels) > 0 {
			bans = append(bans, causal.Ban{Scope: b.Scope, Selection: causal.Selection{Dots: labels}})
		}
	}
	var ofParts causal.Bans
	for path, dots := range parts {
		ofParts = append(ofParts, causal.Ban{Scope: causal.Scope{Path: path}, Selection: causal.Selection{Dots: k.labelsOf(causal.NewDotSet(dots...))}})
	}
	slices.SortFunc(ofParts, func(a, b causal.Ban) int { return a.Compare(b.Scope) })
	for _, chosen := range []causal.Bans{bans.Union(ofParts), bans} {
		if chosen.Size() <= labelBansBytesMax {
			return chosen, nil
		}
	}
	return nil, nil
}

// removed returns dots that have every version which the folder has dropped, and none that it holds. Most are of other keys' edits.
func (c *copyOf) removed() causal.DotSet {
	var named, upToGone, held []causal.Range
	for _, gone := range c.Gone {
		named, upToGone = append(named, causal.Only(gone.Dot)), append(upToGone, causal.UpTo(gone.Dot))
	}
	for d, cut := range c.taken {
		if cut == causal.CutAll {
			named = append(named, causal.Only(d))
		}
	}
	for _, v := range c.Versions {
		held = append(held, causal.Only(v.Dot))
	}
	seen := c.seen
	if c.Floor == 0 && !c.folder.hasTrimmed { // its record still says how far the dropped ones go
		seen = seen.Without(seen.Without(causal.NewDotSet(upToGone...)))
	}
	return seen.Union(causal.NewDotSet(named...)).Without(causal.NewDotSet(held...))
}

// noteParts adds a version's dot at each path that a cut takes from it.
func (k *record) noteParts(parts map[string][]causal.Range, c *copyOf, v causal.Version, cut causal.Cut) error {
	patch, err := k.load(v, c.stored)
	if err != nil {
		return err
	}
	paths, err := document.PathsTaken(causal.Version{Value: patch}, nil, cut)
	for _, path := range paths {
		parts[path] = append(parts[path], causal.Only(v.Dot))
	}
	return err
}

// liveLabels returns those of the folders' copies, and of the replica's that outlast some cuts.
// The edit that wrote such a copy removed its original, which says nothing against the copy.
func (k *record) liveLabels(mine *held, cuts map[causal.Dot]causal.Cut) causal.DotSet {
	var labels []causal.Range
	note := func(v causal.Version) {
		if !v.Tombstone && v.Name() != v.Dot {
			labels = append(labels, causal.Only(v.Name()))
		}
	}
	for _, c := range k.copies {
		for _, v := range c.Versions {
			note(v)
		}
	}
	for _, v := range mine.Versions {
		if cuts[v.Dot] != causal.CutAll {
			note(v)
		}
	}
	return causal.NewDotSet(labels...)
}

// labelsOf returns the labels that copies of some versions would have. It passes over the names that are labels already.
func (k *record) labelsOf(names causal.DotSet) causal.DotSet {
	var labels []causal.Range
	for _, r := range names {
		if _, isDot := k.members.Member(r.Origin.Member()); isDot {
			labels = append(labels, causal.CopyLabels(r))
		}
	}
	return causal.NewDotSet(labels...)
}
