package gc

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/system/membership"
)

// Unsent keeps in the log the edits of this member that no other disk holds, even past its limit, and even if they
// are stable because every other member has expired. If the store were their only copy, one damaged block would lose
// some, and a store that is set aside would take them all. So they stay even if the disk fills, which only refuses new writes.
type Unsent struct {
	Engine  *engine.Engine
	Members *membership.Membership
}

// Sent says which of this member's edits some other disk is known to hold. It keeps the clock.
func (u Unsent) Sent(held causal.Clock) {
	eng := u.Engine
	stable := eng.Watermark().OfMember(eng.Options().Member)
	// A member that is alone has no disk to wait for. And reports leave out retired origins, but a retirement implies them.
	if len(u.Members.Roster().Members()) == 1 || held.CoversAll(eng.Origins().With(nil).Lacking(stable)) {
		held.Join(stable)
	}
	eng.SetSent(held)
}

// Among reports whether a log that ends at last must stay, since the store may be the only other place that has its own edits.
func (u Unsent) Among(last causal.Clock) bool {
	own := u.Engine.ClockOf(func(m causal.MemberID) bool { return m == u.Engine.Options().Member })
	own.Meet(last)
	return u.Engine.Spares(own)
}
