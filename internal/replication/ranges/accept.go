package ranges

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// levelRounds is how long AcceptLoss waits for the others to take this member's edits.
	levelRounds = 120
	pollsMax    = 64 // at a time
	// attemptsMax is how often AcceptLoss tries. A link that is replaced, or a state delta, can spoil one attempt though all is well.
	attemptsMax = 3
)

// ErrUnasked says that a loss cannot be accepted yet, since a member that may have a good copy has not answered.
var ErrUnasked = errors.New("not every member has said that it has no good copy")

// ErrRival says that another member is accepting the loss of the same keys, and that this one has given way.
var ErrRival = errors.New("another member is accepting the same loss")

// AcceptLoss ends the damage for which no member has a good copy. Those records become the join of what every
// member has left of them, in its store and in its log. The others then repair their own holes from here.
// It returns the keys of every loss so far, since an earlier call may have been cut short before it could. One that fails and has accepted nothing returns none.
//
// Every member must answer. One that was passed over might have a good copy, and would
// then differ from the rest for good, with an equal clock.
func (r *Repairer) AcceptLoss(ctx context.Context) (lost []store.Range, err error) {
	a := acceptance{Repairer: r}
	err = r.exclusively(ctx, func(ctx context.Context) error {
		for attempts := 1; ; attempts++ {
			if err := a.attempt(ctx); err == nil || a.gaveWay || attempts == attemptsMax || !signal.Sleep(ctx, r.Round) {
				return err
			}
		}
	})
	for _, keys := range store.Union(a.ended) {
		r.Logger.Warn("accepted that some records may have been lost", "from", keys.From, "to", keys.To)
	}
	if err != nil && len(a.ended) == 0 {
		return nil, err
	} else if lost = r.damage.Losses().Ranges(); err != nil {
		err = fmt.Errorf("%w. The loss has already been accepted in some of the keys from %q up to %q, so check those too", err, lost[0].From, lost[len(lost)-1].To)
	}
	return lost, err
}

// An acceptance is one call of AcceptLoss.
type acceptance struct {
	*Repairer
	ended   []store.Hole // the parts that are served again
	gaveWay bool
}

// attempt goes on from wherever the last one failed.
func (a *acceptance) attempt(ctx context.Context) error {
	if err := a.giveUp(ctx, nil); err != nil {
		return err
	}
	orphans, err := a.damage.Orphans(ctx) // only now is it known which dictionaries are lost (R18)
	if err != nil || len(orphans) == 0 {
		return err
	}
	return a.giveUp(ctx, orphans)
}

// giveUp accepts the loss of some ranges, and of the damaged ones that no member has a good copy of.
func (a *acceptance) giveUp(ctx context.Context, ranges []store.Range) error {
	if len(ranges)+len(a.damage.Ranges()) == 0 {
		return nil
	}
	if a.Peers.RosterUnknown() {
		return fmt.Errorf("%w: this member has lost its list of them; accept the loss at another", ErrUnasked)
	}
	a.relays = map[causal.MemberID]causal.MemberID{}
	defer clear(a.relays)
	others, silent := a.findRelays(ctx, a.others())
	if len(silent) > 0 {
		return a.noAnswer(silent)
	}
	if err := a.level(ctx, others); err != nil {
		return err
	}
	var unasked []causal.MemberID
	for _, peer := range others {
		if err := a.repairFrom(ctx, peer); err != nil && !errors.Is(err, replica.ErrNoGoodCopy) {
			a.Logger.Info("a member did not say whether it has a good copy", "error", err)
			unasked = append(unasked, peer)
		}
	}
	if ranges = store.Join(ranges, a.damage.Ranges()); len(ranges) == 0 {
		return nil
	} else if len(unasked) > 0 {
		return a.noAnswer(unasked)
	}
	if err := a.damage.ReplayLog(); err != nil {
		return err
	}
	earlier := a.damage.Losses()
	if err := a.damage.Concede(ctx, ranges...); err != nil {
		return err
	}
	if err := a.level(ctx, others); err != nil {
		return err
	}
	return a.joinRemnants(ctx, ranges, others, earlier)
}

