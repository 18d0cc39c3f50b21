package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/timegap"
)

// This file is what packages outside the replica need in order to follow its log, and to write batches of their own.

// A Position is a durable place in the log.
type Position struct{ Session }

// An Event is an encoded batch, or else word that any key may have changed.
type Event struct {
	Position uint64
	Batch    []byte
}

// A Subscription is a cursor into the log.
type Subscription struct {
	r      *Replica
	cursor *wal.Cursor
	reset  bool
}

// Subscribe follows the log after a position, or from now if that is zero.
func (r *Replica) Subscribe(ctx context.Context, from Position) (*Subscription, error) {
	w, _, err := r.Watch(ctx, "\xfe", from.Session)
	if err != nil {
		return nil, err
	}
	return &Subscription{r, w.cursor, w.reset}, nil
}

// Next returns a few events, or none if it has caught up. None follows a reset.
func (s *Subscription) Next() (events []Event, _ error) {
	from, until := s.cursor.Position(), s.r.applied.Load()
	if s.reset {
		return []Event{{}}, nil
	} else if from > until {
		return nil, context.Cause(s.r.ctx)
	}
	entries, err := s.cursor.Next()
	if errors.Is(err, wal.ErrDropped) {
		return []Event{{}}, nil
	} else if s.cursor.Position() > until+1 {
		entries, s.cursor = entries[:until+1-from], s.r.log.From(until+1)
	}
	for _, e := range entries {
		if events = append(events, Event{Position: e.Position}); !e.Hole() {
			events[len(events)-1].Batch = e.Batch
		}
	}
	return events, s.r.Explain(err)
}

// Checkpoint syncs the log through the events returned.
func (s *Subscription) Checkpoint(ctx context.Context) (Position, error) {
	end := s.cursor.Position() - 1
	_, err := s.r.reader.view(ctx, func() (uint64, error) { return end, nil })
	return Position{s.r.reader.sessionAt(end)}, err
}

// Retain keeps the log after a position, until Release.
func (s *Subscription) Retain(position uint64) { s.r.retained.Store(s, position) }

// Release ends Retain.
func (s *Subscription) Release() { s.r.retained.Delete(s) }

func (r *Replica) retainedAfter(least uint64) uint64 {
	for _, position := range r.retained.Range {
		least = min(least, position.(uint64))
	}
	return least
}

// A Walk is the records at one durable position.
type Walk struct {
	*store.Records
	Frontier *causal.Frontier
	At       Position
}

// Snapshot returns a walk from a key, which must be closed.
func (r *Replica) Snapshot(ctx context.Context, from string) (*Walk, error) {
	if err := r.lock.Lock(ctx); err != nil {
		return nil, err
	}
	records, frontier := r.store.RecordsAtFrontier(from)
	at := r.applied.Load()
	r.lock.Unlock()
	if _, err := r.reader.view(ctx, func() (uint64, error) { return at, nil }); err != nil {
		return nil, errors.Join(err, records.Close())
	}
	return &Walk{records, frontier, Position{r.reader.sessionAt(at)}}, nil
}

// WriteBatch gives a drafted batch its dots and applies it, unless check refuses that between two edits. It does not sync.
func (r *Replica) WriteBatch(ctx context.Context, arrived timegap.Gaps, b *causal.Batch, check func() error) error {
	if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	var keys []string
	for i := range b.Edits {
		keys = append(keys, b.Edits[i].Key)
	}
	for _, key := range slices.Sorted(slices.Values(keys)) {
		if err := r.wideKeys.lock(ctx, key); err != nil {
			return err
		}
		defer r.wideKeys.unlock(key)
	}
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	if err := cmp.Or(r.writer.refusal(keys[0]), r.writer.checkGaps(Request{gaps: arrived}), check()); err != nil {
		return err
	}
	r.writer.stamp(b, r.lockedFrontier())
	_, err := r.writer.commitOwn(ctx, *b, &idempotencyRecord{})
	return err
}

// Enter keeps the replica open until Leave.
func (r *Replica) Enter() error { return r.enter() }

// Leave ends Enter.
func (r *Replica) Leave() { r.leave() }

// Explain returns what a client is told of an error.
func (r *Replica) Explain(err error) error {
	if err == nil {
		return nil
	}
	return r.explain(err)
}

// Store returns the records, for reading.
func (r *Replica) Store() *store.Store { return r.store }

// KV returns what encodes and decodes values.
func (r *Replica) KV() *values { return &r.values }

// Gaps returns those in time so far.
func (r *Replica) Gaps() timegap.Gaps { return r.opts.Gaps.Glance() }

// Applied returns the position that the store has reached.
func (r *Replica) Applied() uint64 { return r.applied.Load() }

// Sync waits until the log is durable through a position.
func (r *Replica) Sync(ctx context.Context, position uint64) error {
	return r.Explain(r.log.Sync(ctx, position))
}
