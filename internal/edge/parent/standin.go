package parent

import (
	"context"
	"errors"
	"maps"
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
	// failureMemory outlasts the pause between two pushes of one stream.
	failureMemory = 2 * time.Minute
	// lastChance is how long each push still waits for a home after that minute. It leaves the stand-in most of the edge's call.
	lastChance = 5 * time.Second
)

// outages has the homes that have failed every push which this member has lately forwarded.
type outages struct {
	mu    sync.Mutex
	homes map[causal.MemberID]outage
}

type outage struct{ began, latest time.Time }

// patience returns how long a push that is forwarded now may wait for its home.
func (o *outages) patience(home causal.MemberID) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if known, failing := o.homes[home]; failing && time.Since(known.latest) <= failureMemory {
		return max(homePatience-time.Since(known.began), lastChance)
	}
	return homePatience
}

// note takes the outcome of a push that was forwarded at some time, and returns how long its home has been failing.
func (o *outages) note(home causal.MemberID, asked time.Time, failed bool) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(o.homes, func(m causal.MemberID, known outage) bool {
		return m == home && !failed || asked.Sub(known.latest) > failureMemory
	})
	if !failed {
		return 0
	} else if known, failing := o.homes[home]; failing {
		asked = known.began
	}
	o.homes[home] = outage{asked, now}
	return now.Sub(asked)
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
	asking, cancel := context.WithTimeout(ctx, p.outages.patience(push.Home))
	defer cancel()
	a, failure := p.ask(asking, push.Home, question{From: from, Push: push.Encode()})
	if p.outages.note(push.Home, asked, hasCode(failure, HomeUnreachable, OutcomeUnknown, Behind)) < homePatience {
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