// joinRemnants serves some ranges again, whose loss every member has heard of.
func (a *acceptance) joinRemnants(ctx context.Context, ranges []store.Range, others []causal.MemberID, earlier store.Losses) error {
	for _, keys := range ranges {
		for rest, more := keys, true; more; {
			done, err := a.repairPart(ctx, rest, true, func(repair *replica.Repair) error {
				if err := a.unrivalled(rest, earlier); err != nil {
					return err
				}
				return a.fetchAndInstall(ctx, repair, others)
			})
			if errors.Is(err, ErrRival) {
				return err
			} else if err != nil {
				return fmt.Errorf("%w: %v", ErrUnasked, err)
			}
			a.ended = append(a.ended, store.Hole{Range: done})
			rest.From, more = done.To, done.To != rest.To
		}
	}
	return nil
}

// unrivalled fails if another member has declared the loss of some keys since the earlier losses, because two joins may differ (R14).
// A declaration that comes later still makes a hole, which spoils a repair that has begun. Of two rivals, the lower tries again.
func (a *acceptance) unrivalled(keys store.Range, earlier store.Losses) (err error) {
	self := a.Replica.Incarnation().Member()
	for _, loss := range a.damage.Losses().Without(earlier) {
		rival := loss.Declared.Origin.Member()
		if _, overlaps := loss.Keys.Within(keys); overlaps && rival != self {
			a.gaveWay = a.gaveWay || rival < self
			err = fmt.Errorf("%w: %s", ErrRival, a.Replica.Roster().Name(rival))
		}
	}
	return err
}

// level waits until every other member has this one's edits, since a copy is of use only beside those.
func (a *acceptance) level(ctx context.Context, others []causal.MemberID) error {
	for clock, began := a.Replica.Clock(), time.Now(); ; {
		_, behind, silent := a.poll(ctx, others, appendReach(nil, clock))
		switch {
		case len(silent) > 0:
			return a.noAnswer(silent)
		case len(behind) == 0:
			return nil
		case time.Since(began) > levelRounds*a.Round || !signal.Sleep(ctx, a.Round/2):
			return fmt.Errorf("%w: this member's edits are still on their way to %s", ErrUnasked, a.names(behind))
		}
	}
}

// poll sends peers one request, and sorts them by their answers. It leaves out any that says that
// it has been removed, since the record of that may be among those that are damaged here.
func (r *Repairer) poll(ctx context.Context, peers []causal.MemberID, request []byte) (done, notNow, silent []causal.MemberID) {
	replies, errs := make([][]byte, len(peers)), make([]error, len(peers))
	var polls errgroup.Group
	polls.SetLimit(pollsMax)
	for i, peer := range peers {
		polls.Go(func() error {
			asking, cancel := context.WithTimeout(ctx, partRounds*r.Round)
			defer cancel()
			replies[i], errs[i] = r.ask(asking, peer, request)
			return errs[i]
		})
	}
	if err := polls.Wait(); err != nil {
		r.Logger.Debug("a member did not answer", "error", err)
	}
	for i, peer := range peers {
		switch {
		case errors.Is(errs[i], ErrRemoved):
		case len(replies[i]) == 0:
			silent = append(silent, peer)
		case replies[i][0] == replyDone:
			done = append(done, peer)
		default:
			notNow = append(notNow, peer)
		}
	}
	return done, notNow, silent
}

func (r *Repairer) noAnswer(from []causal.MemberID) error {
	return fmt.Errorf("%w: there is no answer from %s", ErrUnasked, r.names(from))
}

func (r *Repairer) names(members []causal.MemberID) string {
	names := make([]string, len(members))
	for i, m := range members {
		names[i] = r.Replica.Roster().Name(m)
	}
	return strings.Join(names, ", ")
}
