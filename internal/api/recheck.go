package api

import (
	"context"
	"sync"
	"time"
)

// recheckEvery is how soon a quiet watch ends once its token is revoked or expired.
const recheckEvery = time.Second

// rechecks are made for all open watches on one timer, since waking each of thousands would take much of a core.
type rechecks struct {
	mu     sync.Mutex
	checks map[*func(context.Context)]bool // nil unless the timer is set
}

// add has check called every recheckEvery. No call is in progress once remove has returned.
func (r *rechecks) add(check func(context.Context)) (remove func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.checks == nil {
		r.checks = map[*func(context.Context)]bool{}
		time.AfterFunc(recheckEvery, r.run)
	}
	r.checks[&check] = true
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.checks, &check)
	}
}

func (r *rechecks) run() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.checks) == 0 {
		r.checks = nil
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), recheckEvery) // for all together
	defer cancel()
	for check := range r.checks {
		(*check)(ctx)
	}
	time.AfterFunc(recheckEvery, r.run)
}
