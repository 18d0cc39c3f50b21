package delta

import (
	"context"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// This file notices cuts of this member's own line, which say nothing about the sender of a state delta.

// cutRounds is a silence that no working link leaves, since each brings a summary in every round.
const cutRounds = 2

// A line follows the count of bytes from all peers.
type line struct {
	received uint64
	heardAt  time.Time
}

// isCut takes a look, and reports whether nothing has come for some time.
func (l *line) isCut(o *Options) bool { return l.silence(o) >= cutRounds*o.Round }

// silence takes a look, and returns for how long nothing has come.
func (l *line) silence(o *Options) time.Duration {
	if received := o.Traffic.Received.Load(); received != l.received {
		l.received, l.heardAt = received, time.Now()
	}
	return time.Since(l.heardAt)
}

// timeOtherLinks returns a function that says for how long some other peer than the sender has been answering without a break.
// It looks until ctx ends, since a cut may begin and end within one failed call. One that is shorter than cutRounds is enough for that.
func (r *Receiver) timeOtherLinks(ctx context.Context, sender causal.MemberID) func() time.Duration {
	var aloneAt atomic.Pointer[time.Time]
	aloneAt.Store(new(time.Now()))
	r.Go(func() {
		for own := (line{}); signal.Sleep(ctx, r.Round/8); {
			if own.silence(&r.Options) >= 3*r.Round/2 || !r.host.HasLinkOtherThan(sender) {
				aloneAt.Store(new(time.Now()))
			}
		}
	})
	return func() time.Duration { return time.Since(*aloneAt.Load()) }
}

// lineWorks waits for the next byte from any peer, and reports whether it came within cutRounds.
// A call can fail sooner than a cut is noticed, so what came before its failure proves nothing.
func (r *Receiver) lineWorks(ctx context.Context) bool {
	before := r.Traffic.Received.Load()
	for own := (line{before, time.Now()}); signal.Sleep(ctx, r.Round/8) && !own.isCut(&r.Options); {
		if own.received != before {
			return true
		}
	}
	return false
}
