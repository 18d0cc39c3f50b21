package salvage

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// edits returns those that give the replica what it lacks of the key, with their values decoded. They must go in one batch.
// Each writes again, under its author's name, one version that the replica neither covers nor bans. The first also:
//   - cuts what the folders have removed;
//   - brings the counts that are later than the replica's; and
//   - bans all that the folders had and the replica lacks, but for the versions that are still to be written.
//
// They are not whole if the versions take more than the room. The cuts and the counts then wait for the last of those.
func (k *record) edits(mine *held, room int) (edits []causal.Edit, whole bool, err error) {
	if k.listed {
		edits, err = k.dropUndecodable(mine)
		return edits, true, err
	}
	lacked, err := k.lacked(mine, room)
	if err != nil {
		return nil, false, err
	}
	if edits = lacked.copies; len(edits) == 0 {
		edits = []causal.Edit{{Tombstone: true, Author: lacked.author}}
	}
	first := &edits[0]
	var cuts map[causal.Dot]causal.Cut
	if whole = len(lacked.later) == 0; whole {
		first.Carried = k.Sums.Keep(func(c causal.Count) bool { return !mine.Sums.Covers(c) })
		first.Offsets = k.Offsets.Keep(func(c causal.Count) bool { return !mine.Offsets.Covers(c) })
		cuts, err = k.removals(mine)
	}
	if err != nil || !lacked.any && len(cuts)+len(first.Carried)+len(first.Offsets) == 0 {
		return nil, whole, err
	}
	first.Bans = k.bans(mine, lacked.later)
	edits, err = k.finish(edits, cuts, mine)
	return edits, whole, err
}

// finish has the first of a key's edits make some cuts, and wait for the rest of its record as any write does.
func (k *record) finish(edits []causal.Edit, cuts map[causal.Dot]causal.Cut, mine *held) ([]causal.Edit, error) {
	draft, err := causal.NewDraft(causal.Context{}, &mine.Header, mine.at, 0)
	if err != nil {
		return nil, err
	}
	stays := len(k.Sums) > 0 || len(mine.Sums) > 0
	for v := range mine.All() {
		switch cut := cuts[v.Dot]; cut {
		case causal.CutAll:
			draft.Drop(v)
		case "":
			stays = !draft.Replace(v) || stays // its context has seen nothing, so it drops only a tombstone
		default:
			draft.Cut(v, cut)
			stays = true
		}
	}
	if edits[0].Awaits = draft.Awaits(); edits[0].Tombstone && stays && document.IsKey(k.key) {
		edits[0].Value = []byte("{}") // or the feed would show a delete
	}
	for i := range edits {
		edits[i].Key, edits[i].Contested = k.key, true
	}
	return edits, nil
}

// lackedVersions describes those of the folders' versions that the replica neither covers nor bans whole.
type lackedVersions struct {
	// any says that there is one, if only a tombstone, and author is the name on the last.
	any    bool
	author string
	// copies write the live ones again, and later has the dots of those that may be live and found no room.
	copies []causal.Edit
	later  []causal.Range
}

func (k *record) lacked(mine *held, room int) (l lackedVersions, _ error) {
	met := map[causal.Dot]bool{}
	for _, c := range k.copies {
		for _, v := range c.Versions {
			if !k.isNew(v.Dot, mine) || mine.Bans.At(causal.Everything).Has(&v) || met[v.Dot] {
				continue
			}
			if l.any, met[v.Dot] = true, true; room <= 0 {
				if k.took(v.Dot) != causal.CutAll {
					l.later = append(l.later, causal.Only(v.Dot))
				}
				continue
			}
			left, err := k.left(c, v, mine)
			if err != nil {
				return l, err
			}
			if l.author = causal.ParseByline(v.Author).Name; left.live() {
				// The copy of a copy keeps its label, since that is what edges call both.
				by := causal.Byline{Name: l.author, Edge: k.members.Name(k.Replica.Member()), Label: causal.CopyLabel(v.Name())}
				e := causal.Edit{Value: left.value, Author: string(by.Encode())}
				l.copies, room = append(l.copies, e), room-sizeOf(e)
			}
		}
	}
	return l, nil
}

// isNew reports whether the replica surely lacks an edit.
func (k *record) isNew(d causal.Dot, mine *held) bool {
	return !mine.at.Covers(d) && !k.suspects.Has(d)
}

