package protocol

import (
	"math"

	"depotledger.example/depot/internal/causal"
)

// A Phase says whether a member can deliver edits, and if not, why. One that can always subscribes and always relays,
// however far behind it is.
type Phase uint8

// The phases. Where several would fit, a member is in the last.
const (
	// Live delivers edits, apart from those that an incoming delta is to bring and those that wait for them (R8).
	Live Phase = iota
	// Refused takes no edits until a full resync is installed (R11).
	Refused
	// ReceivingDelta has no room for the edits that wait for a state delta, and takes none until those are delivered.
	ReceivingDelta
	// Halted has a disk that is full or has failed.
	Halted
)

var phaseNames = [...]string{"live", "refused", "receiving_delta", "halted"}

func (p Phase) String() string { return phaseNames[min(p, Halted)] }

// Phase returns this member's phase.
func (c *Core) Phase() Phase {
	switch {
	case c.halted:
		return Halted
	case c.repair.delta.staged && !c.spool.exists() || c.spool.full:
		return ReceivingDelta
	case c.nodeState.Refused:
		return Refused
	}
	return Live
}

// Refused reports whether this member takes no edits until it has completed a full resync (R11). Its own still leave,
// since an edit is delivered alike whoever it comes from, and the resync may not fit until the log has let them go.
func (c *Core) Refused() bool { return c.nodeState.Refused }

// Delivers reports whether this member delivers every origin's edits as they come.
func (c *Core) Delivers() bool { return c.Phase() == Live && !c.repair.delta.staged }

// spooling reports whether a spool takes the edits that wait for an incoming delta.
func (c *Core) spooling() bool {
	return c.repair.delta.staged && c.spool.exists() && !c.spool.full && !c.halted
}

// takesEdits reports whether the edits that come are kept at all.
func (c *Core) takesEdits() bool { return c.Phase() == Live || c.spooling() }

func (s *Status) takesEdits() bool { return s.Phase == Live || s.Spooling }

// pauses reports whether a peer is sent no edits: it cannot keep them, or has expired (R11). One that knows itself to
// be refused spools them all, as part of its state delta, which is always allowed.
func (c *Core) pauses(l *link) bool {
	return !l.status.takesEdits() || l.status.Phase == Live && c.Tracker.HasExpired(l.peer)
}

// refuse notes that this member needs a full resync, and must then cover a watermark.
func (c *Core) refuse(watermark causal.Clock) {
	c.nodeState.Refused = true
	c.ready.Refuse = c.ready.Refuse.Clone()
	c.ready.Refuse.Join(watermark)
}

// review derives the status from the state, and tells the links of any change.
func (c *Core) review() {
	if c.Phase() != Live || len(c.links) == 0 {
		c.standing.joining = true
		for _, l := range c.links {
			l.level = nil
		}
	}
	c.outlet.review()
	s := Status{
		Phase: c.Phase(), Behind: c.behind(), Spooling: c.spooling(), DeltaFrom: c.repair.delta.sender,
		Ready: c.nodeState.Ready, Busy: c.round.busy, Thin: c.outlet.thin(),
		Load: c.load.score, Linger: c.intake.linger(), Serving: uint8(min(c.round.sending, math.MaxUint8)),
	}
	s.NoReplay = len(c.repair.long) > 0 && (!s.Spooling || c.repair.delta.anotherFollows)
	if s.takesEdits() && (!c.status.takesEdits() || s.Phase != c.status.Phase) {
		c.moves.reset()
		c.resubscribeAll() // what was on its way may have been dropped
	}
	for _, l := range c.links {
		l.woken = l.woken || s != c.status
	}
	c.status = s
}
