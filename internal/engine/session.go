package engine

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// A Session is a moment in one replica's history. The zero Session is none.
type Session struct {
	Origin   causal.Origin
	Position uint64
	// Began orders a member's incarnations, even those that were lost with a disk.
	Began uint64
	// Mark tells the moment from one at the same position in another life of a resumed machine. See marks.
	Mark causal.Head
}

// durable returns the last position that no crash can take back. A start gives an install its entry again, if that was lost.
func (eng *Engine) durable() uint64 { return max(eng.log.Synced(), eng.installed.Load()) }

// End returns the position up to which to read the log. While a write waits for room, so would a reader of anything that is not durable.
func (eng *Engine) End() uint64 {
	if eng.volume.Waiting() {
		return min(eng.applied.Load(), eng.durable())
	}
	return eng.applied.Load()
}

// Session returns a moment no earlier than anything shown so far.
func (eng *Engine) Session() Session { return eng.SessionAt(eng.durable()) }

func (eng *Engine) SessionAt(position uint64) Session {
	s := Session{Origin: eng.incarnation, Position: position, Began: eng.opts.Began}
	if end := eng.earlierIncarnation.Load(); end != nil {
		s = *end
		s.Position = min(position, end.Position)
	}
	s.Mark = eng.marks.current()
	return s
}

// frozen reports whether sessions cannot move on, because the store has yet to record this incarnation. They never freeze again.
func (eng *Engine) frozen() bool { return eng.earlierIncarnation.Load() != nil }

// flushIncarnation flushes the store, after which sessions name this incarnation.
func (eng *Engine) flushIncarnation() error {
	err := eng.store.Flush(eng.ctx)
	if err == nil {
		eng.earlierIncarnation.Store(nil)
	}
	eng.progressed.Send()
	return err
}

// AwaitIncarnation waits while sessions are frozen, unless the disk is still too full for that to end.
func (eng *Engine) AwaitIncarnation(ctx context.Context) error {
	if !eng.frozen() {
		return nil
	}
	roomy, cancel := eng.volume.UnlessFull(ctx)
	defer cancel()
	err := eng.progressed.Until(roomy, func() (bool, error) { return !eng.frozen(), eng.ctx.Err() })
	if err == nil || disk.NoSpace(context.Cause(roomy)) {
		return nil
	}
	return eng.Explain(err)
}

// Holds reports whether this disk has been through the moment s. A crash loses
// no such moment, since only synced positions are given out. If damage has left it
// unable to tell, it returns ErrSessionLost: that is no sign that the disk is old.
func (eng *Engine) Holds(s Session) (bool, error) {
	if err := eng.Enter(); err != nil {
		return false, err
	}
	defer eng.Leave()
	if eng.marks.ofOtherLife(s.Mark) {
		return false, eng.Failure()
	} else if s.Origin == eng.incarnation {
		return s.Position <= eng.durable(), nil
	}
	end, ran, err := eng.store.IncarnationEnd(s.Origin)
	var forgotten uint64
	if err == nil && !ran {
		forgotten, err = eng.store.Forgotten()
	}
	if err != nil {
		return false, eng.Explain(err)
	} else if forgotten > 0 && s.Position <= forgotten {
		return false, ErrSessionLost
	}
	return ran && s.Position <= end, nil
}

// stopReaders makes readers wait until installs is even again.
func (eng *Engine) stopReaders() { eng.installs.Or(1) }

// View calls read outside any install, then waits until the log position that
// it returns is durable (R5).
func (eng *Engine) View(ctx context.Context, read func() (uint64, error)) (Session, error) {
	if err := eng.Enter(); err != nil {
		return Session{}, err
	}
	defer eng.Leave()
	for {
		installs := eng.installs.Load()
		if installs%2 == 1 {
			err := eng.progressed.Until(ctx, func() (bool, error) { return eng.installs.Load() != installs, eng.ctx.Err() })
			if err != nil {
				return Session{}, eng.Explain(err)
			}
			continue
		}
		position, err := read()
		if err == nil && position > eng.durable() {
			err = eng.log.Sync(ctx, position)
		}
		if err != nil {
			return Session{}, eng.Explain(err)
		}
		if eng.installs.Load() == installs {
			return eng.Session(), nil
		}
	}
}

// Applied returns the log position that the store has reached.
func (eng *Engine) Applied() uint64 { return eng.applied.Load() }

// Showing returns the last position that a read may have shown. It is ahead of Applied while edits are being applied.
func (eng *Engine) Showing() uint64 { return eng.showing.Load() }

// AwaitApplied waits until the store has reached a position.
func (eng *Engine) AwaitApplied(ctx context.Context, position uint64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return eng.progressed.Until(ctx, func() (bool, error) {
		return eng.applied.Load() >= position, context.Cause(eng.ctx)
	})
}
