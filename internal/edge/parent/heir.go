package parent

import (
	"fmt"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// actingFor returns the member that may call a home's edits lost, and that drops its needless remakings.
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
//   - this one has every edit that survives, of the removed members and of earlier heirs.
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

// checkActsFor returns nil if this member may act for another now, and so has all that survives of its edits.
func (p *Parent) checkActsFor(member causal.MemberID) error {
	changed, members := p.r.Membership().RosterChanged(), p.r.Roster() // in that order, since a load may come between
	switch name, unsound := members.Name(p.self), p.checkSound(); {
	case unsound != nil:
		return unsound
	case actingFor(members, member) != p.self || member != p.self && changed:
		return refuse(HomeUnreachable, "%s does not act for %s", name, members.Name(member))
	case member != p.self && !p.heir.fit(members):
		p.heir.wanted.Send()
		return refuse(HomeUnreachable, "%s can say which of %s's edits are lost once it has heard from every other member", name, members.Name(member))
	}
	return nil
}
