package local

import (
	"context"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/timegap"
)

// runMember makes all of an edge's runs those of one member, whose sessions' positions can then be compared.
const runMember = 1

// beginRun commits a transaction that also ends the last run, and draws a new run and new streams.
//
// Nothing shows that a disk or a machine has been restored. But its other life went on in the last run and its streams,
// so from here on no label names two operations, and no moment of that life passes for one of this.
func (tx *Tx) beginRun(ctx context.Context) error {
	m := tx.Meta()
	if m.Run != 0 {
		tx.Put(runTable.origin(m.Run), codec.AppendUint(nil, tx.next.Position))
	}
	m.Run, m.Began = causal.NewOrigin(runMember, tx.store.Random()), max(m.Began+1, uint64(time.Now().UnixMicro()))
	tx.next.Floor = tx.Position()
	tx.Step(outbox.Interrupted{})
	return tx.Commit(ctx)
}

// beginRunIfDue begins a run after a start, and if time has jumped, as it does when a machine is resumed from a
// snapshot of its memory.
func (s *Store) beginRunIfDue(ctx context.Context) error {
	gaps := s.Gaps.Glance()
	if s.runBegun && gaps == s.gapsAtRun {
		return nil
	} else if err := s.Begin().beginRun(ctx); err != nil {
		return err
	}
	s.runBegun, s.gapsAtRun = true, gaps
	return nil
}

// passed reports whether this disk has been through a position of some run.
func (st *State) passed(t Tables, run causal.Origin, position uint64) (bool, error) {
	if run == st.Run {
		return position <= st.Position, nil
	}
	end, err := t.tree.Get(runTable.origin(run))
	return end != nil && position <= codec.NewReader(end).Uint(), err
}

// CheckSession passes a client that has been shown nothing which the edge no longer has.
func (st *State) CheckSession(t Tables, after engine.Session) error {
	if after == (engine.Session{}) {
		return nil
	}
	passed, err := st.passed(t, after.Origin, after.Position)
	if err == nil && !passed {
		return errSessionAhead
	} else if err == nil && after.Position < st.LostBefore {
		return engine.ErrSessionLost
	}
	return err
}

var errSessionAhead = fmt.Errorf("%w", engine.ErrSessionLost)

// SessionAt returns the session of a client that has been shown a position.
func (st *State) SessionAt(position uint64) engine.Session {
	return engine.Session{Origin: st.Run, Position: position, Began: st.Began}
}

// MarkOf returns what a context says of the moment at which it was issued.
func MarkOf(s engine.Session) causal.Head {
	return causal.Head{Dot: causal.Dot{Origin: s.Origin, Counter: s.Position}}
}

// Admit passes a client whose last answer came at the moment after, if the edge has records to show it.
func (st *State) Admit(t Tables, after engine.Session) error {
	if err := st.Unready(); err != nil {
		return err
	}
	return st.CheckSession(t, after)
}

// SameRun reports whether time has not jumped between a look at the gaps and the present run. It needs Update.
func (s *Store) SameRun(looked timegap.Gaps) bool { return looked == s.gapsAtRun }

// CheckContext passes a context that this life of the disk has issued. One from another life may name operations that
// nobody has, and a write with it would wait for them for ever.
func (s *Store) CheckContext(st *State, seen causal.Context) error {
	if issued := seen.Mark; issued.Counter > 0 {
		if passed, err := st.passed(s.Tables, issued.Origin, issued.Counter); err != nil {
			return s.Explain(err)
		} else if !passed || issued.Counter < st.MovedAt {
			return engine.ErrOtherLife
		}
	}
	return nil
}
