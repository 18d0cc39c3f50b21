package link

import (
	"time"

	"depotledger.example/depot/internal/edge/wire"
)

// MovePatience is how long a parent must have failed before the edge leaves it. A move costs a comparison, and a
// restart is over sooner.
const MovePatience = 10 * time.Second

// A route is the edge's choice among its parents.
type route struct {
	at    int           // the parent to pull from
	pause time.Duration // before the next pull

	failingSince time.Time // zero until a pull from that parent has ended
	wasReady     bool      // at the last probe, and it has failed since
}

// pullEnded is the step after a pull. worked says that the parent had sent records or commits.
// probe asks for the parents to be probed after the pause.
func (r route) pullEnded(worked bool, now time.Time) (_ route, probe bool) {
	if worked || r.failingSince.IsZero() {
		return route{at: r.at, pause: wire.RetryMin, failingSince: now}, false
	}
	r.pause = wire.NextRetry(r.pause)
	return r, now.Sub(r.failingSince) >= MovePatience
}

// probed is the step after a probe of all the parents.
//
// When the edge's own link comes back, they are all ready at once, and only the present one can resume.
// So that one gets another pull if it has just become ready. It is left if it is out of reach, or has failed though it
// was ready.
func (r route) probed(ready []bool) route {
	if ready[r.at] && !r.wasReady {
		r.wasReady = true
		return r
	}
	for step := 1; step < len(ready); step++ {
		if other := (r.at + step) % len(ready); ready[other] {
			return route{at: other}
		}
	}
	r.wasReady = ready[r.at]
	return r
}
