package replica

import (
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

// Unsent keeps in the log, even past its limit, the edits of this member that no other disk holds (R14).
// If the store were their only copy, one damaged block would lose some and strand all the rest,
// since only a state delta could carry them and a sound member takes none that has holes.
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

// spare reports whether a log of some size should keep the own edits that end at last.
func (u *Unsent) spare(last causal.Clock, logBytes int64) bool {
	if sent := u.sent.Load(); sent != nil && sent.CoversAll(last) {
		return false
	}
	// A full resync needs room for a second store, and the log may take half of what that leaves.
	r := u.r
	return !r.opts.ShortOfDisk && r.volume.Room()-r.store.Size() > logBytes
}
