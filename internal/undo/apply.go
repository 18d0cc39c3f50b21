package undo

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
)

const (
	// batchWritesMax share a sync, and hold the write lock for a few milliseconds.
	batchWritesMax = 250
	// applyTimeMax ends a page early, so that a client hears of progress on a slow disk too.
	applyTimeMax = 5 * time.Second
)

// replanPauses pass before each new plan of a record that has changed. They give the member time to get what the
// archive has.
var replanPauses = []time.Duration{0, 0, 25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}

// A Member is where an undo's writes are made.
type Member interface {
	// Write makes all the plans' writes, or none. The error is kv.ErrPreconditionFailed if a record has changed.
	Write(plans []*Plan) error
	// Refusal returns what to say of an error that may concern only one key. It returns nothing for any other.
	Refusal(error) (why Reason, detail string)
	// Replan returns new plans for some stored keys, which are in order, or for the first of them.
	Replan(keys []string) ([]Plan, error)
}

var errOutOfTime = errors.New("the page has taken long enough")

// Apply makes a page's writes, and changes the page to say what has happened. A plan keeps its Write only if that has
// been made, and what a refused one would have changed is left.
//
// Apply may stop early, as on an error. Next is then the first key that it has not settled. From there on the page has
// only the writes that were made, since the rest will be on the next.
func Apply(ctx context.Context, m Member, page *Page) error {
	a := applier{Member: m, page: page, settled: map[*Plan]bool{}, began: time.Now()}
	var writes []*Plan
	for i := range page.Plans {
		if plan := &page.Plans[i]; plan.Write == nil {
			a.settled[plan] = true
		} else {
			writes = append(writes, plan)
		}
	}
	for batch := range slices.Chunk(writes, batchWritesMax) {
		if err := a.settle(ctx, batch); errors.Is(err, errOutOfTime) {
			a.stop()
			break
		} else if err != nil {
			a.stop()
			return err
		}
	}
	return nil
}

type applier struct {
	Member
	page    *Page
	settled map[*Plan]bool
	began   time.Time
}

// settle has each of some plans written or left.
func (a *applier) settle(ctx context.Context, plans []*Plan) error {
	stale, err := a.write(plans)
	for _, pause := range replanPauses {
		if err != nil || len(stale) == 0 {
			return err
		} else if !signal.Sleep(ctx, pause) {
			return ctx.Err()
		} else if plans, err = a.replan(stale); err == nil {
			stale, err = a.write(plans)
		}
	}
	if err == nil {
		for _, plan := range stale {
			a.leave(plan, Changing, "")
		}
	}
	return err
}

// write returns the plans whose records have changed. A refusal does not say which key it is for, so it halves the
// batch until that is known.
func (a *applier) write(plans []*Plan) (stale []*Plan, _ error) {
	if len(plans) == 0 {
		return nil, nil
	} else if a.settled[&a.page.Plans[0]] && time.Since(a.began) >= applyTimeMax {
		return nil, errOutOfTime
	}
	err := a.Write(plans)
	if err == nil {
		for _, plan := range plans {
			a.settled[plan] = true
		}
		return nil, nil
	}
	changed := errors.Is(err, kv.ErrPreconditionFailed)
	switch why, detail := a.Refusal(err); {
	case !changed && why == "":
		return nil, err
	case len(plans) == 1 && changed:
		return slices.Clip(plans), nil
	case len(plans) == 1:
		a.leave(plans[0], why, detail)
		return nil, nil
	}
	if stale, err = a.write(plans[:len(plans)/2]); err != nil {
		return nil, err
	}
	more, err := a.write(plans[len(plans)/2:])
	return append(stale, more...), err
}

// replan replaces some plans, and returns those that still have a write.
func (a *applier) replan(stale []*Plan) (writes []*Plan, _ error) {
	for len(stale) > 0 {
		keys := make([]string, len(stale))
		for i, plan := range stale {
			keys[i] = plan.Key
		}
		plans, err := a.Replan(keys)
		if err != nil {
			return nil, err
		} else if len(plans) == 0 || len(plans) > len(keys) {
			return nil, errors.New("an archive has planned other keys than it was asked to")
		}
		for i, plan := range plans {
			if *stale[i] = plan; plan.Write != nil {
				writes = append(writes, stale[i])
			} else {
				a.settled[stale[i]] = true
			}
		}
		stale = stale[len(plans):]
	}
	return writes, nil
}

func (a *applier) leave(plan *Plan, why Reason, detail string) {
	for _, d := range plan.Write.Diff {
		plan.Left = append(plan.Left, Left{d, why, detail})
	}
	plan.Write, a.settled[plan] = nil, true
}

// stop ends the page at its first plan that has not been settled.
func (a *applier) stop() {
	var kept []Plan
	stopped := false
	for i := range a.page.Plans {
		plan := &a.page.Plans[i]
		if !a.settled[plan] && !stopped {
			stopped, a.page.Next = true, plan.Key
		}
		if !stopped {
			kept = append(kept, *plan)
		} else if a.settled[plan] && plan.Write != nil {
			kept = append(kept, Plan{Key: plan.Key, Write: plan.Write})
		}
	}
	a.page.Plans = kept
}
