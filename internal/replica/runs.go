package replica

import "depotledger.example/depot/internal/causal"

// A clock has an entry for every run that ever made an edit, and each change of
// route asks for those of a few members. So the replica keeps each member's runs.

// raiseClock needs mu.
func (r *Replica) raiseClock(d causal.Dot) {
	origins := len(r.clock)
	if r.clock.Raise(d); len(r.clock) > origins {
		r.runs[d.Origin.Member()] = append(r.runs[d.Origin.Member()], d.Origin)
	}
}

// joinClock needs mu.
func (r *Replica) joinClock(c causal.Clock) {
	for _, d := range c.Entries() {
		r.raiseClock(d)
	}
}

// ClockOf returns the chosen members' part of the current clock.
func (r *Replica) ClockOf(chosen func(causal.MemberID) bool) causal.Clock {
	r.mu.Lock()
	defer r.mu.Unlock()
	of := causal.Clock{}
	for m, runs := range r.runs {
		if chosen(m) {
			for _, o := range runs {
				of[o] = r.clock[o]
			}
		}
	}
	return of
}
