package parent

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/timegap"
)

// actingFor returns the member that makes the operations of a home, and that may call its edits lost.
// That is the home until it is removed, and then its heir: the member with the lowest ID.
func actingFor(members *roster.Roster, home causal.MemberID) causal.MemberID {
	if members.Removed(home) && len(members.Members()) > 0 {
		return members.Members()[0].ID
	}
	return home
}

// removals names all the removals in a roster. Every change of heir away from a member and back again adds to it.
func removals(members *roster.Roster) string {
	var text []byte
	for _, m := range members.All() {
		if members.Removed(m.ID) {
			text = fmt.Appendln(text, m.ID, members.Attempt(m.ID))
		}
	}
	return string(text)
}

// An heir makes this member fit to act for removed ones, by waiting for all the others. Once that wait has ended:
//   - every other member has the roster by which this one is the heir, so an earlier heir has stopped; and
//   - this one has every receipt that survives, of the removed members and of earlier heirs.
type heir struct {
	p      *Parent
	wanted signal.Nudge
	waited atomic.Pointer[roster.Roster] // as of the start of the last wait that ended, or a later one with the same removals
}

func (h *heir) run() {
	for {
		select {
		case <-h.p.ctx.Done():
			return
		case <-h.wanted:
		}
		if members := h.p.r.Roster(); !h.fit(members) && h.p.host.AwaitOthers(h.p.ctx) == nil {
			h.waited.Store(members)
		}
	}
}

func (h *heir) fit(members *roster.Roster) bool {
	waited := h.waited.Load()
	if waited != members && waited != nil && removals(waited) == removals(members) {
		h.waited.CompareAndSwap(waited, members)
		return true
	}
	return waited == members
}

// errRosterChanged says that a batch was not made, since the roster must be loaded first.
var errRosterChanged = errors.New("the roster has changed")

// writeFor makes a batch if this member may act for a home at that moment.
//
// That is checked under the write lock, which a load of the roster needs too. So the check must
// never wait for a load: it lets go of the lock, and the batch is tried again afterwards.
func (p *Parent) writeFor(ctx context.Context, home causal.MemberID, arrived timegap.Gaps, batch *causal.Batch) error {
	for {
		err := p.r.KV().WriteBatch(ctx, arrived, batch, func() error {
			if p.r.Membership().RosterChanged() {
				return errRosterChanged
			}
			return p.checkActsFor(home)
		})
		if !errors.Is(err, errRosterChanged) {
			return err
		} else if home != p.self { // another member may be the heir by now, and have a later receipt
			members := p.r.Roster()
			return refuse(HomeUnreachable, "%s may no longer act for %s", members.Name(p.self), members.Name(home))
		} else if _, err := p.r.Membership().CurrentRoster(ctx); err != nil {
			return err
		}
	}
}

// checkActsFor returns nil if this member may act for a home now, and so has all that survives of its edits.
// If the roster has changed, it waits for that to be loaded.
func (p *Parent) checkActsFor(home causal.MemberID) error {
	changed, members := p.r.Membership().RosterChanged(), p.r.Roster() // in that order, since a load may come between
	switch name, unready := members.Name(p.self), p.host.CanRead(); {
	case unready != nil:
		return unready
	case !p.host.HasOwnEdits():
		return refuse(HomeUnreachable, "%s is recovering its own edits, or has been removed", name)
	case members.Leaving(p.self):
		return refuse(HomeUnreachable, "%s is leaving, and its heir takes over once it has been removed", name)
	case actingFor(members, home) != p.self || home != p.self && changed:
		return refuse(HomeUnreachable, "%s does not act for %s", name, members.Name(home))
	case home != p.self && !p.heir.fit(members):
		p.heir.wanted.Send()
		return refuse(HomeUnreachable, "%s takes over from %s once it has heard from every other member", name, members.Name(home))
	}
	return nil
}
