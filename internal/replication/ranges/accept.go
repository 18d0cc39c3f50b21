package ranges

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
)

// ErrUnasked says that a loss cannot be accepted yet, since a member that may have a good copy has not answered.
var ErrUnasked = errors.New("not every member has said that it has no good copy")

// AcceptLoss ends the damage for which no member has a good copy, and returns those ranges.
// Their records become the join of what every member has left of them, in its store and in
// its log. The others then repair their own holes from here.
//
// Every member must answer. One that was passed over might have a good copy, and would
// then differ from the rest for good, with an equal clock.
func (r *Repairer) AcceptLoss(ctx context.Context) (lost []store.Range, err error) {
	err = r.exclusively(ctx, func(ctx context.Context) error {
		others := r.others()
		var unasked []string
		for _, peer := range others {
			if err := r.repairFrom(ctx, peer); err != nil && !errors.Is(err, replica.ErrNoGoodCopy) {
				r.Logger.Info("a member did not say whether it has a good copy", "error", err)
				unasked = append(unasked, r.Replica.Roster().Name(peer))
			}
		}
		ranges := r.damage.Ranges()
		if len(ranges) > 0 && len(unasked) > 0 {
			return fmt.Errorf("%w: there is no answer from %s", ErrUnasked, strings.Join(unasked, ", "))
		}
		if err := r.damage.ReplayLog(); err != nil {
			return err
		}
		for _, keys := range ranges {
			for rest, more := keys, true; more; {
				done, err := r.repairPart(ctx, rest, true, others...)
				if err != nil {
					return fmt.Errorf("%w: %v", ErrUnasked, err)
				}
				rest.From, more = done.To, done.To != rest.To
			}
			r.Logger.Warn("accepted that some records may have been lost", "from", keys.From, "to", keys.To)
			lost = append(lost, keys)
		}
		return nil
	})
	return lost, err
}