// ahead returns the copies that may have a removal which the replica lacks.
//
// Whatever removes a version leaves one of its own, until that is stable. So a folder whose record has no new version
// has no such removal, and what is missing from it is ignored: that would be a fork which nobody has found.
func (k *record) ahead(mine *held) *record {
	return k.of(func(c *copyOf) bool {
		return c.folder.hasTrimmed || slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.isNew(v.Dot, mine) })
	})
}

// removals returns the cut of each of the replica's versions that has a part which the folders have removed.
func (k *record) removals(mine *held) (cuts map[causal.Dot]causal.Cut, _ error) {
	ahead := k.ahead(mine)
	for _, v := range mine.Versions {
		if v.Tombstone || k.suspects.Has(v.Dot) {
			continue
		}
		if cut, err := k.removal(v, ahead, mine); err != nil && !undecodable(err) {
			return nil, err
		} else if err == nil && cut != "" {
			if cuts == nil {
				cuts = map[causal.Dot]causal.Cut{}
			}
			cuts[v.Dot] = cut
		}
	}
	return cuts, nil
}

// removal returns the cut of one of the replica's versions, which is empty if it loses no live part.
func (k *record) removal(v causal.Version, ahead *record, mine *held) (causal.Cut, error) {
	cut, err := k.tookFromOriginal(v, mine)
	if cut = cut.With(ahead.took(v.Dot)); err != nil || v.Cut.With(cut) == v.Cut && len(ahead.Bans) == 0 {
		return "", err
	}
	after, err := k.remainder(v, mine.stored, cut, ahead.Bans.Union(mine.Bans))
	var before remainder
	if err == nil && after.live() {
		before, err = k.remainder(v, mine.stored, "", mine.Bans)
	}
	if after.taken == before.taken {
		return "", err
	}
	return after.taken, err
}

// tookFromOriginal returns the parts of a copy that the folders have removed from its original. A stage or an earlier salvage
// made that copy. A folder that has had a copy does not count, since the edit that wrote the copy removed the original there.
func (k *record) tookFromOriginal(v causal.Version, mine *held) (causal.Cut, error) {
	label := v.Name()
	if !label.IsCopyLabel() || k.suspects.Has(label.Original()) {
		return "", nil
	}
	dot := label.Original()
	unaware := k.of(func(c *copyOf) bool {
		return !c.folder.last.Covers(v.Dot) && !slices.ContainsFunc(c.Versions, func(other causal.Version) bool { return other.Name() == label })
	})
	i := slices.IndexFunc(unaware.copies, func(c *copyOf) bool { return c.seen.Has(dot) })
	if i < 0 {
		return "", nil
	}
	original := find(&unaware.copies[i].Record, dot)
	if original == nil {
		return causal.CutAll, nil
	}
	left, err := k.remainder(*original, unaware.copies[i].stored, unaware.took(dot), unaware.Bans)
	if err != nil || left.taken == "" || !left.live() {
		return left.taken, err
	}
	patch, err := k.load(v, mine.stored)
	if err != nil {
		return "", err
	}
	return document.CutDownTo(patch, left.value) // the copy's parts have other numbers
}

// bans returns those that keep the folders' edits of the key from showing if they ever arrive, with the folders' own bans.
// They spare the versions that the replica has, the suspect dots, and some more.
func (k *record) bans(mine *held, spared []causal.Range) causal.Bans {
	var whole []causal.Range
	for _, c := range k.copies {
		whole = append(whole, k.toCome(c.seen, mine)...)
		for _, v := range c.Versions {
			whole = append(whole, causal.Only(v.Dot))
		}
		for d, cut := range c.taken {
			if cut == causal.CutAll {
				whole = append(whole, causal.Only(d))
			}
		}
	}
	entered := causal.NewDotSet(whole...).Without(causal.NewDotSet(spared...))
	var bans causal.Bans
	for _, b := range k.Bans.Union(causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: entered}}}) {
		b.Dots = k.toCome(b.Dots, mine)
		b.Until = slices.DeleteFunc(slices.Clone(b.Until), func(d causal.Deadline) bool { return k.suspects.Last(d.Origin) > 0 })
		if !b.Empty() {
			bans = append(bans, b)
		}
	}
	return bans
}

// toCome returns those of some dots that are new.
func (k *record) toCome(dots causal.DotSet, mine *held) (left causal.DotSet) {
	for _, r := range dots {
		if r.After = max(r.After, mine.at.Last(r.Origin)); r.After < r.Through {
			left = append(left, r)
		}
	}
	return left.Without(k.suspects)
}
