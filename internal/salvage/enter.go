package salvage

import (
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// edits emits those that give the replica what it lacks of the key, with their values decoded.
// Each writes again, under its author's name, one version that the replica neither covers nor bans. The first also:
//   - cuts what the folders have removed;
//   - brings the counts that are later than the replica's; and
//   - bans all that the folders had and the replica lacks, and any copy of what they have removed.
//
// Edits that spell out a document's removals come before the copies, and those that spell out its increments after.
func (k *record) edits(mine *held, emit func(causal.Edit) error) error {
	if k.listed {
		return k.dropUndecodable(mine, emit)
	}
	cuts, err := k.removals(mine)
	if err != nil {
		return err
	}
	carried := k.Sums.Keep(func(c causal.Count) bool { return !mine.Sums.Covers(c) })
	offsets := k.Offsets.Keep(func(c causal.Count) bool { return !mine.Offsets.Covers(c) })
	begun := false
	next := func(e causal.Edit) error {
		if e.Key, e.Contested = k.key, true; begun {
			return emit(e)
		}
		labels, err := k.labelBans(mine, cuts)
		if err != nil {
			return err
		}
		begun, e.Carried, e.Offsets, e.Bans = true, carried, offsets, labels.Union(k.bans(mine))
		return k.finish(e, cuts, mine, emit)
	}
	var by authors
	if document.IsKey(k.key) && len(cuts)+len(carried)+len(offsets) > 0 {
		if by, err = k.readAuthors(mine); err != nil {
			return err
		}
	}
	nulls, err := k.nulls(mine, cuts, offsets, by)
	if err != nil {
		return err
	}
	// The removals are spelled once something is known to stay. If nothing does, the key's one edit is a delete.
	afterRemovals := func(e causal.Edit) error {
		if !begun {
			if err := k.spellEach(by.removals(nulls), next); err != nil {
				return err
			}
		}
		return next(e)
	}
	lacks, err := k.copyVersions(mine, afterRemovals)
	if err == nil {
		err = k.spellEach(by.increments(k.additions(mine, carried)), afterRemovals)
	}
	switch last := (causal.Edit{Tombstone: true, Author: k.lastWriter(mine)}); {
	case err != nil || begun || !lacks && len(cuts)+len(carried)+len(offsets) == 0:
		return err
	case !document.IsKey(k.key) || !k.stays(mine, cuts):
		if deleter, known := by.removers.Of(""); known {
			last.Author = deleter
		}
		return next(last)
	case len(nulls) > 0:
		return k.spellEach(by.removals(nulls), next)
	default:
		last.Value = emptyPatch
		return next(last)
	}
}

// emptyPatch is the value of an edit that changes no field. With none, the feed would show a delete.
var emptyPatch = []byte("{}")

// copyVersions emits an edit for each lacked version that is still live, and reports whether any is lacked.
func (k *record) copyVersions(mine *held, emit func(causal.Edit) error) (lacks bool, _ error) {
	for c, v := range k.lacked(mine) {
		left, err := k.left(c, v, mine)
		if lacks = true; err != nil {
			return lacks, err
		} else if !left.live() {
			continue
		}
		// The copy of a copy keeps its label, since that is what edges call both.
		by := causal.Byline{Name: causal.ParseByline(v.Author).Name, Edge: k.members.Name(k.Replica.Member()), Label: v.Name(), Remade: true}
		if by.Label == v.Dot {
			by.Label = causal.CopyLabel(v.Dot)
		}
		if err := emit(causal.Edit{Value: left.value, Author: string(by.EncodeWith(sourcesAfter(v)))}); err != nil {
			return lacks, err
		}
	}
	return lacks, nil
}

// stays reports whether the replica's record has any value or counter left, after some cuts and the folders' offsets.
func (k *record) stays(mine *held, cuts map[causal.Dot]causal.Cut) bool {
	counts := func(sum causal.Count) bool { return !mine.Offsets.Covers(sum) && (k.listed || !k.Offsets.Covers(sum)) }
	return slices.ContainsFunc(mine.Sums, counts) ||
		slices.ContainsFunc(mine.Versions, func(v causal.Version) bool { return !v.Tombstone && cuts[v.Dot] != causal.CutAll })
}

// finish emits the first of a key's edits, which makes some cuts, and waits for the rest of its record as any write does.
func (k *record) finish(first causal.Edit, cuts map[causal.Dot]causal.Cut, mine *held, emit func(causal.Edit) error) error {
	draft, err := causal.NewDraft(causal.Context{}, &mine.Header, mine.at, 0)
	if err != nil {
		return err
	}
	for v := range mine.All() {
		switch cut := cuts[v.Dot]; cut {
		case causal.CutAll:
			draft.Drop(v)
		case "":
			draft.Replace(v) // its context has seen nothing, so it drops only a tombstone
		default:
			draft.Cut(v, cut)
		}
	}
	first.Key, first.Contested, first.Awaits = k.key, true, draft.Awaits()
	return emit(first)
}

// lacked yields, once each, the folders' versions that the replica neither covers nor bans whole, but for edges' writes.
func (k *record) lacked(mine *held) iter.Seq2[*copyOf, causal.Version] {
	return func(yield func(*copyOf, causal.Version) bool) {
		met := map[causal.Dot]bool{}
		for _, c := range k.copies {
			for _, v := range c.Versions {
				if !k.isNew(v.Dot, mine) || isEdgeWrite(v) || mine.Bans.At(causal.Everything).Has(&v) || met[v.Dot] {
					continue
				} else if met[v.Dot] = true; !yield(c, v) {
					return
				}
			}
		}
	}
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
	bans := ahead.Bans
	if _, lost := k.lostMakingOf(v, mine); lost != nil {
		bans = k.withoutLostFirsts(bans, mine)
	}
	after, err := k.remainder(v, mine.stored, cut, bans.Union(mine.Bans))
	var before remainder
	if err == nil && after.live() {
		before, err = k.remainder(v, mine.stored, "", mine.Bans)
	}
	if after.taken == before.taken {
		return "", err
	}
	return after.taken, err
}

// tookFromOriginal returns the parts of a copy that the folders have removed from its original. An earlier salvage
// made that copy. A folder that has had a copy does not count, since the edit that wrote the copy removed the original there.
// An edge's write that has been made again is a copy too.
func (k *record) tookFromOriginal(v causal.Version, mine *held) (causal.Cut, error) {
	label := v.Name()
	if c, lost := k.lostMakingOf(v, mine); lost != nil {
		unaware := k.of(func(c *copyOf) bool { return !c.folder.last.Covers(v.Dot) })
		if !slices.Contains(unaware.copies, c) { // it may have dropped its own making as needless
			return "", nil
		}
		return unaware.cutDownTo(c, *lost, v, mine)
	} else if slices.ContainsFunc(k.copies, func(c *copyOf) bool { _, surely := k.hasOutlived(c, v); return surely }) {
		return causal.CutAll, nil
	} else if !label.IsCopyLabel() || k.suspects.Has(label.Original()) {
		return "", nil
	}
	dot := label.Original()
	unaware := k.of(func(c *copyOf) bool {
		return !c.folder.last.Covers(v.Dot) && !slices.ContainsFunc(c.Versions, func(other causal.Version) bool { return other.Name() == label })
	})
	i := slices.IndexFunc(unaware.copies, func(c *copyOf) bool { return c.seen.Has(dot) })
	if unaware.took(dot) == causal.CutAll {
		return causal.CutAll, nil
	} else if i < 0 {
		return unaware.bannedAs(dot, v, mine)
	}
	return unaware.cutDownTo(unaware.copies[i], *find(&unaware.copies[i].Record, dot), v, mine)
}

// bannedAs returns the parts of the replica's version v that the folders' bans would take if it had another dot.
func (k *record) bannedAs(dot causal.Dot, v causal.Version, mine *held) (cut causal.Cut, err error) {
	original := causal.Version{Dot: dot, Time: v.Time}
	if k.Bans.At(causal.Everything).Has(&original) {
		return causal.CutAll, nil
	} else if len(k.Bans) == 0 || !document.IsKey(k.key) {
		return "", nil
	} else if original.Value, err = k.load(v, mine.stored); err == nil {
		_, cut, err = document.Remainder(original, k.Bans)
	}
	return cut, err
}

// cutDownTo returns the cut that leaves of the replica's version v only what the folders have left of its original.
func (k *record) cutDownTo(c *copyOf, original, v causal.Version, mine *held) (causal.Cut, error) {
	left, err := k.remainder(original, c.stored, k.took(original.Dot), k.Bans)
	if err != nil || !left.live() || !document.IsKey(k.key) {
		return left.taken, err
	}
	patch, err := k.load(v, mine.stored)
	if err != nil {
		return "", err
	}
	return document.CutDownTo(patch, left.value) // the copy's parts have other numbers
}

// bans returns those that keep the folders' edits of the key from showing if they ever arrive, with the folders' own bans.
// They spare the versions that the replica has, and the suspect dots.
func (k *record) bans(mine *held) causal.Bans {
	var whole, makings []causal.Range
	for _, c := range k.copies {
		whole = append(whole, k.toCome(c.seen, mine)...)
		for _, v := range c.Versions {
			if whole = append(whole, causal.Only(v.Dot)); k.isLostMaking(v, mine) && !v.Tombstone {
				makings = append(makings, causal.Only(v.Dot))
			}
		}
		for d, cut := range c.taken {
			if cut == causal.CutAll {
				whole = append(whole, causal.Only(d))
			}
		}
	}
	// A lost making has no copy but the replica's own making, which must stay until the lost one turns up and takes its place.
	entered, own := causal.NewDotSet(whole...).Without(causal.NewDotSet(makings...)), k.Bans
	if len(makings) > 0 {
		own = k.withoutLostFirsts(own, mine)
	}
	// A give-up has lifted the bans of the first makings whose receipts it took.
	own = own.WithoutFirsts(func(f causal.First) bool { return mine.at.Covers(f.Dot) && !k.receipts.made.Covers(f.Label) })
	var bans causal.Bans
	for _, b := range own.Union(causal.Bans{{Scope: causal.Everything, Selection: causal.Selection{Dots: entered}}}) {
		b.Dots = k.toCome(b.Dots, mine)
		b.Until = slices.DeleteFunc(slices.Clone(b.Until), func(d causal.Deadline) bool { return k.suspects.Last(d.Origin) > 0 })
		if !b.Empty() {
			bans = append(bans, b)
		}
	}
	return bans
}

func (k *record) withoutLostFirsts(bans causal.Bans, mine *held) causal.Bans {
	return bans.WithoutFirsts(func(f causal.First) bool { return !mine.at.Covers(f.Dot) })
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
