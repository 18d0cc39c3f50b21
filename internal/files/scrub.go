package files

import (
	"cmp"
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

const (
	// sweepsPerScrub spreads the routine scrub over a week, since a keeper may hold terabytes.
	sweepsPerScrub = 7
	// scrubRate, in bytes a second, leaves most of a disk to others, and reads 38 TB in that week.
	scrubRate = 64 << 20
)

// scrubbed are the shelves whose copies somebody may come to need. A damaged copy in the cache costs only a fetch.
var scrubbed = []shelf.Shelf{shelf.Kept, shelf.Unsent, shelf.Pinned}

// keepScrubbing checks one shard at a time, at even intervals.
func (s *Site) keepScrubbing() {
	every := sweepsPerScrub * s.Sweep / shelf.Shards
	for wait := min(every, time.Minute); signal.Sleep(s.ctx, wait); {
		began, shard, task := time.Now(), s.state.now().ScrubNext, s.task()
		err := s.scrubShard(s.ctx, shard, func(ctx context.Context, bytes int) {
			task.Yield(ctx)
			task.Rest(ctx, time.Duration(bytes)*time.Second/scrubRate)
		})
		if s.ctx.Err() != nil {
			return
		} else if err != nil {
			s.Logger.Debug("some files could not be scrubbed", "error", err)
		}
		s.state.setScrubNext((shard + 1) % shelf.Shards)
		wait = max(every-time.Since(began), s.Round)
	}
}

// Scrub reads and checks every copy, and calls rest after each piece. Damaged ones are then fetched again.
func (s *Site) Scrub(ctx context.Context, rest func(ctx context.Context, bytes int)) (failed error) {
	for shard := 0; shard < shelf.Shards && s.Store.Used(); shard++ {
		failed = cmp.Or(failed, s.scrubShard(ctx, shard, rest))
	}
	s.changes.sweep.Send() // which finds the copies that are missing altogether
	return failed
}

func (s *Site) scrubShard(ctx context.Context, shard int, rest func(context.Context, int)) (failed error) {
	for _, on := range scrubbed {
		names, err := s.Store.Names(on, shard)
		for _, name := range names {
			if _, unsound := s.check(ctx, on, name, rest); ctx.Err() != nil {
				return ctx.Err()
			} else if !errors.Is(unsound, shelf.ErrAbsent) && !errors.Is(unsound, disk.ErrDamaged) {
				err = cmp.Or(err, unsound)
			}
		}
		failed = cmp.Or(failed, err)
	}
	return failed
}

// check reads a copy from the disk, and has it repaired if it is damaged.
func (s *Site) check(ctx context.Context, on shelf.Shelf, name shelf.Name, rest func(context.Context, int)) (shelf.Label, error) {
	held, err := s.Store.Open(on, name)
	if err != nil {
		return shelf.Label{}, err
	}
	defer held.Close()
	held.Uncache()
	defer held.Uncache() // or a scrub would push the records out of memory
	label, _, err := held.Header()
	buffer, free := newBuffer(label.Ref)
	defer free()
	for piece := 0; piece < label.Pieces() && err == nil; piece++ {
		if err = held.ReadPiece(label.Ref, piece, buffer[:label.PieceSize(piece)]); ctx.Err() != nil {
			return label, ctx.Err()
		}
		rest(ctx, label.PieceSize(piece))
	}
	if err != nil {
		s.damaged(on, name, err)
	}
	return label, err
}
