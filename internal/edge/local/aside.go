package local

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
)

// SetAside keeps a copy of a pending operation for good, and returns once that is durable.
func (s *Store) SetAside(ctx context.Context, label causal.Dot) error {
	err := s.Change(ctx, func(tx *Tx) error {
		if !tx.next.Outbox.Streams.Pending(label) {
			return nil
		}
		op, err := outbox.Read(s.Tables, label)
		if err == nil {
			tx.keepAside(op)
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.Sync(ctx)
}

// keepAside adds an operation, with its values, to those that are set aside.
func (tx *Tx) keepAside(op outbox.Operation) {
	home := tx.next.Outbox.Streams[op.Label.Origin].Home
	tx.Put(asideTable.label(op.Label), op.Append(codec.AppendInt(codec.AppendUint(nil, home), op.Time)))
	tx.Step(outbox.PutAside{Label: op.Label})
}

// checkNotAside passes the retry of an operation, unless that was set aside. Its first answer would then promise a
// write that may be nowhere.
func (s *Store) checkNotAside(st *State, label causal.Dot) error {
	if aside, err := st.Outbox.IsAside(s.Tables, label); !aside && err == nil {
		return nil
	}
	return fmt.Errorf("%w: its first attempt was in doubt, and has been set aside", engine.ErrOutcomeUnknown)
}

// parseAside reads what keepAside stored.
func parseAside(key, value []byte) (op outbox.Operation, home causal.MemberID, err error) {
	r := codec.NewReader(value)
	op.Label = parseLabel(key)
	home, op.Time = causal.MemberID(r.Uint()), r.Int()
	op.Op, err = wire.ReadOp(r)
	return op, home, errors.Join(err, r.Done())
}
