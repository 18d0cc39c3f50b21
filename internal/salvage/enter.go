package salvage

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// enter makes the edits that next drafts, until it has none. Each is drafted against
// the record as it is at that moment, and leaves a state from which a later run can go on.
func (k *record) enter(next func(*held, causal.Origin) (*causal.Batch, error)) error {
	editsMax := 2
	for _, c := range k.copies {
		editsMax += len(c.Versions)
	}
	for range editsMax {
		done := false
		draft := func(stored store.Record, at *causal.Frontier, origin causal.Origin) (*causal.Batch, error) {
			mine, err := k.held(stored, at)
			if err != nil {
				return nil, err
			}
			b, err := next(mine, origin)
			done = b == nil
			return b, err
		}
		if err := k.Replica.Amend(k.ctx, k.key, draft); done || err != nil {
			return err
		} else if err := k.pause(); err != nil {
			return err
		}
	}
	return errors.New("the record still differs after every version has been entered")
}

// nextEdit returns a batch of one edit, with its value decoded, or nil if the replica lacks nothing. The edit:
//   - cuts what the folders have removed;
//   - writes again one version that the replica neither covers nor bans, under its author's name;
//   - brings the counts that are later than the replica's; and
//   - bans all that the folders had and the replica lacks, but for the versions that are still to be written.
func (k *record) nextEdit(mine *held, origin causal.Origin) (*causal.Batch, error) {
	lacked, err := k.lacked(mine)
	if err != nil {
		return nil, err
	}
	cuts, err := k.removals(mine)
	if err != nil {
		return nil, err
	}
	e := causal.Edit{
		Value: lacked.value, Tombstone: !lacked.live,
		Carried: k.Sums.Keep(func(c causal.Count) bool { return !mine.Sums.Covers(c) }),
		Offsets: k.Offsets.Keep(func(c causal.Count) bool { return !mine.Offsets.Covers(c) }),
	}
	if !lacked.any && len(cuts)+len(e.Carried)+len(e.Offsets) == 0 {
		return nil, nil
	}
	e.Bans = k.bans(mine, lacked.later)
	by := causal.Byline{Name: causal.ParseByline(lacked.author).Name}
	if lacked.live {
		by.Edge, by.Label = k.members.Name(origin.Member()), causal.CopyLabel(lacked.first)
	}
	return k.finish(e, by.Encode(), cuts, mine, origin)
}

// finish has an edit make some cuts, and wait for the rest of its record as any write does.
func (k *record) finish(
	e causal.Edit, author []byte, cuts map[causal.Dot]causal.Cut, mine *held, origin causal.Origin,
) (*causal.Batch, error) {
	draft, err := causal.NewDraft(causal.Context{}, &mine.Header, mine.at, origin)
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
	if e.Tombstone && stays && document.IsKey(k.key) {
		e.Value = []byte("{}") // or the feed would show a delete
	}
	e.Key, e.Awaits, e.Contested = k.key, draft.Awaits(), true
	return &causal.Batch{Author: author, Edits: []causal.Edit{e}}, nil
}

// lackedVersions describes those of the folders' versions that the replica neither covers nor bans whole.
type lackedVersions struct {
	// any says that there is one, if only a tombstone, and live that one has a part left.
	any, live bool
	// value and first are the first live one's, and later has the dots of the rest that may be live.
	value, author []byte
	first         causal.Dot
	later         []causal.Range
}

func (k *record) lacked(mine *held) (l lackedVersions, _ error) {
	for _, c := range k.copies {
		for _, v := range c.Versions {
			if !k.isNew(v.Dot, mine) || mine.Bans.At(causal.Everything).Has(&v) || v.Dot == l.first {
				continue
			}
			if l.any = true; l.live {
				if k.took(v.Dot) != causal.CutAll {
					l.later = append(l.later, causal.Only(v.Dot))
				}
				continue
			}
			left, err := k.left(c, v, mine)
			if err != nil {
				return l, err
			}
			if l.author = v.Author; left.live() {
				l.live, l.value, l.first = true, left.value, v.Dot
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
	ahead := &record{run: k.run, key: k.key}
	for _, c := range k.copies {
		if c.folder.hasTrimmed || slices.ContainsFunc(c.Versions, func(v causal.Version) bool { return k.isNew(v.Dot, mine) }) {
			ahead.add(c)
		}
	}
	return ahead
}

// removals returns the cut of each of the replica's versions that has a part which the folders have removed.
func (k *record) removals(mine *held) (cuts map[causal.Dot]causal.Cut, _ error) {
	ahead := k.ahead(mine)
	for _, v := range mine.Versions {
		cut := ahead.took(v.Dot)
		if v.Tombstone || k.suspects.Has(v.Dot) || v.Cut.With(cut) == v.Cut && len(ahead.Bans) == 0 {
			continue
		}
		after, err := k.remainder(v, mine.stored, cut, ahead.Bans.Union(mine.Bans))
		var before remainder
		if err == nil && after.live() {
			before, err = k.remainder(v, mine.stored, "", mine.Bans)
		}
		if err != nil && !undecodable(err) {
			return nil, err
		} else if err == nil && after.taken != before.taken {
			if cuts == nil {
				cuts = map[causal.Dot]causal.Cut{}
			}
			cuts[v.Dot] = after.taken
		}
	}
	return cuts, nil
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
