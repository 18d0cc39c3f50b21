package replica

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// An orphan is a version whose dictionary has gone with an accepted loss (R18). Nothing can decode it, so it is
// part of that loss: its key is declared lost too, and the join of the remnants leaves it out.

// orphanRangesMax bounds the losses that orphans add, which every store and every offer carries.
const orphanRangesMax = 64

// orphanage judges versions, and remembers the dictionaries that it has looked for.
type orphanage struct {
	r    *Replica
	lost map[envelope.ID]bool
}

func newOrphanage(r *Replica) *orphanage { return &orphanage{r, map[envelope.ID]bool{}} }

// holds reports whether a version is an orphan. Every member must first have declared again the dictionaries that it has.
func (o *orphanage) holds(key string, v causal.Version) bool {
	id, needed := envelope.DictionaryOf(v.Value)
	if !needed || roster.Reserved(key) {
		return false
	}
	lost, known := o.lost[id]
	if !known && o.r.store.Losses().Hold(DictionaryKey(id)) {
		_, err := o.r.Dictionaries().find(id)
		lost = neverDecodes(err)
	}
	o.lost[id] = lost
	return lost
}

// Orphans returns some ranges that hold every key with an orphan. It takes a pass over the records, if a dictionary may be lost.
func (d *Damage) Orphans(ctx context.Context) (ranges []store.Range, err error) {
	r := d.r
	dictionaries := store.Range{From: dictionaryPrefix, To: dictionaryPrefix + "\xff"}
	if !slices.ContainsFunc(d.Losses(), func(l store.Loss) bool { _, overlaps := l.Keys.Within(dictionaries); return overlaps }) {
		return nil, nil
	} else if err := r.enter(); err != nil {
		return nil, err
	}
	defer r.leave()
	orphans, task := newOrphanage(r), budget.Task{Budget: r.opts.Budget, Priority: budget.Repair}
	records := r.store.Remnants("")
	for running := false; records.Valid() && ctx.Err() == nil; records.Next() {
		key, found := records.Key(), false
		for c := records.Peek().Cursor(); c.Valid() && !found; {
			v, _ := c.Take(true) // damage ends the cursor, and becomes a hole
			found = orphans.holds(key, v)
		}
		if found && running {
			ranges[len(ranges)-1].To = keyAfter(key)
		} else if found {
			ranges = append(withRoom(ranges), store.Range{From: key, To: keyAfter(key)})
		}
		running = found
		task.Yield(ctx)
	}
	return ranges, errors.Join(ctx.Err(), records.Close())
}

// withRoom joins ranges in pairs, if there is no room for another.
func withRoom(ranges []store.Range) (fewer []store.Range) {
	if len(ranges) < orphanRangesMax {
		return ranges
	}
	for pair := range slices.Chunk(ranges, 2) {
		fewer = append(fewer, store.Range{From: pair[0].From, To: pair[len(pair)-1].To})
	}
	return fewer
}
