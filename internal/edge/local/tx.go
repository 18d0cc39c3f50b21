package local

import (
	"context"
	"encoding/json"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/view/overlay"
)

// batchKeysMax is where a batch of background work ends, so that it holds little memory and keeps writers waiting
// only briefly.
const batchKeysMax = 2000

// Update calls change with the right to commit. It first finishes whatever must come before any other change.
func (s *Store) Update(ctx context.Context, change func() error) error {
	if err := s.DB.Lock(ctx); err != nil {
		return err
	}
	defer s.DB.Unlock()
	if err := s.recoverFromLoss(); err != nil {
		return err
	} else if err := s.beginRunIfDue(ctx); err != nil {
		return err
	} else if err := s.RebuildOverlays(); err != nil {
		return err
	}
	return change()
}

// Change commits one transaction, unless fill fails or leaves it with nothing to store.
func (s *Store) Change(ctx context.Context, fill func(*Tx) error) error {
	return s.Update(ctx, func() error {
		tx := s.Begin()
		if err := fill(tx); err != nil || tx.Len() == 0 && !tx.metaChanged {
			return err
		}
		return tx.Commit(ctx)
	})
}

// ChangeMeta commits a change to the meta alone.
func (s *Store) ChangeMeta(ctx context.Context, change func(*Meta)) error {
	return s.Change(ctx, func(tx *Tx) error {
		change(tx.Meta())
		return nil
	})
}

// Write is a db.Writer.
func (s *Store) Write(ctx context.Context, fill func(*db.Batch) error) error {
	return s.Change(ctx, func(tx *Tx) error { return fill(&tx.Batch) })
}

// A Tx is a batch, and the state that goes with it. The two become visible in one step.
type Tx struct {
	db.Batch

	store       *Store
	next        State
	metaChanged bool
	raised      causal.Clock // the entries that raise the view's clock
	queuedBytes int64
}

// Begin returns an empty transaction. It needs Update, and no other may be committed before it.
func (s *Store) Begin() *Tx { return &Tx{store: s, next: *s.State()} }

// State returns the state as the transaction has left it so far. Only the transaction's methods may change that.
func (tx *Tx) State() *State { return &tx.next }

// Position returns the position that the transaction will have.
func (tx *Tx) Position() uint64 { return tx.next.Position + 1 }

// Meta returns the meta to be changed in place. The transaction will store it.
func (tx *Tx) Meta() *Meta {
	tx.metaChanged = true
	return &tx.next.Meta
}

// Step takes the outbox through an event, and adds the effects to the transaction.
// Any stream that the event closes stays closed, even if the transaction is never committed.
func (tx *Tx) Step(event outbox.Event) {
	var effects []outbox.Effect
	tx.next.Outbox, effects = tx.next.Outbox.Step(event)
	for _, effect := range effects {
		tx.perform(effect)
	}
	if closed, changed := tx.store.State().Outbox.ClosedAs(tx.next.Outbox); changed {
		now := *tx.store.State()
		now.Outbox = closed
		tx.store.state.Store(&now)
	}
}

func (tx *Tx) perform(effect outbox.Effect) {
	switch e := effect.(type) {
	case outbox.StoreStream:
		tx.Put(streamTable.origin(e.ID), e.Stream.Encode())
	case outbox.StoreReceipt:
		tx.Put(receiptTable.label(e.Label), e.Dot.Append(nil))
	case outbox.StoreToken:
		tx.Put(tokenTable.origin(e.ID), []byte(tx.store.Grant().Token))
	case outbox.DropToken:
		tx.Delete(tokenTable.origin(e.ID))
	case outbox.StoreSpares:
		tx.Put(spareKey, tx.next.Outbox.Spares.Encode())
	case outbox.StoreDoubts:
		tx.metaChanged = true
	case outbox.Unshow:
		m := tx.Meta()
		m.Rebuilding, m.LostBefore = true, tx.Position()
	case outbox.OtherLife:
		if !tx.next.RetriesInDoubt() {
			tx.store.Logger.Warn(
				"the cluster has writes of this edge that its disk lacks: the disk is new, restored or a copy",
				"stream", e.ID)
		}
		tx.Meta().DoubtRetries() // their idempotency records are not here
	default:
		panic("an unknown effect")
	}
}

// Enqueue adds a client's operation, whose writes take about some bytes in a push, to the outbox.
func (tx *Tx) Enqueue(slot outbox.Slot, op outbox.Operation, bytes int) {
	tx.Step(outbox.Written{Slot: slot, Hash: op.Hash})
	tx.PutOperation(op)
	tx.queuedBytes += int64(bytes)
}

// PutOperation stores an operation with its values.
func (tx *Tx) PutOperation(op outbox.Operation) {
	for _, w := range op.Writes {
		if len(w.Value) > 0 {
			tx.Put(valueKey(op.Label, w.Key), w.Value)
		}
	}
	tx.Put(opTable.label(op.Label), op.EncodeHead())
}

func (tx *Tx) deleteValues(op outbox.Operation) {
	for _, w := range op.Writes {
		tx.Delete(valueKey(op.Label, w.Key))
	}
}

// PutOverlay stores a key's overlay.
func (tx *Tx) PutOverlay(key string, o overlay.Overlay) { tx.Put(OverlayTable.Key(key), o.Encode()) }

// Commit makes the transaction visible. After an error the tree has not changed.
func (tx *Tx) Commit(ctx context.Context) error {
	return tx.store.DB.Commit(ctx, tx.batch(), tx.publish)
}

func (tx *Tx) batch() *db.Batch {
	if tx.metaChanged {
		text, _ := json.Marshal(storedMeta{&tx.next.Meta, &tx.next.Outbox.Doubts}) // it always has a JSON form
		tx.Put(metaKey, text)
	}
	return &tx.Batch
}

func (tx *Tx) publish(position uint64) {
	s, next := tx.store, tx.next
	for _, key := range tx.Changed {
		s.slot(key).Store(position)
	}
	if next.Position = position; tx.Reset || len(tx.Changed) > 0 {
		next.ChangedAt = position
	}
	if s.pendingBytes.Add(tx.queuedBytes); !next.Outbox.Streams.AnyPending() {
		s.pendingBytes.Store(0)
	}
	s.clock.Join(tx.raised)
	s.state.Store(&next)
	s.Committed.Send()
}
