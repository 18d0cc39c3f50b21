package local

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
)

// Package db repairs the outbox and the state from their second copy. This file deals with what that leaves:
// a view that has been lost, and operations whose every copy is damaged.

// recoverFromLoss makes the state sound again after a db.Loss. It needs Update. A crash only makes it begin again.
func (s *Store) recoverFromLoss() error {
	loss := s.DB.Loss()
	if loss == db.NoLoss {
		return nil
	}
	tx := s.Begin()
	tx.Reset = true
	tx.next.dropView()
	if loss == db.KeptLost {
		// Clients may have been shown operations that nobody has now.
		m := tx.Meta()
		m.LostBefore, m.MovedAt, m.DamagedAt = tx.Position(), tx.Position(), tx.Position()
		m.DoubtRetries()
		if err := tx.next.recount(s.Tables, tx.Step); err != nil {
			return err
		}
		for id, stream := range tx.next.Outbox.Streams {
			tx.Put(streamTable.origin(id), stream.Encode())
		}
	}
	err := tx.beginRun(s.ctx)
	if err == nil && loss == db.KeptLost {
		err = s.replaceLostOperations()
	}
	if err == nil {
		s.DB.ClearLoss()
	}
	return err
}

// outboxRefilled is db.Options.Refilled. It can vouch only for operations and their values: the streams say
// which there must be, and none is rewritten unless it has been lost, which sets it aside.
func outboxRefilled(d *db.DB, holes []lsm.Hole) bool {
	st, _, err := loadState(d)
	if err != nil || len(st.Outbox.SetAside) > 0 || slices.ContainsFunc(holes, func(h lsm.Hole) bool {
		return bytes.Compare(h.From, opTable.All().From) < 0 ||
			h.To == nil || bytes.Compare(h.To, valueTable.All().To) > 0
	}) {
		return false
	}
	for id, s := range st.Outbox.Streams {
		for label := (causal.Dot{Origin: id, Counter: s.Released + 1}); label.Counter <= s.Last; label.Counter++ {
			op, err := getHead(d.Left, label)
			if err != nil || slices.ContainsFunc(op.Writes, func(w wire.Write) bool {
				_, err := d.Left(valueKey(label, w.Key))
				return err != nil && !w.Delete
			}) {
				return false
			}
		}
	}
	return true
}

// dropView has the edge refuse all records until its next comparison.
func (st *State) dropView() {
	st.lastParent, st.Parent, st.Rebuilding = cmp.Or(st.Parent, st.lastParent), 0, true
}

// recount has the outbox include any operation that has outlived the record of its stream. step must apply an event
// to st.
func (st *State) recount(t Tables, step func(outbox.Event)) error {
	return Each(t.tree, opTable.All(), func(key, _ []byte) (err error) {
		label := parseLabel(key)
		s, held := st.Outbox.Streams[label.Origin]
		if !held {
			s, err = t.Stream(label.Origin)
		}
		if err != nil || label.Counter <= s.Last {
			return err
		}
		op, err := t.Head(label)
		step(outbox.Found{Label: label, Hash: op.Hash, Stored: s, Parent: cmp.Or(st.Parent, st.lastParent)})
		return err
	})
}

// replaceLostOperations puts an operation with no write in the place of each that is lost, so that later ones can go.
func (s *Store) replaceLostOperations() error {
	for id, stream := range s.State().Outbox.Streams {
		var before outbox.Operation
		for label := (causal.Dot{Origin: id, Counter: stream.Released + 1}); label.Counter <= stream.Last; label.Counter++ {
			op, err := s.Tables.Head(label)
			if errors.Is(err, outbox.ErrLost) { // its neighbours may have its hashes
				after, _ := s.Tables.Head(causal.Dot{Origin: id, Counter: label.Counter + 1})
				op.Position, op.Follows, op.Hash = before.Position, before.Hash, after.Follows
				op.Time = cmp.Or(before.Time, after.Time, time.Now().UnixMilli())
			} else if err == nil {
				if op.Values < 0 { // so any empty value may be a lost one
					op.Values = len(slices.DeleteFunc(slices.Clone(op.Writes), func(w wire.Write) bool { return w.Delete }))
				}
				err = op.LoadValues(s.Tables)
			}
			if errors.Is(err, outbox.ErrLost) {
				err = s.replaceLost(op)
			}
			if before = op; err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceLost sets aside what is left of an operation, and lists it as lost.
func (s *Store) replaceLost(op outbox.Operation) error {
	tx, remains := s.Begin(), op
	values := lsm.Range{From: valueTable.label(op.Label), To: append(valueTable.label(op.Label), 0xff)}
	err := Each(s.DB.Tree, values, func(key, value []byte) error {
		w := wire.Write{Key: string(key[labelBytes:]), Value: bytes.Clone(value)}
		if len(op.Writes) == 0 {
			remains.Writes = append(remains.Writes, w)
		}
		tx.Delete(valueKey(op.Label, w.Key))
		return nil
	})
	if err != nil {
		return err
	}
	if tx.next.Outbox.Streams.Pending(op.Label) { // or else a member has it
		s.Logger.Error("every copy of a write is damaged, so it is lost unless it had been sent; later writes go on without it",
			"label", op.Label)
		tx.keepAside(remains)
		tx.Put(lostTable.label(op.Label), []byte{1})
	}
	op.Writes = nil
	tx.PutOperation(op)
	return tx.Commit(s.ctx)
}

func (m *Meta) lastLoss() uint64 { return max(m.DamagedAt, m.OrphanedAt) }

// ForgetAcceptedLoss ends the reports of damage and of orphans, once an operator has accepted those.
func (s *Store) ForgetAcceptedLoss() error {
	var accepted uint64
	if s.State().lastLoss() == 0 || disk.Load(s.FS, s.Path(acceptedFile), &accepted) != nil {
		return nil
	}
	return s.Update(s.ctx, func() error {
		if s.State().lastLoss() != accepted {
			return nil
		} else if err := s.clearTable(lostTable); err != nil {
			return err
		}
		tx := s.Begin()
		tx.Meta().DamagedAt, tx.Meta().OrphanedAt = 0, 0
		return tx.Commit(s.ctx)
	})
}
