package local

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/lsm"
)

// TakeCommit adds a parent's commit to a transaction: its position and its receipts. sparedAt is the time that an
// install gives to any spare without one.
func (tx *Tx) TakeCommit(c wire.Commit, sparedAt time.Time) (err error) {
	if c.Install {
		tx.keepCitations()
	}
	tx.next.Cursor = Cursor{c.Position, time.Now().Add(-time.Duration(c.LagMS) * time.Millisecond)}
	tx.Put(cursorKey, tx.next.Cursor.encode())
	retired := outbox.Streams{}
	for id := range c.Receipts {
		if _, held := tx.next.Outbox.Streams[id]; held {
			continue
		} else if retired[id], err = tx.store.Tables.Stream(id); err != nil {
			return err
		}
	}
	tx.Step(outbox.Committed{
		Receipts: c.Receipts, Dots: c.ReceiptDots, Retired: retired, Install: c.Install, Lost: c.Lost, Now: sparedAt,
	})
	return nil
}

// RaiseClock has the view's clock cover another. A transaction may call it once.
func (tx *Tx) RaiseClock(clock causal.Clock) {
	tx.raised = clock.Beyond(tx.store.clock)
	tx.putClock(tx.raised)
}

func (tx *Tx) putClock(entries causal.Clock) {
	for o, n := range entries {
		tx.Put(clockTable.origin(o), codec.AppendUint(nil, n))
	}
}

// KeepPushClocks saves the view's clock for the operations so far, which need no later one. The clock of a coming
// install may have edits that their homes cannot get, or hide a give-up.
func (tx *Tx) KeepPushClocks() {
	for id, s := range tx.store.State().Outbox.Streams {
		key := pushClockTable.label(causal.Dot{Origin: id, Counter: s.Last})
		if saved, err := tx.store.DB.Tree.Get(key); saved == nil && err == nil {
			tx.Put(key, tx.store.clock.Append(nil))
		}
	}
}

// Install is Commit for the end of a comparison. The load, the batch and the view's new clock enter the tree in one
// durable step. holes are those of the view that the load repairs.
func (tx *Tx) Install(ctx context.Context, load *db.Load, clock causal.Clock, holes []lsm.Hole) error {
	s := tx.store
	for o := range s.clock {
		tx.Delete(clockTable.origin(o))
	}
	tx.putClock(clock)
	tx.next.Installs++
	return s.DB.Ingest(ctx, load, tx.batch(), func(position uint64) {
		s.clock, tx.next.Floor = clock, position
		_ = s.DB.EndHoles(ViewTable.All(), holes) // any later damage takes another comparison
		tx.publish(position)
	})
}

// KeepVoucher stores a stream's voucher, unless the edge has a later one. It keeps each stream's latest for good,
// since a client may write with a context of any age.
func (tx *Tx) KeepVoucher(v wire.Voucher) {
	if id := v.Label.Origin; v.Label.Counter > tx.store.Tables.Voucher(id).Label.Counter {
		tx.Put(voucherTable.origin(id), v.Append(nil))
	}
}

// MoveForks begins a new run, and gives new labels to the operations that are after the outbox's forks.
// The transaction is committed, unless there is no fork.
func (tx *Tx) MoveForks(ctx context.Context) error {
	if len(tx.next.Outbox.Forks) == 0 {
		return nil
	}
	tx.store.Logger.Error(
		"this process was resumed from a snapshot of its memory, or has a clone, so its later writes are sent under new labels",
		"action", "stop any clone")
	m := tx.Meta()
	m.Rebuilding, m.LostBefore, m.MovedAt = true, tx.Position(), tx.Position()
	if err := tx.beginRun(ctx); err != nil {
		return err
	}
	return tx.store.RebuildOverlays()
}
