package parent

import (
	"context"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

const (
	// clockPatience is how long a call waits for the edits that its edge has seen.
	clockPatience = 30 * time.Second
	// askAfter is longer than edits take to spread. Their members are then asked whether they are lost.
	askAfter  = 2 * time.Second
	pollEvery = 50 * time.Millisecond
)

// awaitClock waits until this member has all that survives of the edits in an edge's clock.
// It returns that part of the clock, and whether it is less than the whole.
func (p *Parent) awaitClock(ctx context.Context, clock causal.Clock) (surviving causal.Clock, lost bool, _ error) {
	patient, cancel := context.WithTimeout(ctx, clockPatience)
	defer cancel()
	surviving = clock.Clone()
	answered, askAt := map[causal.MemberID]bool{}, time.Now().Add(askAfter)
	for lacking := p.lacking(clock); len(lacking) > 0; lacking = p.lacking(lacking) {
		unasked := lacking.Of(func(m causal.MemberID) bool { return !answered[m] })
		if len(unasked) > 0 && time.Now().After(askAt) {
			member := unasked.Dots()[0].Origin.Member()
			if has, err := p.survivors(patient, member, lacking.OfMember(member)); err != nil {
				askAt = time.Now().Add(askAfter)
			} else {
				answered[member] = true
				lost = lower(surviving, lacking.OfMember(member), has) || lost
				lacking.Meet(surviving)
			}
		}
		if !signal.Sleep(patient, pollEvery) {
			return nil, false, p.behind(lacking)
		}
	}
	return surviving, lost, nil
}

// lower takes from a clock those of the asked edits that their member no longer has, and reports whether there were any.
func lower(clock, asked, has causal.Clock) bool {
	lost := asked.Beyond(has)
	for origin := range lost {
		delete(clock, origin)
		clock.Raise(causal.Dot{Origin: origin, Counter: has[origin]})
	}
	return len(lost) > 0
}

func (p *Parent) behind(lacking causal.Clock) error {
	var names []string
	for origin := range lacking {
		names = append(names, p.r.Roster().Name(origin.Member()))
	}
	slices.Sort(names)
	return refuse(Behind, "%s lacks edits that the edge has seen, made at %.500s", p.r.Roster().Name(p.self), strings.Join(slices.Compact(names), ", "))
}

// survivors returns as much of some edits of one member as survives anywhere.
func (p *Parent) survivors(ctx context.Context, member causal.MemberID, edits causal.Clock) (causal.Clock, error) {
	if acting := actingFor(p.r.Roster(), member); acting != p.self {
		answer, err := p.ask(ctx, acting, question{Member: member, Edits: edits})
		return answer.Survivors, err
	}
	return p.ownSurvivors(member, edits)
}

func (p *Parent) ownSurvivors(member causal.MemberID, edits causal.Clock) (causal.Clock, error) {
	if err := p.checkActsFor(member); err != nil {
		return nil, err
	}
	has := causal.Clock{}
	p.inspect(func(cover causal.Cover) {
		for origin, n := range edits {
			has.Raise(causal.Dot{Origin: origin, Counter: min(n, cover.Last(origin))})
		}
	})
	return has, nil
}

func (p *Parent) lacking(clock causal.Clock) (lacking causal.Clock) {
	p.inspect(func(cover causal.Cover) { lacking = cover.Lacking(clock) })
	return lacking
}

func (p *Parent) inspect(look func(causal.Cover)) {
	p.r.Inspect(func(clock causal.Clock) { look(causal.Cover{Clock: clock, Retired: p.r.Store().Retirements()}) })
}
