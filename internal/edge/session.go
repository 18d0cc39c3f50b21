package edge

import (
	"context"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/engine"
)

// runMember makes all of an edge's runs those of one member, whose sessions' positions can then be compared.
const runMember = 1

// beginRun ends the last run, and draws a new run and new streams. It needs the write lock.
//
// Nothing shows that a disk or a machine has been restored. But its other life went on in the last run and its streams,
// so from here on no label names two operations, and no moment of that life passes for one of this.
func (e *Edge) beginRun(ctx context.Context, b *db.Batch, next state) error {
	if next.Run != 0 {
		b.Put(runTable.origin(next.Run), codec.AppendUint(nil, next.position))
	}
	next.Run, next.Began = causal.NewOrigin(runMember, e.opts.Random()), max(next.Began+1, uint64(time.Now().UnixMicro()))
	next.floor = next.position + 1
	next.meta.save(b)
	clear(e.open)
	return e.commit(ctx, b, next)
}

// beginRunIfDue begins a run after a start, and if time has jumped, as it does when a machine is resumed from a snapshot of its memory.
func (e *Edge) beginRunIfDue(ctx context.Context) error {
	gaps, st := e.gaps.Glance(), e.state.Load()
	if e.runBegun && gaps == e.gapsAtRun {
		return nil
	} else if err := e.beginRun(ctx, new(db.Batch), *st); err != nil {
		return err
	}
	e.runBegun, e.gapsAtRun = true, gaps
	return nil
}

// passed reports whether this disk has been through a position of some run.
func (st *state) passed(tree reader, run causal.Origin, position uint64) (bool, error) {
	if run == st.Run {
		return position <= st.position, nil
	}
	end, err := tree.Get(runTable.origin(run))
	return end != nil && position <= codec.NewReader(end).Uint(), err
}

// checkSession passes a client that has been shown nothing which the edge no longer has.
func (st *state) checkSession(tree reader, after engine.Session) error {
	if after == (engine.Session{}) {
		return nil
	}
	passed, err := st.passed(tree, after.Origin, after.Position)
	if err == nil && !passed {
		return errSessionAhead
	} else if err == nil && after.Position < st.LostBefore {
		return engine.ErrSessionLost
	}
	return err
}

var errSessionAhead = fmt.Errorf("%w", engine.ErrSessionLost)

// CheckSession returns the error that a call would get from a client whose last answer came at the moment after.
func (e *Edge) CheckSession(after engine.Session) error {
	_, err := e.view(e.ctx, after, func(moment) (uint64, error) { return 0, nil })
	return err
}

func (st *state) sessionAt(position uint64) engine.Session {
	return engine.Session{Origin: st.Run, Position: position, Began: st.Began}
}

// markOf returns what a context says of the moment at which it was issued.
func markOf(s engine.Session) causal.Head {
	return causal.Head{Dot: causal.Dot{Origin: s.Origin, Counter: s.Position}}
}
