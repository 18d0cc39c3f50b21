//go:build unported

package document

// foldThrough returns what would be left of the generations before another if they were folded, and the parts that would go.
// Of the fold itself it is right only about the next. An offset stays for as long as its sum has not been delivered.
func (c *counter) foldThrough(path string, before uint64, delivered func(causal.Dot) bool) (left []part, spent []*part) {
	next, replaced, live := c.next(), c.replaced, !c.cleared
	if c.cleared {
		replaced = c.folded
		replaced.began = c.allReplaced().began
	}
	for _, e := range c.entries {
		if g := e.generation(); g < before {
			live, spent = live || (g >= c.horizon || e.late) && e.live(), append(spent, e.parts...)
			if e.offset == nil {
				continue
			}
			offset := part{field: field{path: path, kind: kindOffset}, sum: e.offset.sum}
			if offset.loose = e.stillAwaited() || !delivered(offset.sum.last); offset.loose || !replaced.spans(e.whole()) {
				left = append(left, offset)
			}
		}
	}
	if !live || !c.cleared && c.newest == nil { // so one offset can stand for them all
		left, replaced = slices.DeleteFunc(left, func(p part) bool { return !p.loose }), next
	}
	if left = append(left, part{field: field{path: path, kind: kindFold}, fold: &next}); replaced.before > 0 {
		left = append(left, part{field: field{path: path, kind: kindFoldOffset}, fold: &replaced})
	}
	for _, p := range slices.Concat(c.seals, c.folds, c.foldOffsets) {
		if p.fold.before <= before {
			spent = append(spent, p)
		}
	}
	return left, spent
}

// sealed returns the seals of the generation that is next to be folded.
func (c *counter) sealed() []*part {
	return slices.DeleteFunc(slices.Clone(c.seals), func(p *part) bool { return p.fold.before != c.folded.before+1 })
}

// foldable reports whether c is sealed, or is worth sealing. c may be nil.
func (c *counter) foldable() bool {
	if c == nil || c.doubtful || len(c.seals) == 0 && len(c.entries)+len(c.folds)+len(c.foldOffsets) <= savingMin {
		return false
	}
	left, spent := c.foldThrough("", c.open+1, func(causal.Dot) bool { return true })
	return len(c.sealed()) > 0 || len(spent)-len(left) >= savingMin
}

// Fold drafts the next step for each counter that is ready for one, and reports whether any is. unanimous has only edits
// that every member has, and the record has all that any member had made before it had those. Afterwards d is of no further use.
func (d *Document) Fold(cover causal.Cover, unanimous func(causal.Dot) bool) (e causal.Edit, ready bool) {
	dr := newDraft(d, Write{Cover: cover}, nil)
	everywhere := func(p *part) bool { return unanimous(p.of.Dot) }
	var parts []part
	room := BytesMax / 2
	for _, path := range slices.Sorted(maps.Keys(d.nodes)) {
		c := d.nodes[path].counter
		if d.partial || !c.foldable() {
			continue
		}
		seals := c.sealed()
		left, spent := c.foldThrough(path, c.folded.before+1, cover.Covers)
		if len(seals) == 0 {
			left, spent = []part{{field: field{path: path, kind: kindSeal}, fold: &fold{before: c.folded.before + 1}}}, nil
		} else if !slices.ContainsFunc(seals, everywhere) || slices.ContainsFunc(spent, func(p *part) bool { return p.kind == kindSum && !everywhere(p) }) {
			continue
		}
		size := len(appendCounters(nil, left))
		if size > room {
			continue
		}
		parts, room = append(parts, left...), room-size
		for _, p := range spent {
			dr.spent[p] = true
		}
		for _, p := range c.folds { // so whoever has a seal has the fold before it, and will not make that again
			dr.needed[p.of] = true
		}
	}
	e = causal.Edit{Value: appendCounters([]byte("null"), parts), Replaces: dr.cutHeld(map[causal.Dot]bool{}), Contested: d.Conflicted()}
	slices.SortFunc(e.Replaces, func(a, b causal.Replaced) int { return a.Dot.Compare(b.Dot) })
	return e, len(parts) > 0
}

// HasFold reports whether a reader sees a folded counter.
func (d *Document) HasFold() bool { return len(sightOf(d.Context(nil)).folds) > 0 }

