package conflicts

import (
	"context"
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

// This file implements transfer.Conflicts, by which a state delta brings its conflicts with it.

// Save writes the checkpoint now. It does without, if the write lock cannot be had within a round.
func (c *Conflicts) Save() {
	ctx, cancel := context.WithTimeout(c.eng.Context(), c.eng.Options().Round)
	defer cancel()
	_ = c.eng.UpdateTables(ctx, func(b engine.Tables) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.save(b)
	})
}

// Checked returns the clock up to which a snapshot's table had been checked. It is empty if that cannot be read.
func (c *Conflicts) Checked(table store.ConflictTable) causal.Clock {
	checkpoint, _ := table.Checkpoint()
	r := codec.NewReader(checkpoint)
	known, _ := r.Uint() == layout, r.Uint()
	if checked := causal.ReadClock(r); known && !r.Failed() {
		return checked
	}
	return causal.Clock{}
}

// Has reports whether a record has a conflict.
func (c *Conflicts) Has(key string, record store.Record) (bool, error) {
	return c.conflicted(key, record)
}

// Listed lets the urgent sweep pass over the records that a state delta has brought, as far as their sender had checked
// them. It still merges those that were edited here after the asking, since they may have been staged before that.
func (c *Conflicts) Listed(asked, offered, senderChecked causal.Clock) {
	c.mu.Lock()
	defer c.mu.Unlock()
	checked := c.checked.Clone()
	checked.Meet(asked)
	for origin, last := range offered {
		switch own, senders := checked[origin], senderChecked[origin]; {
		case own < min(asked[origin], last): // this member's own list is behind
		case senders < last:
			checked[origin] = senders
		default:
			checked[origin] = max(own, last)
		}
	}
	maps.DeleteFunc(checked, func(_ causal.Origin, counter uint64) bool { return counter == 0 })
	c.checked = checked
	c.counted.Store(false)
}
