package replica

import (
	"context"
	"slices"
	"sync/atomic"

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

// A reader turns records into items for clients, and shows nothing that is not yet on the disk.
type reader struct {
	r                  *Replica
	earlierIncarnation atomic.Pointer[Session] // the end of the incarnation before, until the store durably knows of this one
	installed          atomic.Uint64           // the position of the last install whose entry has had to wait for room
	frontier           atomic.Pointer[sharedFrontier]
	watching           turns // at reading the log, where one entry can be many MiB
}

// durable returns the last position that no crash can take back. A start gives an install its entry again, if that was lost.
func (rd *reader) durable() uint64 { return max(rd.r.log.Synced(), rd.installed.Load()) }

// end returns the position up to which to read the log. While a write waits for room, so would a reader of anything that is not durable.
func (rd *reader) end() uint64 {
	if rd.r.volume.Waiting() {
		return min(rd.r.applied.Load(), rd.durable())
	}
	return rd.r.applied.Load()
}

// narrowed is given a position up to which edits may have changed some keys. While a write waits for room, or a sync hangs, it returns that of the last which has.
func (rd *reader) narrowed(position uint64, shown func(key string) bool) (last uint64) {
	if position <= rd.durable() || !rd.r.volume.Waiting() && !rd.r.log.Hung() {
		return position
	}
	for cursor := rd.r.log.From(rd.durable() + 1); cursor.Position() <= position; {
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 {
			return position
		}
		for _, entry := range entries {
			b, _ := causal.ParseBatch(entry.Batch) // it was parsed on its way in
			if entry.Position <= position && (entry.Hole() || slices.ContainsFunc(b.Edits, func(e causal.Edit) bool { return shown(e.Key) })) {
				last = entry.Position
			}
		}
	}
	return last
}

// session returns a moment no earlier than anything shown so far.
func (rd *reader) session() Session { return rd.sessionAt(rd.durable()) }

func (rd *reader) sessionAt(position uint64) Session {
	s := Session{Origin: rd.r.incarnation, Position: position, Began: rd.r.opts.Began}
	if end := rd.earlierIncarnation.Load(); end != nil {
		s = *end
		s.Position = min(position, end.Position)
	}
	s.Mark = rd.r.marks.current()
	return s
}

// frozen reports whether sessions cannot move on, because the store has yet to record this incarnation. They never freeze again.
func (rd *reader) frozen() bool { return rd.earlierIncarnation.Load() != nil }

// flushIncarnation flushes the store, after which sessions name this incarnation.
func (rd *reader) flushIncarnation() error {
	err := rd.r.store.Flush(rd.r.ctx)
	if err == nil {
		rd.earlierIncarnation.Store(nil)
	}
	rd.r.progressed.Send()
	return err
}

// awaitIncarnation waits while sessions are frozen, unless the disk is still too full for that to end.
func (rd *reader) awaitIncarnation(ctx context.Context) error {
	if !rd.frozen() {
		return nil
	}
	r := rd.r
	roomy, cancel := r.volume.UnlessFull(ctx)
	defer cancel()
	err := r.progressed.Until(roomy, func() (bool, error) { return !rd.frozen(), r.ctx.Err() })
	if err == nil || disk.NoSpace(context.Cause(roomy)) {
		return nil
	}
	return r.explain(err)
}

// Holds reports whether this disk has been through the moment s. A crash loses
// no such moment, since only synced positions are given out. If damage has left it
// unable to tell, it returns ErrSessionLost: that is no sign that the disk is old.
func (r *Replica) Holds(s Session) (bool, error) {
	if err := r.enter(); err != nil {
		return false, err
	}
	defer r.leave()
	if r.marks.ofOtherLife(s.Mark) {
		return false, r.Failure()
	} else if s.Origin == r.incarnation {
		return s.Position <= r.reader.durable(), nil
	}
	end, ran, err := r.store.IncarnationEnd(s.Origin)
	var forgotten uint64
	if err == nil && !ran {
		forgotten, err = r.store.Forgotten()
	}
	if err != nil {
		return false, r.explain(err)
	} else if forgotten > 0 && s.Position <= forgotten {
		return false, ErrSessionLost
	}
	return ran && s.Position <= end, nil
}

// stop makes readers wait until installs is even again.
func (rd *reader) stop() { rd.r.installs.Or(1) }

// view calls read outside any install, then waits until the log position that
// it returns is durable (R5).
func (rd *reader) view(ctx context.Context, read func() (uint64, error)) (Session, error) {
	r := rd.r
	if err := r.enter(); err != nil {
		return Session{}, err
	}
	defer r.leave()
	for {
		installs := r.installs.Load()
		if installs%2 == 1 {
			err := r.progressed.Until(ctx, func() (bool, error) { return r.installs.Load() != installs, r.ctx.Err() })
			if err != nil {
				return Session{}, r.explain(err)
			}
			continue
		}
		position, err := read()
		if err == nil && position > rd.durable() {
			err = r.log.Sync(ctx, position)
		}
		if err != nil {
			return Session{}, r.explain(err)
		}
		if r.installs.Load() == installs {
			return rd.session(), nil
		}
	}
}

// Get returns every value of key that has not been overwritten.
func (r *Replica) Get(ctx context.Context, key string) (item Item, session Session, err error) {
	session, err = r.reader.view(ctx, func() (position uint64, err error) {
		item.Close()
		item, position, err = r.reader.readItem(ctx, key, true)
		return position, err
	})
	if err != nil {
		item.Close()
		return Item{}, Session{}, err
	}
	item.Context.Mark, item.Context.Epoch = session.Mark, r.Roster().Epoch()
	return item, session, nil
}

// readItem returns a key, and how far the log must be synced to show it.
func (rd *reader) readItem(ctx context.Context, key string, withContext bool) (item Item, position uint64, err error) {
	at := rd.r.touched.moment()
	record, err := rd.r.shapes.readAndRemember(key, at)
	if err != nil {
		return Item{}, 0, err
	}
	var frontier *causal.Frontier
	if withContext {
		if record, frontier, position, err = rd.r.frontierFor(key, record, at); err != nil {
			return Item{}, 0, err
		}
	}
	position = rd.narrowed(max(position, rd.r.touched.slot(key).Load()), func(edited string) bool { return edited == key })
	item, err = rd.item(ctx, key, record, reading{at: &at, frontier: frontier})
	return item, position, err
}
