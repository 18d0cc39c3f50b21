package engine

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A Position is where a subscription can go on, in this incarnation or a later one. The zero Position is none.
type Position struct {
	Session
	// Shown is the log position up to which the subscriber may have read records, which can be ahead of its events.
	Shown uint64
	// Unread are keys that the subscriber may have found damaged, and has not been told to read again.
	Unread store.Ranges `json:",omitempty"`
}

// An Event is a batch that has been applied, or else a reset.
type Event struct {
	Position uint64 // in the log
	// Batch is an encoded causal.Batch, which is shared and must not be changed. It is nil in a reset.
	Batch []byte
	// Reset has keys that may have changed with no batch to say so, and must be read again. That is every
	// key after a state delta, or if the log no longer has the subscription's next entry.
	Reset []store.Range
	// Repaired says that no batch was missed: the keys in Reset were damaged, and can now be read.
	Repaired bool

	keyAt uint16 // as in a wal.Entry
}

// MayEdit reports whether the event may be a batch that edits a key with some prefix. It parses nothing.
func (e *Event) MayEdit(prefix []byte) bool {
	if e.keyAt > 0 {
		return bytes.HasPrefix(e.Batch[e.keyAt:], prefix)
	}
	return e.Batch != nil && bytes.Contains(e.Batch, prefix)
}

// A Subscription follows every change to the records. It is a cursor into the log, so a slow one costs
// no memory, and it needs no closing. One goroutine at a time may use it.
type Subscription struct {
	eng     *Engine
	cursor  *wal.Cursor
	skim    wal.Skim
	lost    bool          // the next event resets every key
	unread  []store.Range // as in a Position
	repairs int           // how many of Damage.repaired it has taken into unread
}

// Subscribe follows the changes after a position, or from now if that is zero.
// If this disk has not been through the position, the first event resets every key.
func (eng *Engine) Subscribe(ctx context.Context, from Position) (*Subscription, error) {
	s := &Subscription{eng: eng, unread: slices.Clone(from.Unread), repairs: len(*eng.damage.repaired.Load())}
	var after uint64
	_, err := eng.View(ctx, func() (uint64, error) {
		s.noteHoles()
		after = eng.End()
		return after, nil
	})
	if err != nil {
		return nil, err
	}
	if from.Session != (Session{}) {
		seen := from.Session
		seen.Position = max(from.Position, from.Shown)
		held, err := eng.Holds(seen)
		if err != nil && !errors.Is(err, ErrSessionLost) {
			return nil, err
		}
		if s.lost = !held; held {
			after = from.Position
		}
	}
	s.cursor = eng.log.From(after + 1)
	return s, nil
}

// SubscribeAfter is Subscribe from a log position that the store has reached in this history. It waits for nothing.
func (eng *Engine) SubscribeAfter(position uint64) *Subscription {
	return &Subscription{eng: eng, cursor: eng.log.From(position + 1), repairs: len(*eng.damage.repaired.Load())}
}

// Passed returns the log position of the last event, or the one that the subscription began after.
func (s *Subscription) Passed() uint64 { return s.cursor.Position() - 1 }

// Rewind goes back by some of the positions that have been passed, unless the subscription begins with a reset.
func (s *Subscription) Rewind(positions uint64) {
	if !s.lost {
		s.cursor = s.eng.log.From(s.cursor.Position() - positions)
	}
}

// noteHoles adds to unread every range that has been damaged since the last call, and returns those that still are.
func (s *Subscription) noteHoles() (holes []store.Range) {
	holes = s.eng.damage.Ranges() // first, since a repair is noted before its hole ends
	repaired := *s.eng.damage.repaired.Load()
	if len(holes) > 0 || len(repaired) > s.repairs {
		s.unread, s.repairs = store.Union(slices.Concat(s.unread, holes, repaired[s.repairs:])), len(repaired)
	}
	return holes
}

// readable returns the part of unread that has been repaired.
func (s *Subscription) readable() []store.Range {
	holes := s.noteHoles()
	return store.Subtract(s.unread, holes)
}

// Await waits until Next has an event.
func (s *Subscription) Await(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.eng.progressed.Until(ctx, func() (bool, error) {
		if err := context.Cause(s.eng.ctx); err != nil {
			return false, err
		}
		return s.lost || s.eng.applied.Load() > s.Passed() || len(s.readable()) > 0, nil
	})
}

// Next returns the next few events in the order of the log, or none if it has caught up. The store already
// shows them, but they may not be durable until Checkpoint has returned.
func (s *Subscription) Next() ([]Event, error) { return s.NextUntil(math.MaxUint64, nil) }

// NextUntil is Next, but returns no batch that is past a log position.
// It puts the events in room if they fit, and so overwrites what that holds.
func (s *Subscription) NextUntil(until uint64, room []Event) ([]Event, error) {
	return s.next(until, room, func(until uint64) ([]wal.Entry, error) {
		from := s.cursor.Position()
		entries, err := s.cursor.Next()
		if err == nil && s.Passed() > until {
			entries, s.cursor = entries[:until+1-from], s.eng.log.From(until+1)
		}
		return entries, err
	})
}

