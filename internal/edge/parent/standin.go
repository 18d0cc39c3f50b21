package parent

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

// Any member can make a stream's operations, as remakings. It stands in for a home that has been removed, or has long been failing.

const (
	// homePatience outlasts a restart, since a key whose remaking is replaced keeps a ban for good.
	homePatience = time.Minute
	// failureMemory is how long a failure says anything about other operations. The home may have come back since.
	failureMemory = 2 * time.Minute
	// failedMax bounds the streams that one outage remembers.
	failedMax = 1024
	// lastChance is how long each push still waits for a home after that minute. It leaves the stand-in most of the edge's call.
	lastChance = 5 * time.Second
)

// outages has the homes that have failed the last push which this member forwarded.
type outages struct {
	mu    sync.Mutex
	homes map[causal.MemberID]outage
}

type outage struct {
	began, latest time.Time
	failed        causal.Clock // where each stream's last push began
}

// lasts reports whether a push is taken to meet the same outage. One that has met it before is, however long it took to come again.
func (o outage) lasts(first causal.Dot, asked time.Time) bool {
	return o.failed != nil && (asked.Sub(o.latest) <= failureMemory || o.failed[first.Origin] == first.Counter)
}

// patience returns how long a push that is forwarded now may wait for its home.
func (o *outages) patience(home causal.MemberID, first causal.Dot) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known := o.homes[home]; known.lasts(first, time.Now()) {
		return max(homePatience-time.Since(known.began), lastChance)
	}
	return homePatience
}

// note takes the outcome of a push that was forwarded at some time, and returns how long its home has been failing.
func (o *outages) note(home causal.MemberID, first causal.Dot, asked time.Time, failed bool) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	known := o.homes[home]
	if delete(o.homes, home); !failed {
		return 0
	} else if !known.lasts(first, asked) {
		known.began = asked
	}
	if known.failed == nil || len(known.failed) == failedMax {
		known.failed = causal.Clock{}
	}
	known.failed[first.Origin], known.latest = first.Counter, time.Now()
	o.homes[home] = known
	return known.latest.Sub(known.began)
}

// Push has an edge's operations made, by their home or else by this member.
// An error means that it has made none, unless that says that the outcome is unknown. Pushing them again is always safe.
func (p *Parent) Push(ctx context.Context, edge *token.Grant, push wire.Push) (wire.Pushed, error) {
	if err := checkPush(edge, push); err != nil {
		return wire.Pushed{}, err
	}
	ctx, done := p.bound(ctx)
	defer done()
	from, asked := sender{edge.Name, edge.ID}, time.Now()
	if push.Home == p.self || isGone(p.r.Roster(), push.Home) {
		return p.make(ctx, from, push)
	}
	asking, cancel := context.WithTimeout(ctx, p.outages.patience(push.Home, push.Label(0)))
	defer cancel()
	a, failure := p.ask(asking, push.Home, question{From: from, Push: push.Encode()})
	if p.outages.note(push.Home, push.Label(0), asked, hasCode(failure, HomeUnreachable, OutcomeUnknown, Behind)) < homePatience {
		return a.Pushed, failure
	}
	pushed, err := p.make(ctx, from, push)
	if err != nil && hasCode(failure, OutcomeUnknown) {
		err = failure
	}
	return pushed, err
}

// isGone reports whether a member has been removed, or forgotten by a restore of all the others.
func isGone(members *roster.Roster, id causal.MemberID) bool {
	_, known := members.Member(id)
	return !known || members.Removed(id)
}

func hasCode(err error, codes ...string) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && slices.Contains(codes, refusal.Code)
}
