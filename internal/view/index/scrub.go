package index

import (
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/storage/disk"
)

// scrubStepBytes is read between rests.
const scrubStepBytes = 256 << 10

// Scrub reads every table of every index, and returns how many indexes were damaged. Those are built again.
func (s *Set) Scrub(ctx context.Context, rest func(ctx context.Context, bytes int)) (damaged uint64, _ error) {
	for _, ix := range s.all() {
		if err := s.lock.LockContext(ctx); err != nil {
			return damaged, err
		}
		open := !ix.failed()
		if open {
			ix.queries.Add(1)
			ix.purger.scrubbed = true
		}
		if s.lock.Unlock(); open && s.scrub(ctx, ix, rest) {
			damaged++
		}
	}
	return damaged, ctx.Err()
}

// scrub ends one use of the index. Any error fails it, as it would in a query.
func (s *Set) scrub(ctx context.Context, ix *index, rest func(ctx context.Context, bytes int)) (damaged bool) {
	defer ix.queries.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ix.ctx, cancel)()
	pass, err := ix.tree.BeginScrub()
	for err == nil && !pass.Done() && ctx.Err() == nil {
		var read int64
		if read, err = ix.tree.Scrub(&pass, scrubStepBytes); len(ix.tree.Holes()) > 0 {
			err = disk.ErrDamaged
		}
		rest(ctx, int(read))
	}
	if err == nil {
		err = s.audit(ctx, ix, rest)
	}
	if err != nil {
		ix.fail(err)
	}
	return isDamage(err)
}

var errStrayEntries = fmt.Errorf("its entries are not those of its rows: %w", disk.ErrDamaged)

// audit compares an index's entries with its digest. They differ only if an edit has carried an old row that this member
// did not have. That takes members whose equal clocks stand for different edits, as in a fork that nobody has found yet.
// It returns nil if it cannot finish.
func (s *Set) audit(ctx context.Context, ix *index, rest func(ctx context.Context, bytes int)) error {
	// A step is charged as an eighth of its bytes, since the audit's lease keeps dead entries in the way of queries.
	const stepEntries, chargedBytes = 4096, 4
	if s.lock.LockContext(ctx) != nil {
		return nil
	}
	at, want := ix.lease(), ix.Digest
	s.lock.Unlock()
	for from := []byte{tableEntries}; from != nil; {
		rest(ctx, stepEntries*chargedBytes)
		snapshot, held := ix.leases.renew(at, ix.tree)
		if !held {
			return nil
		}
		entries := snapshot.Walk()
		snapshot.Close()
		entries.Seek(from, []byte{tableEntries + 1})
		for n := 0; entries.Valid() && n < stepEntries; n++ {
			if len(stateAt(entries.Value(), at)) > 0 {
				want -= xxhash.Sum64(entries.Key())
			}
			entries.Next()
		}
		if from = nil; entries.Valid() {
			from = slices.Clone(entries.Key())
		}
		if err := entries.Close(); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if ix.leases.end(at); want != 0 {
		return errStrayEntries
	}
	return nil
}
