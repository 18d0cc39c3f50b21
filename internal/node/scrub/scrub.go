// Package scrub reads all that a member has stored, again and again, so that damage is
// found and repaired while the other copies are still good, and before a client meets it.
package scrub

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/view/index"
)

// FileName is the file in the data folder that says how far the scrubber has come.
const FileName = "scrub.json"

const (
	// rateMin, in bytes a second, goes through a full-sized store in an hour and a half, and is no load on any disk.
	rateMin = 1 << 20
	// lookEvery is how often progress is saved, and how often an idle scrubber looks at the time.
	lookEvery = time.Minute
)

// Status is a scrubber's account of itself.
type Status struct {
	Running bool `json:"running"`
	// Passes counts those that have ended since this start, and BytesRead what has been read.
	Passes    uint64 `json:"passes"`
	BytesRead uint64 `json:"bytes_read"`
	// AgeSeconds is the time since a pass last ended or, if none has, since the first start.
	AgeSeconds float64 `json:"age_seconds"`
}

// saved is what a restart goes on from.
type saved struct {
	Ended time.Time
	Pass  *store.Scrub // in progress
}

// Options is what a Scrubber works with.
type Options struct {
	Replica *replica.Replica
	Indexes *index.Set
	// Files has a slower routine of its own, so only a pass that was asked for reads them.
	Files     *files.Site
	NodeState *nodestate.File
	Interval  time.Duration // between the end of one pass and the start of the next
	Budget    *budget.Budget
	Logger    *slog.Logger
}

// A Scrubber is safe for concurrent use.
type Scrubber struct {
	opts  Options
	asked signal.Nudge
	state saved // Run's
	found atomic.Uint64

	mu        sync.Mutex
	status    Status
	ended     time.Time
	wanted    bool // a pass has been asked for, and has not begun
	requested bool // this one was asked for
}

// New returns a scrubber that goes on where the last left off, once it is Run.
func New(opts Options) *Scrubber {
	s := &Scrubber{opts: opts, asked: signal.NewNudge()}
	if disk.Load(opts.Replica.Volume(), s.path(), &s.state) != nil {
		s.state = saved{} // so a pass is due
	}
	if s.ended = s.state.Ended; s.ended.IsZero() || s.ended.After(time.Now()) {
		s.ended = time.Now()
	}
	return s
}

func (s *Scrubber) path() string {
	volume := s.opts.Replica.Volume()
	return volume.PathJoin(volume.Dir(), FileName)
}

// Status returns the scrubber's state.
func (s *Scrubber) Status() Status {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := s.status
	status.Running, status.AgeSeconds = status.Running || s.wanted, time.Since(s.ended).Seconds()
	return status
}

// Start begins a whole pass now, which is as fast as spare time allows. Status says Running until it has ended.
func (s *Scrubber) Start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wanted = true
	s.asked.Send()
}

// Run scrubs until ctx ends.
func (s *Scrubber) Run(ctx context.Context) {
	for s.asked.Await(ctx, min(lookEvery, s.opts.Interval)) {
		since := time.Since(s.state.Ended)
		s.mu.Lock()
		if s.requested, s.wanted = s.wanted, false; s.requested {
			s.state.Pass = nil
		}
		due := s.requested || s.state.Pass != nil || since >= s.opts.Interval || since < 0
		s.status.Running = due
		s.mu.Unlock()
		if !due {
			continue
		}
		err := s.pass(ctx)
		s.mu.Lock()
		if s.status.Running = false; err == nil {
			s.status.Passes, s.ended = s.status.Passes+1, s.state.Ended
		}
		s.mu.Unlock()
		if err != nil && ctx.Err() == nil && err != errAskedAgain {
			s.opts.Logger.Debug("a scrub has stopped, and will go on later", "error", err)
		}
	}
}

var errAskedAgain = errors.New("a new pass has been asked for")

func (s *Scrubber) pass(ctx context.Context) error {
	r := s.opts.Replica
	if s.state.Pass == nil {
		pass, err := r.Damage().BeginScrub()
		if err != nil {
			return err
		}
		s.state.Pass = &pass
	}
	// A pass takes no longer than the rest after it.
	tables, _ := r.StoreBytes()
	rate := max(rateMin, float64(tables+r.Log().Size())/s.opts.Interval.Seconds())
	task := budget.Task{Budget: s.opts.Budget, Priority: budget.Scrubbing}
	rest := func(ctx context.Context, bytes int) {
		s.mu.Lock()
		s.status.BytesRead += uint64(bytes)
		requested := s.requested || s.wanted
		s.mu.Unlock()
		if task.Yield(ctx); !requested {
			task.Rest(ctx, time.Duration(float64(bytes)/rate*float64(time.Second)))
		}
	}
	for savedAt := time.Now(); !s.state.Pass.Done(); {
		read, err := r.Damage().Scrub(s.state.Pass)
		if rest(ctx, int(read)); err == nil && (time.Since(savedAt) >= lookEvery || ctx.Err() != nil) {
			savedAt, err = time.Now(), s.save()
		}
		if err == nil {
			err = s.interrupted(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := r.Log().Scrub(ctx, func(bytes int) { rest(ctx, bytes) }); err != nil {
		return err
	}
	if err := s.scrubTheRest(ctx, rest); err != nil {
		return err
	}
	s.state = saved{Ended: time.Now()}
	return s.save()
}

// scrubTheRest checks what is neither the store nor the log. Each of those checks may write.
func (s *Scrubber) scrubTheRest(ctx context.Context, rest func(ctx context.Context, bytes int)) error {
	if r := s.opts.Replica; r.Options().ReadOnly || r.Volume().Spent() {
		return nil
	}
	if s.opts.Replica.Membership().ScrubFile() {
		s.found.Add(1)
	}
	if damaged, err := s.opts.NodeState.Scrub(); err != nil {
		return err
	} else if damaged {
		s.found.Add(1)
	}
	indexes, err := s.opts.Indexes.Scrub(ctx, rest)
	if s.found.Add(indexes); err != nil || !s.requested {
		return err
	}
	return s.opts.Files.Scrub(ctx, rest)
}

// Found counts the damaged indexes and state files that it has found. The store and the log count their own damage.
func (s *Scrubber) Found() uint64 { return s.found.Load() }

func (s *Scrubber) interrupted(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wanted {
		return errAskedAgain
	}
	return ctx.Err()
}

func (s *Scrubber) save() error {
	if volume := s.opts.Replica.Volume(); !volume.Full() {
		return disk.Save(volume, s.path(), s.state)
	}
	return nil
}
