package index

import (
	"context"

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
		}
		if s.lock.Unlock(); open && ix.scrub(ctx, rest) {
			damaged++
		}
	}
	return damaged, ctx.Err()
}

// scrub ends one use of the index. Any error fails it, as it would in a query.
func (ix *index) scrub(ctx context.Context, rest func(ctx context.Context, bytes int)) (damaged bool) {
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
	if err != nil {
		ix.fail(err)
	}
	return isDamage(err)
}
