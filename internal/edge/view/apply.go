package view

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
)

// A change is usually stored as a merge operand, with no read. But every read of a key folds all its operands, so one
// change in foldEvery is chosen by lot to store the whole record. Past foldBytes the odds fall with the record's size,
// which bounds what is rewritten.
const foldEvery, foldBytes = 8, 4 << 10

// apply makes the pull's changes part of the view, with their commit. It needs Update.
func (p *pull) apply(c wire.Commit) error {
	tx, tables, st := p.Store.Begin(), p.Store.Tables, p.Store.State()
	if err := tx.TakeCommit(c, time.Time{}); err != nil {
		return err
	}
	var keys []string
	var cut bool
	byKey := make(map[string]wire.Changes, len(p.changes))
	for _, change := range p.changes {
		if byKey[change.Key] = append(byKey[change.Key], change); len(byKey[change.Key]) == 1 {
			keys = append(keys, change.Key)
		}
		for _, v := range change.Adds {
			c.Clock.Raise(v.Dot)
		}
		cut = cut || document.IsKey(change.Key) && (change.Whole || len(change.Cuts)+len(change.Removes)+len(change.Bans) > 0)
	}
	before, after := st.Outbox.Streams, tx.State().Outbox.Streams
	receipted := !maps.Equal(before, after)
	for _, key := range keys {
		storeChanges(&tx.Batch, tables, &p.large, key, byKey[key])
		if !receipted || !echoes(tables, key, byKey[key], before, after) {
			tx.Changed = append(tx.Changed, key)
		}
		if st.LostBefore > 0 && len(after) > 0 && !tx.State().Rebuilding {
			// A damaged one is rebuilt anyway.
			if o, _ := tables.Overlay(key); slices.ContainsFunc(byKey[key], o.RevivedBy) {
				tx.Meta().Rebuilding = true
			}
		}
	}
	if receipted {
		noteEnded(&tx.Batch, tables, keys, before, after)
	}
	tx.RaiseClock(c.Clock)
	if err := tx.Commit(p.ctx); err != nil {
		return err
	}
	if cut {
		p.Store.Cut.Store(true)
	}
	p.delivered.Add(uint64(len(p.changes)))
	return p.Store.RebuildOverlays()
}

// storeChanges adds one key's changes to a batch.
func storeChanges(b *db.Batch, tables local.Tables, large *largeRecords, key string, changes wire.Changes) {
	if slices.ContainsFunc(changes, wire.Change.Inherits) {
		view, _ := tables.View(key) // a record in a hole is sent again
		for i := range changes {
			changes[i] = changes[i].Inheriting(view)
			view = changes[i].Apply(view)
		}
	}
	// The lot by size is drawn in two steps. The first goes by what the record is known to have, and needs no read.
	allowance, known := foldAllowance(changes), large.atLeast(key, changes)
	if rand.N(foldEvery) < len(changes) && rand.N(known+1) < allowance {
		// A record that cannot be read is in a hole, which the next comparison repairs.
		view, err := tables.View(key)
		bytes := len(key) + overlay.Bytes(view)
		if large.note(key, bytes); err == nil && rand.N(bytes+1) < max(allowance, known) {
			b.Put(local.ViewTable.Key(key), overlay.EncodeRecord(overlay.Shrink(overlay.Changed(view, changes))))
			return
		}
	}
	for _, change := range changes {
		if change.Whole {
			b.Put(local.ViewTable.Key(key), overlay.EncodeRecord(change.Apply(causal.Record{})))
		} else {
			b.Merge(local.ViewTable.Key(key), change.Append(nil))
		}
	}
}

// largeRecords has the sizes of the large records that have lately been read, and have only grown since. Without it,
// a set that gains one element at a time would be read whole for one addition in foldEvery.
type largeRecords map[string]int

// largeRecordsMax is far more than the large sets that grow at once.
const largeRecordsMax = 1024

func (l *largeRecords) note(key string, bytes int) {
	if bytes <= foldEvery*foldBytes {
		delete(*l, key)
		return
	} else if *l == nil || len(*l) >= largeRecordsMax {
		*l = largeRecords{}
	}
	(*l)[strings.Clone(key)] = bytes
}

// atLeast returns a size that a record will have after some changes, or zero.
func (l *largeRecords) atLeast(key string, changes wire.Changes) int {
	if slices.ContainsFunc(changes, func(c wire.Change) bool { return c.Whole || len(c.Removes)+len(c.Cuts) > 0 }) {
		delete(*l, key)
	}
	return (*l)[key]
}

// foldAllowance returns the size of record that some changes pay for rewriting. Large ones pay for more, or what they
// replace would pile up.
func foldAllowance(changes wire.Changes) (bytes int) {
	for _, c := range changes {
		bytes += foldBytes
		for i := range c.Adds {
			bytes += foldEvery * len(c.Adds[i].Value)
		}
	}
	return bytes
}

// echoes reports whether a key's changes only bring back what its overlay has been showing, given the outbox before
// their receipts and after.
func echoes(tables local.Tables, key string, changes wire.Changes, before, after outbox.Streams) bool {
	o, err := tables.Overlay(key)
	if err != nil || len(o.Last) == 0 {
		return false
	}
	view, err := tables.View(key)
	return err == nil && o.Echoes(view, overlay.Changed(view, changes), before, after)
}

// noteEnded tells b's watches of the keys that show otherwise once some operations are no longer pending, given the
// outbox before their receipts and after. A write that was made and then deleted can end with no change to the view. It
// needs Update. changed has the keys whose records b changes.
func noteEnded(b *db.Batch, tables local.Tables, changed []string, before, after outbox.Streams) {
	told, limit := make(map[string]bool, len(changed)), len(b.Changed)+watchKeysMax
	for _, key := range changed {
		told[key] = true
	}
	for id, s := range before {
		for n := s.Made + 1; n <= after[id].Made && !b.Reset; n++ {
			op, err := tables.Head(causal.Dot{Origin: id, Counter: n})
			for _, w := range op.Writes {
				if !told[w.Key] && !echoes(tables, w.Key, nil, before, after) {
					b.Changed = append(b.Changed, w.Key)
				}
				told[w.Key] = true
			}
			b.Reset = err != nil || len(b.Changed) > limit
		}
	}
}
