package gc

import (
	"context"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/format"
)

// A spent sum is dropped only once its origin has ended (R36). So a member that keeps running ends its origin now and
// then. That costs one more sum in each live counter that it goes on to change, and so is done only when it frees many.
const (
	// An origin ends after rotateEvery if it has spentMin spent sums, which take about 25 kB at every member.
	spentMin, rotateEvery = 256, 30 * 24 * time.Hour
	// An origin whose spent sums are 1/earlyShare of the store's entries ends early. It must have lasted
	// earlyRounds, and twice as long as that for each that has ended before it in this run.
	earlyShare, earlyRounds = 16, 30
)

// A Rotator decides when the present origin ends, for the sake of its running sums.
type Rotator struct {
	eng *engine.Engine

	mu      sync.Mutex
	origin  causal.Origin
	began   time.Time // when it made its first sum, or zero
	spent   uint64    // about how many of its sums have been given an offset
	rotated int
}

// NewRotator returns an engine's.
func NewRotator(eng *engine.Engine) *Rotator { return &Rotator{eng: eng} }

// Applying is shown each edit, with its origin, while the write lock is held.
func (r *Rotator) Applying(e *causal.Edit, origin causal.Origin) {
	if len(e.Sums)+len(e.Offsets) == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.follow(); origin == r.origin && len(e.Sums) > 0 && r.began.IsZero() {
		r.began = time.Now()
	}
	for _, offset := range e.Offsets {
		if offset.Dot.Origin == r.origin {
			r.spent++
		}
	}
}

// follow begins the counts again if the origin has changed. It needs mu.
func (r *Rotator) follow() {
	if origin := r.eng.Origin(); origin != r.origin {
		r.origin, r.began, r.spent = origin, time.Time{}, 0
	}
}

// HasSums reports whether the present origin has made any, and so should be ended at a clean stop.
func (r *Rotator) HasSums() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.follow()
	return !r.began.IsZero()
}

// Tend is called each round, and ends the origin if that is due.
func (r *Rotator) Tend(ctx context.Context) error {
	if err := r.eng.Enter(); err != nil {
		return err
	}
	defer r.eng.Leave()
	origin, due := r.due()
	if !due || engine.StandsIn() || r.eng.Format().Level() < format.Current { // no member drops a sum before that
		return nil
	} else if err := r.eng.Rotate(ctx, origin); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rotated++
	return nil
}

func (r *Rotator) due() (causal.Origin, bool) {
	r.mu.Lock()
	r.follow()
	origin, began, spent, rotated := r.origin, r.began, r.spent, r.rotated
	r.mu.Unlock()
	if spent < spentMin {
		return origin, false
	}
	age := time.Since(began)
	early := spent >= r.eng.Store().Entries()/earlyShare && age>>rotated >= earlyRounds*r.eng.Options().Round
	return origin, early || age >= rotateEvery
}
