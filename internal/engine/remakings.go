package engine

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A needless remaking may meet its first making after that one's ban has been trimmed, and even its record. So a replica
// empties it for itself, before any reader can see it. That follows from the records alone, and so needs no entry in the log.
// The stream's home later drops the tombstone and its note, with an ordinary edit.

// emptyRemakings gives change the cuts that empty some remakings.
func emptyRemakings(notes []causal.Version, change func(key string, c causal.Change)) {
	for _, note := range notes {
		for _, v := range remaking.Versions(note) {
			change(v.Key, causal.Change{Cuts: []causal.VersionCut{{Dot: v.Dot, Cut: causal.CutAll}}})
		}
	}
}

// checkRemaking is called for an edit that writes a note, once the edits that it lists are in the group.
// A first making that is in the same group, or comes in a later one, brings its own ban.
func (g *group) checkRemaking(e *causal.Edit, dot causal.Dot) {
	label := remaking.LabelOf(e.Key)
	// If either is damaged, its repair calls emptyNeedlessRemakings.
	receipt, _ := g.eng.store.Get(remaking.ReceiptKey(label.Origin))
	stored, _ := g.eng.store.Get(e.Key)
	if g.notes == nil {
		g.notes = map[string][]causal.Version{}
	}
	g.notes[e.Key] = append(g.notes[e.Key], causal.Version{Dot: dot, Value: bytes.Clone(e.Value)})
	notes := slices.Concat(stored.Siblings(), g.notes[e.Key])
	slices.SortFunc(notes, func(a, b causal.Version) int { return a.Dot.Compare(b.Dot) })
	emptyRemakings(remaking.MakingsIn(receipt.Versions).Needless(label, notes), g.writes.Change)
}

// emptyNeedlessRemakings follows whatever brings records without their edits: a state delta, a repair, or a start,
// since a crash may have come between one of those and this. It needs the write lock.
func (eng *Engine) emptyNeedlessRemakings() error {
	return remaking.EachNeedless(eng.store, func(_ causal.Dot, notes []causal.Version) bool {
		eng.commitUnlogged(func(b *store.Batch) { emptyRemakings(notes, b.Change) })
		return true
	})
}

// keysToEmpty returns those that emptyNeedlessRemakings will change, or every key if it cannot tell. No state delta or repair names them.
func (eng *Engine) keysToEmpty() []store.Range {
	keys, _ := eng.remakingsToEmpty()
	return keys
}

// remakingsToEmpty is keysToEmpty, with the dots of the versions that will go.
func (eng *Engine) remakingsToEmpty() (keys []store.Range, dots []causal.Range) {
	err := remaking.EachNeedless(eng.store, func(_ causal.Dot, notes []causal.Version) bool {
		for _, note := range notes {
			for _, v := range remaking.Versions(note) {
				if eng.mayShow(v) {
					keys, dots = append(keys, store.Range{From: v.Key, To: v.Key + "\x00"}), append(dots, causal.Only(v.Dot))
				}
			}
		}
		return true
	})
	if err != nil {
		keys = append(keys, store.Range{})
	}
	return keys, dots
}

// mayShow is false if a key's record lacks a version, has only its tombstone, or is in a hole.
func (eng *Engine) mayShow(version store.Queued) bool {
	record, err := eng.store.Read(version.Key)
	if err != nil {
		return !store.IsHole(err)
	}
	defer record.Close()
	versions := record.Cursor()
	for v := range versions.All() {
		if v.Dot == version.Dot {
			return !v.Tombstone
		}
	}
	return versions.Err() != nil
}

// emptyAfterRepair is emptyNeedlessRemakings for when damage may have hidden a receipt or a note. A repair stops no reader
// and has no entry in the log, so if this changes a record it makes an empty entry, which resets subscribers.
func (eng *Engine) emptyAfterRepair(ctx context.Context) error {
	keys, dots := eng.remakingsToEmpty()
	if len(keys) == 0 {
		return nil
	} else if earlier := eng.damage.emptied.Load(); earlier != nil {
		dots = append(dots, *earlier...)
	}
	eng.damage.emptied.Store(new(causal.NewDotSet(dots...)))
	eng.announce(nil, keys)
	position := eng.log.Append(wal.Entry{})
	for _, key := range keys {
		eng.touched.slot(key.From).Store(position) // before a reader can see the change
	}
	eng.showing.Store(position)
	err := eng.emptyNeedlessRemakings()
	eng.newGroup().apply(position)
	return cmp.Or(err, eng.log.Sync(ctx, position))
}

// emptyRemakingsIn is emptyNeedlessRemakings for the records that a repair has made again from older copies and the log.
func (eng *Engine) emptyRemakingsIn(draft *store.Draft) (err error) {
	ranges := draft.Ranges()
	unread := remaking.EachNeedless(eng.store, func(_ causal.Dot, notes []causal.Version) bool {
		emptyRemakings(notes, func(key string, c causal.Change) {
			if err == nil && slices.ContainsFunc(ranges, func(r store.Range) bool { return r.Holds(key) }) {
				err = draft.Change(key, c)
			}
		})
		return err == nil
	})
	return cmp.Or(err, unread)
}

// CheckRemakings returns ErrDamaged if a record has a live remaking whose receipt or note was in a hole when it was read. It may be needless,
// and would then bring back a deleted value. Its batch cannot be held back instead, since the repair waits for that.
func (d *Damage) CheckRemakings(record store.Record) error {
	holes := d.eng.store.Holes()
	if ending := d.ending.Load(); ending != nil {
		holes = *ending
	}
	emptied := d.emptied.Load() // after ending, which a repair clears last
	if len(holes) == 0 && emptied == nil {
		return nil
	}
	return checkRemakings(holes, emptied, record)
}

func checkRemakings(holes store.Holes, emptied *causal.DotSet, record store.Record) error {
	versions := record.Cursor()
	for v := range versions.All() {
		if v.Tombstone || !v.Remade() {
			continue
		}
		hidden := holes.Hold(remaking.ReceiptKey(v.Name().Origin)) || holes.Hold(remaking.NoteKey(v.Name()))
		if hidden || emptied != nil && emptied.Has(v.Dot) {
			return ErrDamaged
		}
	}
	return versions.Err()
}
