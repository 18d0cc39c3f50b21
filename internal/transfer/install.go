package transfer

import (
	"context"
	"errors"
	"iter"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// AwaitViews returns once the views would be current as soon as the incoming delta were installed, or have given that
// up, or ctx ends. An install need not wait for it.
func (s *IncomingDelta) AwaitViews(ctx context.Context) {
	s.eng.Preview(s.tables())
	s.eng.AwaitPreview(ctx)
}

// Install makes a complete incoming delta part of the replica in one atomic, durable step
// (R9), and lets delivery go on. After engine.ErrClosed the next incarnation may install it, and
// after any other error it must be discarded.
func (s *IncomingDelta) Install(ctx context.Context) error {
	eng, offer := s.eng, s.Offer
	if !s.Complete {
		return errors.New("install a state delta that is not complete")
	}
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	err := eng.Install(ctx, engine.Staged{
		Tables: s.tables(), Conflicts: s.conflictTables(),
		Scratch: eng.Path(IncomingDir, "retired"), Tombstones: queuedTombstones(eng, s.chunkPaths("queue")),
		Sender:  store.Progress{Clock: offer.Clock, Hashes: offer.Hashes, Watermark: offer.Watermark, Lives: offer.Lives, Retiring: offer.Retirements},
		Covered: s.offered(), Full: offer.Full, Unread: s.Unread, Holes: offer.Holes,
		Inherit: func(tables engine.Tables) error { return s.transfers.members.Inherit(tables, offer.Roster) },
	})
	if err != nil {
		return err
	}
	if s.transfers.outgrown.Store(nil); offer.Checked != nil {
		s.transfers.conflicts.Listed(s.Ask.Clock, offer.Clock, offer.Checked)
	}
	if err := s.Discard(); err != nil {
		return err
	}
	// It may have brought what parked edits wait for. If this fails, the next delivery frees them.
	_, _ = eng.Deliver(ctx, nil)
	return nil
}

// queuedTombstones yields those that have been staged in some files, a few at a time.
func queuedTombstones(eng *engine.Engine, paths []string) iter.Seq2[[]store.Queued, error] {
	return func(yield func([]store.Queued, error) bool) {
		for _, path := range paths {
			var queue []byte
			if err := disk.Load(eng.Volume(), path, &queue); err != nil {
				yield(nil, err)
				return
			}
			for r := codec.NewReader(queue); r.More(); {
				var some []store.Queued
				for len(some) < engine.TrimBatch && r.More() {
					some = append(some, store.Queued{Dot: causal.ReadDot(r), Key: string(r.Bytes())})
				}
				if !yield(some, nil) {
					return
				}
			}
		}
	}
}
