package index

import (
	"time"

	"depotledger.example/depot/internal/budget"
)

// A page of a hundred takes a few milliseconds. If it gave way after each slice, a slice of every background task
// would come between, and it would take three times as long. So a query begins with a head start, in which it does not
// give way. Those are spaced out, so a crew's save waits for one at most, however many queries there are.
const headStart, headStartEvery = 5 * time.Millisecond, 25 * time.Millisecond

// A pace is one query's.
type pace struct {
	turns         budget.Pace
	headStartEnds time.Time
}

func (s *Set) newPace() *pace {
	p := &pace{turns: s.db.Pace()}
	if s.headStarts.Allow() {
		p.headStartEnds = time.Now().Add(headStart)
	}
	return p
}

func (p *pace) yield() {
	if !time.Now().Before(p.headStartEnds) {
		p.turns.Yield()
	}
}
