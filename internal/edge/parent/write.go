package parent

import (
	"context"
	"errors"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/timegap"
)

// errRosterChanged says that a batch was not made, since the roster must be loaded first.
var errRosterChanged = errors.New("the roster has changed")

// write makes a batch, if at that moment this member is sound, and the token that sent it, if any, is not revoked.
//
// That is checked under the write lock, which a load of the roster needs too. So the check must
// never wait for a load: it lets go of the lock, and the batch is tried again afterwards.
func (p *Parent) write(ctx context.Context, tokenID string, arrived timegap.Gaps, batch *causal.Batch) error {
	for {
		err := p.r.KV().WriteBatch(ctx, arrived, batch, func() error {
			if p.r.Membership().RosterChanged() {
				return errRosterChanged
			} else if slices.Contains(p.host.HeardRevoked(), tokenID) || p.r.Roster().Revoked(tokenID) {
				return refuse(Unauthenticated, "the token has been revoked")
			}
			return p.checkSound()
		})
		if !errors.Is(err, errRosterChanged) {
			return err
		} else if _, err := p.r.Membership().CurrentRoster(ctx); err != nil {
			return err
		}
	}
}

// checkSound returns nil if this member has all that survives of its own edits, and may make more.
func (p *Parent) checkSound() error {
	switch members, unready := p.r.Roster(), p.host.CanRead(); {
	case unready != nil:
		return unready
	case !p.host.HasOwnEdits():
		return refuse(HomeUnreachable, "%s is recovering its own edits, or has been removed", members.Name(p.self))
	case members.Leaving(p.self):
		return refuse(HomeUnreachable, "%s is leaving", members.Name(p.self))
	}
	return p.checkSyncing()
}

// hungAfter is how long a sync may last before edges are sent elsewhere. It ends before they give up a silent pull.
const hungAfter = 10 * time.Second

// checkSyncing refuses at once a call that would only wait for a hung disk, and so keep its edge from another parent.
func (p *Parent) checkSyncing() error {
	if p.r.Log().HungFor(hungAfter) {
		return refuse(HomeUnreachable, "%s's disk is not finishing its writes", p.r.Roster().Name(p.self))
	}
	return nil
}
