package files

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
)

const (
	// queueWorkers hide the round trips and the syncs between small files. Files of over largeBytes may have only
	// largeWorkers of them, so that a photo never waits for an hour's transfer.
	queueWorkers, largeWorkers = 16, 2
	largeBytes                 = 32 * fileref.PieceBytes
	// Of the files whose bytes are moving, each counts as its size up to movingEachMax, and all as movingMax. So a few
	// end one after another, and not many all at once, which would leave the line idle while their keepers answer.
	movingEachMax = 3 * fileref.PieceBytes
	movingMax     = (largeWorkers + 1) * movingEachMax
	// freshMax bounds the new files that go ahead of a pass. Any more wait for one.
	freshMax = 1024
	// restRoundsMax bounds the rest between two tries of work that fails.
	restRoundsMax = 16
)

// errLater puts off a large file until another has ended.
var errLater = errors.New("other large files go first")

// A queue works off one shelf, in passes, until that is empty. The shelf is all its state, so a restart loses nothing,
// and no number of files that are stuck can keep out one that is not.
type queue struct {
	site *Site
	on   shelf.Shelf
	// work takes one copy off the shelf.
	work func(context.Context, shelf.Name) error

	fresh   chan shelf.Name
	hurried signal.Nudge
	workers *semaphore.Weighted
	large   *semaphore.Weighted
	moving  *semaphore.Weighted
	working shelf.Claims[shelf.Name]

	mu     sync.Mutex
	oldest failure
}

// A failure is why a copy is still on the shelf, and since when it has not changed.
type failure struct {
	name  shelf.Name
	since time.Time
	err   error
}

func newQueue(s *Site, on shelf.Shelf, work func(context.Context, shelf.Name) error) *queue {
	return &queue{
		site: s, on: on, work: work, fresh: make(chan shelf.Name, freshMax), hurried: signal.NewNudge(),
		workers: semaphore.NewWeighted(queueWorkers), large: semaphore.NewWeighted(largeWorkers),
		moving: semaphore.NewWeighted(movingMax),
	}
}

// add has a copy worked on at once.
func (q *queue) add(name shelf.Name) {
	select {
	case q.fresh <- name:
	default:
		q.hurry()
	}
}

// hurry ends a long rest between passes.
func (q *queue) hurry() { q.hurried.Send() }

func (q *queue) run() {
	s := q.site
	s.workers.Go(func() {
		for {
			select {
			case name := <-q.fresh:
				q.start(name)
			case <-s.ctx.Done():
				return
			}
		}
	})
	for rounds := 1; s.ctx.Err() == nil; {
		began := time.Now()
		for shard := 0; shard < shelf.Shards && s.Store.Count(q.on) > 0; shard++ {
			names, _ := s.Store.Names(q.on, shard) // the next pass tries again
			for _, name := range names {
				q.start(name)
			}
		}
		// A pass over files that are stuck is all waste, so it takes no more than half of the time.
		signal.Sleep(s.ctx, min(max(s.Round, time.Since(began)), 64*restRoundsMax*s.Round))
		if q.hurried.Came(s.ctx, time.Duration(rounds)*s.Round) {
			rounds = 1
		} else {
			rounds = min(2*rounds, restRoundsMax)
		}
	}
}

// start waits for a worker, and has it work on a copy unless another is doing so.
func (q *queue) start(name shelf.Name) {
	s := q.site
	release, free := q.working.Try(name)
	if !free {
		return
	} else if q.workers.Acquire(s.ctx, 1) != nil {
		release()
		return
	}
	s.workers.Go(func() {
		defer q.workers.Release(1)
		defer release()
		if err := q.work(s.ctx, name); err != nil && !errors.Is(err, shelf.ErrAbsent) && s.ctx.Err() == nil {
			s.Logger.Debug("a file must wait", "shelf", q.on, "id", name.ID, "error", err)
			q.noteFailure(name, err)
		}
	})
}

// admit returns errLater for a large file while there are enough of those. Otherwise done must be called.
func (q *queue) admit(size int64) (done func(), _ error) {
	if size <= largeBytes {
		return func() {}, nil
	} else if !q.large.TryAcquire(1) {
		return nil, errLater
	}
	return func() { q.large.Release(1) }, nil
}

// move waits for a turn to move a file's bytes, and then calls transfer.
func (q *queue) move(ctx context.Context, size int64, transfer func() error) error {
	if err := q.moving.Acquire(ctx, min(size, movingEachMax)); err != nil {
		return err
	}
	defer q.moving.Release(min(size, movingEachMax))
	return transfer()
}

func (q *queue) noteFailure(name shelf.Name, err error) {
	if err == errLater {
		q.hurry()
		return
	}
	since, gone := q.site.Store.ModTime(q.on, name)
	if known := q.oldestFailure(); gone == nil && (known.err == nil || known.name == name || since.Before(known.since)) {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.oldest = failure{name, since, err}
	}
}

// oldestFailure returns none if that copy has since left the shelf, or has gained a piece.
func (q *queue) oldestFailure() failure {
	q.mu.Lock()
	known := q.oldest
	q.mu.Unlock()
	if known.err == nil {
		return failure{}
	} else if since, err := q.site.Store.ModTime(q.on, known.name); err != nil || !since.Equal(known.since) {
		return failure{}
	}
	return known
}

// A Backlog is the files on one shelf.
type Backlog struct {
	Count int64
	// Waited is the longest that one of them has waited, among those whose last try has failed. Why says how it failed.
	Waited time.Duration
	Why    string
}

// reasons are the failures that any token may be told of. The text of another may name a key or a path.
var reasons = []error{
	ErrNotHeld, ErrNoRelay, errTooFewKeepers, errKeeperAway, errKeeperFull, ErrUnavailable, shelf.ErrNoRoom, shelf.ErrDisk,
}

func (q *queue) backlog() Backlog {
	b := Backlog{Count: q.site.Store.Count(q.on)}
	if oldest := q.oldestFailure(); b.Count > 0 && oldest.err != nil {
		b.Waited, b.Why = time.Since(oldest.since), "a member is busy or catching up"
		for _, reason := range reasons {
			if errors.Is(oldest.err, reason) {
				b.Why = reason.Error()
				break
			}
		}
	}
	return b
}
