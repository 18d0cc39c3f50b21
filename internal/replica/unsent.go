package replica

import (
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

// Unsent keeps in the log the edits of this member that no other disk holds, even past its limit, and even if they
// are stable because every other member has expired. If the store were their only copy, one damaged block would lose
// some, and a store that is set aside would take them all. So they stay even if the disk fills, which only refuses new writes.
type Unsent struct {
	r    *Replica
	sent atomic.Pointer[causal.Clock] // nil until the first round
}

// Unsent returns the keeper of the edits that have reached nobody.
func (r *Replica) Unsent() *Unsent { return &r.unsent }

// Sent says which of this member's edits some other disk is known to hold. It keeps the clock.
func (u *Unsent) Sent(held causal.Clock) {
	r := u.r
	stable := r.Watermark().OfMember(r.opts.Member)
	// A member that is alone has no disk to wait for. And reports leave out retired origins, but a retirement implies them.
	if len(r.Roster().Members()) == 1 || held.CoversAll(r.origins.With(nil).Lacking(stable)) {
		held.Join(stable)
	}
	u.sent.Store(&held)
}

// Among reports whether a log that ends at last must stay, since the store may be the only other place that has its own edits.
func (u *Unsent) Among(last causal.Clock) bool {
	own := u.r.ClockOf(func(m causal.MemberID) bool { return m == u.r.opts.Member })
	own.Meet(last)
	return u.spare(own)
}

// spare reports whether the log should keep the own edits that end at last. A member with a hole sends no state
// delta, so it keeps even those that one other disk holds, unless they take the room that its repair needs.
func (u *Unsent) spare(last causal.Clock) bool {
	sent := u.sent.Load()
	return sent == nil || !sent.CoversAll(last) || u.r.damage.Any() && !u.r.volume.Full()
}
