package local

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/storage/lsm"
)

// RebuildOverlays works every overlay out again from the outbox, if the state asks for that. It needs Update.
// The flag is durable and is cleared last, so a crash only makes it begin again.
func (s *Store) RebuildOverlays() error {
	if !s.State().Rebuilding {
		return nil
	}
	for len(s.State().Outbox.Forks) > 0 {
		if err := s.moveFork(); err != nil {
			return err
		}
	}
	if err := s.clearTable(OverlayTable); err != nil {
		return err
	}
	for op, err := range s.State().Outbox.Unsettled().InOrder(s.Tables) {
		if err == nil {
			err = s.layOver(op)
		}
		if err != nil {
			return err
		}
	}
	tx := s.Begin()
	tx.Reset, tx.Meta().Rebuilding, tx.next.Floor = true, false, tx.Position()
	return tx.Commit(s.ctx)
}

// layOver adds an operation to the overlays of its keys.
func (s *Store) layOver(op outbox.Operation) error {
	tx, all := s.Begin(), s.State().Outbox.Streams
	for _, w := range op.Writes {
		l, err := s.Tables.Layers(all, w.Key)
		shown := l.Shown
		if err == nil && all.Pending(op.Label) {
			shown, err = w.Over(l.Shown, op.Byline(s.Name), op.Time)
		}
		if errors.As(err, new(*lsm.HoleError)) && !s.DB.KeptDamaged() {
			continue // the key is refused until the view is repaired, and that rebuilds the overlays again
		} else if err != nil {
			return err
		}
		tx.PutOverlay(w.Key, l.Then(op.Label, w, shown, all))
	}
	return tx.Commit(s.ctx)
}

// moveFork rewrites the pending operations for the outbox's first fork. A crash only makes it begin again.
func (s *Store) moveFork() error {
	box := s.State().Outbox
	m := box.Mover()
	for op, err := range box.Streams.OnlyPending().InOrder(s.Tables) {
		if tx := s.Begin(); err == nil {
			tx.PutOperation(m.Moved(op))
			err = tx.Commit(s.ctx)
		}
		if err != nil {
			return err
		}
	}
	token, err := s.Tables.Token(m.From)
	if err != nil {
		return err
	}
	tx := s.Begin()
	tx.Put(tokenTable.origin(m.To), []byte(token))
	for n := box.Streams[m.From].Last; n > m.Stays; n-- {
		op, _ := s.Tables.Head(causal.Dot{Origin: m.From, Counter: n}) // damage leaves only garbage
		tx.deleteValues(op)
		tx.Delete(opTable.label(op.Label))
	}
	tx.Step(outbox.ForkMoved{})
	if err := tx.Commit(s.ctx); err != nil {
		return err
	}
	return s.Sync(s.ctx) // before any is pushed
}

// clearTable deletes a table's keys, and ends its holes. It needs Update.
func (s *Store) clearTable(t Table) error {
	walk := s.DB.Tree.Walk()
	defer walk.Close()
	walk.Lenient = true
	for walk.Seek(t.All().From, t.All().To); walk.Valid(); {
		tx := s.Begin()
		for ; walk.Valid() && tx.Len() < batchKeysMax; walk.Next() {
			tx.Delete(slices.Clone(walk.Key()))
		}
		if err := tx.Commit(s.ctx); err != nil {
			return err
		}
	}
	if err := walk.Err(); err != nil {
		return err
	}
	return s.DB.EndHoles(t.All(), t.Holes(s.DB.Tree))
}

// Repair ends the holes that damage has left outside the view, and finishes any work that a full disk has put off.
func (s *Store) Repair() error {
	if len(OverlayTable.Holes(s.DB.Tree)) > 0 {
		if err := s.ChangeMeta(s.ctx, func(m *Meta) { m.Rebuilding = true }); err != nil {
			return err
		}
	} else if !s.State().Rebuilding && !s.DB.KeptDamaged() && s.DB.Loss() == db.NoLoss {
		return nil
	}
	return s.Update(s.ctx, func() error { return nil })
}

// ViewHoles returns the ranges of the view that cannot be read. Only a comparison repairs those.
func (s *Store) ViewHoles() []lsm.Hole { return ViewTable.Holes(s.DB.Tree) }