// Skim is NextUntil for a subscriber that has no use for the batches with some brief terms. It may give those as
// skipped, which last until the next call. It has caught up when it returns neither kind.
func (s *Subscription) Skim(needless causal.BriefTerms, until uint64, room []Event) ([]Event, []wal.Skipped, error) {
	var skipped []wal.Skipped
	events, err := s.next(until, room, func(until uint64) ([]wal.Entry, error) {
		err := s.cursor.Skim(&s.skim, needless, until)
		skipped = s.skim.Skipped
		return s.skim.Entries, err
	})
	return events, skipped, err
}

// next returns a reset if one is due, and otherwise the events of the entries that read gives, up to a position.
func (s *Subscription) next(until uint64, room []Event, read func(until uint64) ([]wal.Entry, error)) ([]Event, error) {
	eng := s.eng
	if err := eng.Enter(); err != nil {
		return nil, err
	}
	defer eng.Leave()
	if s.lost {
		return s.skipToEnd(), nil
	} else if readable := s.readable(); len(readable) > 0 {
		s.unread = store.Subtract(s.unread, readable)
		return []Event{{Position: s.Passed(), Reset: readable, Repaired: true}}, nil
	}
	from, until := s.cursor.Position(), min(until, eng.applied.Load())
	if from > until {
		return nil, nil
	}
	entries, err := read(until)
	if errors.Is(err, wal.ErrDropped) {
		return s.skipToEnd(), nil
	} else if err != nil {
		s.cursor = eng.log.From(from)
		return nil, eng.Explain(err)
	}
	events := append(room[:0], make([]Event, len(entries))...)
	for i := range entries {
		if events[i].Position = entries[i].Position; entries[i].Hole() {
			events[i].Reset = []store.Range{{}}
		} else {
			events[i].Batch, events[i].keyAt = entries[i].Batch, entries[i].KeyAt
		}
	}
	return events, nil
}

// Skip passes over every batch so far, for a subscriber that is about to read all its keys again.
func (s *Subscription) Skip() {
	s.lost, s.cursor = false, s.eng.log.From(max(s.Passed(), s.eng.applied.Load())+1)
}

func (s *Subscription) skipToEnd() []Event {
	s.Skip()
	return []Event{{Position: s.Passed(), Reset: []store.Range{{}}}}
}

// Checkpoint waits until the events and the records so far are durable, and returns the position after those events.
// Call it once they have been handled, so that it has any damage which that has met.
// It returns ErrSessionLost if the position that was subscribed from is not held, until Next has returned the reset for that.
func (s *Subscription) Checkpoint(ctx context.Context) (Position, error) {
	if s.lost {
		return Position{}, ErrSessionLost
	}
	shown, err := s.eng.View(ctx, func() (uint64, error) {
		s.noteHoles()
		return max(s.Passed(), s.eng.End()), nil
	})
	if err != nil {
		return Position{}, err
	}
	return Position{s.eng.SessionAt(s.Passed()), shown.Position, slices.Clone(s.unread)}, nil
}

// Retain has the log keep the entries after a position, though they are stable, while it is within its limit.
func (s *Subscription) Retain(after uint64) { s.eng.retained.Store(s, after) }

// Release undoes Retain.
func (s *Subscription) Release() { s.eng.retained.Delete(s) }

// TrimLog lets the log drop what is stable, apart from the entries after keepAfter and those that are retained.
// With flush set, it has the store flushed so that they can go now. It drops nothing while the store has a hole: the log may then
// have the only good copy of a write.
func (eng *Engine) TrimLog(keepAfter uint64, flush bool) {
	for _, after := range eng.retained.Range {
		keepAfter = min(keepAfter, after.(uint64))
	}
	if len(eng.heads.forked()) > 0 && !eng.volume.Full() {
		keepAfter = 0
	}
	eng.log.KeepAfter(keepAfter)
	if stable := eng.Watermark(); !eng.damage.Any() {
		eng.log.Trim(stable, flush)
	}
}

// A Snapshot is a walk through the records as they were at one moment. It keeps that
// moment's memtables in memory, so it must be closed soon.
type Snapshot struct {
	*store.Records
	Frontier *causal.Frontier
	// At is that moment. A subscription from it gets exactly the changes that the snapshot lacks.
	At Position
}

// Snapshot returns a walk that stands at the first key at or after from, once all that it shows is durable.
func (eng *Engine) Snapshot(ctx context.Context, from string) (*Snapshot, error) {
	var s Snapshot
	release := func() {
		if s.Records != nil {
			_ = s.Close() // nothing has been read
		}
	}
	_, err := eng.View(ctx, func() (uint64, error) {
		release()
		s.Records, s.Frontier = eng.store.RecordsAtFrontier(from)
		return eng.log.Head(), nil
	})
	if err != nil {
		release()
		return nil, err
	}
	s.Frontier, s.At = eng.Completed(s.Frontier), Position{eng.SessionAt(s.Position), s.Position, s.Holes().Ranges()}
	return &s, nil
}
