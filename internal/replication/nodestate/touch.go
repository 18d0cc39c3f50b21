package nodestate

import "depotledger.example/depot/internal/causal"

// This file tells an old disk from that of a machine which was resumed from a snapshot of its memory (R15). A resume
// ends every link, and the next finds the fork. So what a process made before it last heard a peer is of the life that the peer knew.

// unbounded is the greatest counter that can be stored.
var unbounded = causal.LastDot.Counter

// GainTouch notes that the process which makes an origin's edits has a live link.
func (s *State) GainTouch(o causal.Origin) {
	s.InTouch = s.InTouch.Clone()
	s.InTouch[o] = unbounded
}

// LoseTouch notes that it no longer has, and the last of its edits that another member is known to hold.
func (s *State) LoseTouch(confirmed causal.Dot) {
	if s.InTouch[confirmed.Origin] == unbounded {
		s.InTouch = s.InTouch.Clone()
		delete(s.InTouch, confirmed.Origin)
		s.InTouch.Raise(confirmed)
	}
}
