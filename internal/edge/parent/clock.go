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
// It reports whether that is less than the whole.
func (p *Parent) awaitClock(ctx context.Context, clock causal.Clock) (lost bool, _ error) {
	patient, cancel := context.WithTimeout(ctx, clockPatience)
	defer cancel()
	surviving := clock.Clone()
	answered, askAt := map[causal.MemberID]bool{}, time.Now().Add(askAfter)
	for lacking := p.lacking(clock); len(lacking) > 0; lacking = p.lacking(lacking) {
		unasked := lacking.Of(func(m causal.MemberID) bool { return !answered[m] })
		if len(unasked) > 0 && time.Now().After(askAt) {
			member := unasked.Dots()[0].Origin.Member()
			if a, err := p.survivors(patient, member, lacking.OfMember(member)); err != nil {
				askAt = time.Now().Add(askAfter)
			} else {
				answered[member] = true
				lost = lower(surviving, lacking.OfMember(member), a.Survivors) || lost
				lacking.Meet(surviving)
			}
		}
		if !signal.Sleep(patient, pollEvery) {
			return false, p.behind(lacking)
		}
	}
	return lost, nil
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

// survivors asks how much of some edits of one member survives anywhere.
func (p *Parent) survivors(ctx context.Context, member causal.MemberID, edits causal.Clock) (answer, error) {
	if acting := actingFor(p.r.Roster(), member); acting != p.self {
		return p.ask(ctx, acting, question{Member: member, Edits: edits})
	}
	return p.ownSurvivors(member, edits)
}

func (p *Parent) ownSurvivors(member causal.MemberID, edits causal.Clock) (answer, error) {
	if err := p.checkActsFor(member); err != nil {
		return answer{}, err
	}
	has, cover := causal.Clock{}, p.cover()
	for origin, n := range edits {
		has.Raise(causal.Dot{Origin: origin, Counter: min(n, cover.Last(origin))})
	}
	return answer{Survivors: has, Running: p.r.Origin()}, nil
}

func (p *Parent) lacking(clock causal.Clock) causal.Clock {
	if len(clock) == 0 {
		return nil
	}
	return p.cover().Lacking(clock)
}

// cover returns a copy, since an edge's clock may be of any size and must not hold up this member's writers.
func (p *Parent) cover() (cover causal.Cover) {
	p.r.Inspect(func(clock causal.Clock) {
		cover = causal.Cover{Clock: clock.Clone(), Retired: p.r.Store().Retirements()}
	})
	return cover
}
