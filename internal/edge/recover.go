package edge

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
)

// Package db repairs the outbox and the state from their second copy. This file deals with what that leaves:
// a view that has been lost, and operations whose every copy is damaged.

// recoverFromLoss makes the state sound again after a db.Loss. It needs the write lock. A crash only makes it begin again.
func (e *Edge) recoverFromLoss() error {
	loss := e.db.Loss()
	if loss == db.NoLoss {
		return nil
	}
	b, next := &db.Batch{Reset: true}, *e.state.Load()
	next.dropView()
	if loss == db.KeptLost {
		// Clients may have been shown operations that nobody has now.
		next.LostBefore, next.MovedAt, next.DamagedAt = next.position+1, next.position+1, next.position+1
		next.doubtRetries()
		if err := next.recount(e.db.Tree); err != nil {
			return err
		}
		for id, s := range next.outbox {
			b.Put(streamTable.origin(id), s.encode())
		}
	}
	err := e.beginRun(e.ctx, b, next)
	if err == nil && loss == db.KeptLost {
		err = e.replaceLostOperations()
	}
	if err == nil {
		e.db.ClearLoss()
	}
	return err
}

// outboxRefilled is db.Options.Refilled. It can vouch only for operations and their values: the streams say
// which there must be, and none is rewritten unless it has been lost, which sets it aside.
func outboxRefilled(d *db.DB, holes []lsm.Hole) bool {
	st, _, err := loadState(d)
	if err != nil || len(st.SetAside) > 0 || slices.ContainsFunc(holes, func(h lsm.Hole) bool {
		return bytes.Compare(h.From, opTable.all().From) < 0 || h.To == nil || bytes.Compare(h.To, valueTable.all().To) > 0
	}) {
		return false
	}
	for id, s := range st.outbox {
		for label := (causal.Dot{Origin: id, Counter: s.released + 1}); label.Counter <= s.last; label.Counter++ {
			op, err := getOperation(d.Left, label)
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
func (st *state) dropView() {
	st.lastParent, st.Parent, st.Rebuilding = cmp.Or(st.Parent, st.lastParent), 0, true
}

// recount makes the outbox include any operation that has outlived the record of its stream.
// If its home is unknown too, the parent must do, and will take the operation for one that may have been made before.
func (st *state) recount(tree *lsm.Tree) error {
	st.outbox = maps.Clone(st.outbox)
	return each(tree, opTable.all(), func(key, _ []byte) (err error) {
		label := parseLabel(key)
		s, held := st.outbox[label.Origin]
		if !held {
			s, err = readStream(tree, label.Origin)
		}
		if err != nil || label.Counter <= s.last {
			return err
		} else if s.last == 0 {
			s = stream{home: cmp.Or(st.Parent, st.lastParent), made: label.Counter - 1, released: label.Counter - 1}
		}
		op, err := readOperation(tree, label)
		s.last, s.hash = label.Counter, op.hash
		st.outbox[label.Origin] = s
		return err
	})
}

// replaceLostOperations puts an operation with no write in the place of each that is lost, so that later ones can go.
func (e *Edge) replaceLostOperations() error {
	for id, s := range e.state.Load().outbox {
		var before operation
		for label := (causal.Dot{Origin: id, Counter: s.released + 1}); label.Counter <= s.last; label.Counter++ {
			op, err := readOperation(e.db.Tree, label)
			if errors.Is(err, errOperationLost) { // its neighbours may have its hashes
				after, _ := readOperation(e.db.Tree, causal.Dot{Origin: id, Counter: label.Counter + 1})
				op.position, op.time, op.follows, op.hash = before.position, cmp.Or(before.time, after.time, time.Now().UnixMilli()), before.hash, after.follows
			} else if err == nil {
				if op.values < 0 { // so any empty value may be a lost one
					op.values = len(slices.DeleteFunc(slices.Clone(op.Writes), func(w wire.Write) bool { return w.Delete }))
				}
				err = op.loadValues(e.db.Tree)
			}
			if errors.Is(err, errOperationLost) {
				err = e.replaceLost(op)
			}
			if before = op; err != nil {
				return err
			}
		}
	}
	return nil
}

// replaceLost sets aside what is left of an operation, and lists it as lost.
func (e *Edge) replaceLost(op operation) error {
	b, next, remains := new(db.Batch), *e.state.Load(), op
	values := lsm.Range{From: valueTable.label(op.label), To: append(valueTable.label(op.label), 0xff)}
	err := each(e.db.Tree, values, func(key, value []byte) error {
		w := wire.Write{Key: string(key[labelBytes:]), Value: bytes.Clone(value)}
		if len(op.Writes) == 0 {
			remains.Writes = append(remains.Writes, w)
		}
		b.Delete(valueKey(op.label, w.Key))
		return nil
	})
	if err != nil {
		return err
	}
	if next.outbox.pending(op.label) { // or else a member has it
		e.opts.Logger.Error("every copy of a write is damaged, so it is lost unless it had been sent; later writes go on without it", "label", op.label)
		next.keepAside(b, remains)
		b.Put(lostTable.label(op.label), []byte{1})
	}
	op.Writes = nil
	op.save(b)
	return e.commit(e.ctx, b, next)
}

// endBeforeLost fits a push to the rule that only its first operation may have no write, and only if it is unblocked.
func endBeforeLost(request *wire.Push) {
	lost := func(op wire.Op) bool { return len(op.Writes) == 0 }
	if lost(request.Ops[0]) {
		request.Unblock = true
		request.Oldest = request.Oldest || request.Hashes[0] == 0 // the one before is lost too, so there is no hash to check
	}
	if i := 1 + slices.IndexFunc(request.Ops[1:], lost); i > 0 {
		request.Ops, request.Hashes = request.Ops[:i], request.Hashes[:i+1]
	}
}

func (m *meta) lastLoss() uint64 { return max(m.DamagedAt, m.OrphanedAt) }

// forgetAcceptedLoss ends the reports of damage and of orphans, once an operator has accepted those.
func (e *Edge) forgetAcceptedLoss() error {
	var accepted uint64
	if e.state.Load().lastLoss() == 0 || disk.Load(e.opts.FS, e.path(acceptedFile), &accepted) != nil {
		return nil
	}
	return e.update(e.ctx, func() error {
		if e.state.Load().lastLoss() != accepted {
			return nil
		} else if err := e.clearTable(lostTable); err != nil {
			return err
		}
		b, next := new(db.Batch), *e.state.Load()
		next.DamagedAt, next.OrphanedAt = 0, 0
		next.meta.save(b)
		return e.commit(e.ctx, b, next)
	})
}
