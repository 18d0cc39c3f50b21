package replica

import (
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

// Unsent keeps in the log, even past its limit, the edits of this member that no other disk holds (R14).
// If the store were their only copy, one damaged block would lose some, and have every member refuse its keys.
// So they stay even if the disk fills, which only refuses new writes.
type Unsent struct {
	r    *Replica
	sent atomic.Pointer[causal.Clock] // nil until the first round
}

// Unsent returns the keeper of the edits that have reached nobody.
func (r *Replica) Unsent() *Unsent { return &r.unsent }

// Sent says which of this member's edits some other disk is known to hold. It keeps the clock.
func (u *Unsent) Sent(held causal.Clock) { u.sent.Store(&held) }

// Among reports whether some of this member's edits up to last are delivered here, and are neither stable nor known to be on another disk.
func (u *Unsent) Among(last causal.Clock) bool {
	safe, here := u.r.Watermark().Clone(), u.r.Clock()
	if sent := u.sent.Load(); sent != nil {
		safe.Join(*sent)
	}
	here.Meet(last)
	return !safe.CoversAll(here)
}

// spare reports whether the log should keep the own edits that end at last. A member with a hole sends no state
// delta, so it keeps even those that one other disk holds, unless they take the room that its repair needs.
func (u *Unsent) spare(last causal.Clock) bool {
	sent := u.sent.Load()
	return sent == nil || !sent.CoversAll(last) || u.r.damage.Any() && !u.r.volume.Full()
}
