package overdue

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// A member that has not confirmed is asked again after retryRounds. One whose edits have not all come is asked again
// after reaskRounds, since it may have lost some with a disk.
const retryRounds, reaskRounds = 5, 30

var errChanged = errors.New("an expiry has changed")

// confirm is a member's answer to a sweeper. Once it has returned, the member makes no patch to a document that it
// shows as overdue by the question's cutoffs, and every earlier patch is in the question's clock or in beyond.
func (s *Service) confirm(ctx context.Context, q question) (beyond causal.Clock, _ error) {
	for len(s.delivered().Lacking(q.Clock)) > 0 {
		if !signal.Sleep(ctx, s.round/4) {
			return nil, ctx.Err()
		}
	}
	if err := s.acting.LockContext(ctx); err != nil { // so that any write of its own sweep is in beyond
		return nil, err
	}
	defer s.acting.Unlock()
	if err := s.host.CanConfirm(); err != nil {
		return nil, err
	} else if err := s.replica.Barrier(ctx); err != nil { // the clock rises before the store changes
		return nil, err
	} else if err := s.checkCutoffs(ctx, q.Cutoffs); err != nil {
		return nil, err
	}
	s.beginEra()
	if err := s.replica.Barrier(ctx); err != nil { // for a patch of the last era that has the write lock
		return nil, err
	}
	had, err := s.replica.DurableClock(ctx)
	return had.Beyond(q.Clock), err
}

// checkCutoffs passes if this member refuses patches by those cutoffs, or later ones.
func (s *Service) checkCutoffs(ctx context.Context, wanted map[string]time.Time) error {
	rs, err := s.rules(ctx)
	if err != nil {
		return err
	}
	now, err := s.standings(ctx, rs)
	if err != nil {
		return err
	}
	for id, before := range wanted {
		if now.byID[id].Before.Before(before) {
			return errChanged
		}
	}
	return nil
}

func (s *Service) delivered() causal.Cover { return s.replica.Origins().With(s.replica.Clock()) }

// A roll is the members whose confirmations a sweep needs. Each may give its own at any time, so a sweep ends though
// they are never all in reach at once. It does no I/O.
type roll map[causal.MemberID]*confirmation

type confirmation struct {
	askAt time.Time
	// owed has the member's first answer, and then its latest. Under load the sweeper may never have all of the
	// latest, and the first may name edits that have been lost. Either will do.
	owed []causal.Clock
	done bool
}

// review returns the members that the sweep still waits for, given those that it must and what the sweeper has.
func (r roll) review(awaited []causal.MemberID, has causal.Cover) (pending []causal.MemberID) {
	for member, c := range r {
		c.done = c.done || slices.ContainsFunc(c.owed, func(owed causal.Clock) bool { return len(has.Lacking(owed)) == 0 })
		if c.done {
			c.owed = nil
		} else if !slices.Contains(awaited, member) {
			// It has been removed, or has expired. It may first have passed a patch to any of those that had confirmed.
			clear(r)
		}
	}
	for _, member := range awaited {
		if r[member] == nil {
			r[member] = new(confirmation)
		}
		if !r[member].done {
			pending = append(pending, member)
		}
	}
	return pending
}

// toAsk returns the members whose turn it is.
func (r roll) toAsk(now time.Time) []causal.MemberID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(m causal.MemberID) bool { return r[m].done || now.Before(r[m].askAt) })
}

func (r roll) hear(replies []reply, now time.Time, round time.Duration) {
	for _, reply := range replies {
		c := r[reply.member]
		if c.askAt = now.Add(retryRounds * round); reply.err == nil {
			c.askAt, c.owed = now.Add(reaskRounds*round), append(c.owed[:min(len(c.owed), 1)], reply.Beyond)
		}
	}
}
