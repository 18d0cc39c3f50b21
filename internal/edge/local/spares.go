package local

import (
	"context"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/signal"
)

// Spares keeps and drops the operations that every member has. It is safe for concurrent use.
type Spares struct {
	store *Store
	// Mutex is held to drop spares, and by an install, which keeps no orphan of a spare that it will send again.
	signal.Mutex

	// These need the mutex.
	scale     outbox.Scale
	installs  int // when the scale was begun
	narrowing outbox.Narrowing
}

// NewSpares returns those of a store, which must have no others.
func NewSpares(s *Store) *Spares { return &Spares{store: s, Mutex: signal.NewMutex()} }

// Settle takes a parent's word that every member has some operations.
func (sp *Spares) Settle(ctx context.Context, word outbox.Settled) error {
	if _, effects := sp.store.State().Outbox.Step(word); len(effects) == 0 { // as after most frames, which take no lock
		return nil
	}
	return sp.store.Change(ctx, func(tx *Tx) error {
		tx.Step(word)
		return nil
	})
}

// ReleaseDue drops the spares that are too old or take too much room. heard is when a parent last sent a commit.
func (sp *Spares) ReleaseDue(ctx context.Context, heard time.Time) error {
	if !sp.TryLock() { // the install may be waiting for the room that a later task frees
		return nil
	}
	defer sp.Unlock()
	s, st, due := sp.store, sp.store.State(), causal.Clock{}
	pressure := outbox.Pressure{Heard: heard, Cramped: s.Cramped.Load() || s.RoomForWrites() < s.LogLimit/2}
	if s.DB.CountedBytes() > s.LogLimit { // or else nothing need be weighed
		if sp.installs != st.Installs {
			sp.scale, sp.installs = outbox.Scale{}, st.Installs
		}
		sp.scale = sp.scale.With(st.Outbox.Streams, s.Tables)
		pressure.Excess = sp.scale.Bytes() - s.LogLimit
	}
	for op := range st.Outbox.DueSpares(s.Tables, pressure) {
		due.Raise(op.Label)
		sp.scale = sp.scale.Without(op)
	}
	err := sp.Release(ctx, due)
	if err != nil {
		sp.scale = outbox.Scale{}
	}
	return err
}

// Release drops some operations, as far as they are in the view. It needs the mutex.
func (sp *Spares) Release(ctx context.Context, last causal.Clock) error {
	for _, label := range last.Dots() {
		for {
			if s := sp.store.State().Outbox.Streams[label.Origin]; s.Released >= min(label.Counter, s.Made) {
				break
			} else if err := sp.store.Change(ctx, func(tx *Tx) error { return tx.releaseSome(label) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// releaseSome drops one batch of a stream's operations, up to a label.
func (tx *Tx) releaseSome(last causal.Dot) error {
	s, keys := tx.next.Outbox.Streams[last.Origin], map[string]bool{}
	through := causal.Dot{Origin: last.Origin, Counter: s.Released}
	for through.Counter < min(last.Counter, s.Made) && tx.Len() < batchKeysMax {
		through.Counter++
		op, err := tx.store.Tables.Head(through)
		if err != nil {
			return err
		}
		tx.Delete(opTable.label(through))
		tx.Delete(receiptTable.label(through))
		tx.Delete(pushClockTable.label(through))
		tx.deleteValues(op)
		for _, w := range op.Writes {
			keys[w.Key] = true
		}
	}
	tx.Step(outbox.Released{Through: through})
	for key := range keys {
		if err := tx.dropIdleOverlay(key, tx.next.Outbox.Streams); err != nil {
			return err
		}
	}
	return nil
}

// dropIdleOverlay deletes a key's overlay, unless some streams have one of its operations.
func (tx *Tx) dropIdleOverlay(key string, kept outbox.Streams) error {
	o, err := tx.store.Tables.Overlay(key)
	if err == nil && !slices.ContainsFunc(o.Last.Dots(), kept.Holds) {
		tx.Delete(OverlayTable.Key(key))
	}
	return err
}

// Purge takes the keys that the edge no longer holds out of its spares, and then out of its files.
func (sp *Spares) Purge(ctx context.Context) error {
	if !sp.TryLock() {
		return nil
	}
	s, st := sp.store, sp.store.State()
	err := sp.narrow(ctx, st)
	if sp.Unlock(); err != nil || !st.Purging {
		return err
	} else if err := s.DB.Purge(ctx, s.Write); err != nil {
		return err
	}
	return s.ChangeMeta(ctx, func(m *Meta) { m.Purging = s.State().Installs != st.Installs })
}

// narrow needs the mutex.
func (sp *Spares) narrow(ctx context.Context, st *State) error {
	if st.NarrowedAt == 0 {
		return nil
	} else if sp.narrowing.At != st.NarrowedAt {
		sp.narrowing = outbox.Narrowing{At: st.NarrowedAt}
	}
	due, next, err := sp.narrowing.Next(st.Outbox, sp.store.Tables, st.Installed)
	for i := 0; i < len(due) && err == nil; i++ {
		sp.scale = outbox.Scale{}
		err = sp.store.Change(ctx, func(tx *Tx) error { return tx.emptySpare(due[i]) })
	}
	if err == nil {
		sp.narrowing = next
	}
	return err
}

// emptySpare removes an operation's writes, if it is still a spare.
func (tx *Tx) emptySpare(label causal.Dot) error {
	unsettled := tx.next.Outbox.Unsettled()
	if !tx.next.Outbox.Streams.Holds(label) || unsettled.Holds(label) {
		return nil
	}
	op, err := tx.store.Tables.Head(label)
	if err != nil {
		return err
	}
	tx.deleteValues(op)
	for _, w := range op.Writes {
		if err := tx.dropIdleOverlay(w.Key, unsettled); err != nil {
			return err
		}
	}
	op.Writes, op.After = nil, nil
	tx.PutOperation(op)
	return nil
}
