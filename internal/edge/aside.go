package edge

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/engine"
)

// An operation that its home finds in doubt may have been made and replaced, or never made. If the operator has it set aside,
// the edge keeps a copy for good, and pushes it without its writes. Its receipt then lets later operations go.

// setAside keeps a pending operation, and returns once that is durable.
func (e *Edge) setAside(ctx context.Context, label causal.Dot) error {
	err := e.update(ctx, func() error {
		b, next := new(db.Batch), *e.state.Load()
		if !next.outbox.pending(label) {
			return nil
		}
		op, err := readOperation(e.db.Tree, label)
		if err = errors.Join(err, op.loadValues(e.db.Tree)); err != nil {
			return err
		}
		next.keepAside(b, op)
		return e.commit(ctx, b, next)
	})
	if err != nil {
		return err
	}
	return e.db.Sync(ctx, e.state.Load().position)
}

// keepAside adds an operation, with its values, to those that are set aside.
func (st *state) keepAside(b *db.Batch, op operation) {
	b.Put(asideTable.label(op.label), op.Append(codec.AppendInt(codec.AppendUint(nil, st.outbox[op.label.Origin].home), op.time)))
	last := causal.Clock{op.label.Origin: op.label.Counter}
	last.Join(st.SetAside)
	st.SetAside = last
	st.meta.save(b)
}

// isAside reports whether an operation has been set aside.
func (e *Edge) isAside(st *state, label causal.Dot) (bool, error) {
	if !st.SetAside.Covers(label) {
		return false, nil
	}
	kept, err := e.db.Tree.Get(asideTable.label(label))
	return kept != nil, err
}

// readToSend returns an operation with its values. One that was set aside has no writes, even for a restored home that does not doubt it.
func (e *Edge) readToSend(label causal.Dot) (operation, error) {
	op, err := readOperation(e.db.Tree, label)
	aside, asideErr := e.isAside(e.state.Load(), label)
	if err = errors.Join(err, asideErr, op.loadValues(e.db.Tree)); aside {
		op.Writes = nil
	}
	return op, err
}

// checkNotAside passes the retry of an operation, unless that was set aside. Its first answer would then promise a write that may be nowhere.
func (e *Edge) checkNotAside(st *state, label causal.Dot) error {
	if aside, err := e.isAside(st, label); !aside && err == nil {
		return nil
	}
	return fmt.Errorf("%w: its first attempt was in doubt, and has been set aside", engine.ErrOutcomeUnknown)
}

// parseAside reads what keepAside stored.
func parseAside(key, value []byte) (op operation, home causal.MemberID, err error) {
	r := codec.NewReader(value)
	op.label = parseLabel(key)
	home, op.time = causal.MemberID(r.Uint()), r.Int()
	op.Op, err = wire.ReadOp(r)
	return op, home, errors.Join(err, r.Done())
}
