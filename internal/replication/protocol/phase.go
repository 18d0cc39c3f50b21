package protocol

import "depotledger.example/depot/internal/causal"

// A Phase is where a member stands. Only a Live one relays other members' edits, and
// only that and a Joining one are pushed any.
type Phase uint8

// The phases. Where several would fit, a member is in the last.
const (
	// Live is level with its neighbours, apart from small gaps.
	Live Phase = iota
	// Joining has not been level with any neighbour since it last had no links, or was in a later phase.
	Joining
	// CatchingUp is closing an outage's gap, beside which pushed edits would only be dropped.
	CatchingUp
	// Refused takes no edits until a full resync is installed (R11).
	Refused
	// ReceivingDelta has an incoming delta, and delivers nothing until that is installed (R8).
	ReceivingDelta
	// Halted has a disk that is full or has failed.
	Halted
)

var phaseNames = [...]string{"live", "joining", "catching_up", "refused", "receiving_delta", "halted"}

func (p Phase) String() string { return phaseNames[min(p, Halted)] }

// Paused reports whether a member in this phase is pushed no edits.
func (p Phase) Paused() bool { return p > Joining }

// Phase returns this member's phase.
func (c *Core) Phase() Phase {
	switch {
	case c.halted:
		return Halted
	case c.repair.delta.staged:
		return ReceivingDelta
	case c.nodeState.Refused:
		return Refused
	case c.repair.wide:
		return CatchingUp
	case c.joining:
		return Joining
	}
	return Live
}

// Refused reports whether this member takes no edits until it has completed a full resync (R11). Its own still leave,
// since an edit is delivered alike whoever it comes from, and the resync may not fit until the log has let them go.
func (c *Core) Refused() bool { return c.nodeState.Refused }

// refuses reports whether a peer is sent no edits, for the same reason.
func (c *Core) refuses(peer causal.MemberID) bool { return c.Tracker.View(peer).Expired }

// refuse notes that this member needs a full resync, and must then cover a watermark.
func (c *Core) refuse(watermark causal.Clock) {
	c.nodeState.Refused = true
	c.ready.Refuse = c.ready.Refuse.Clone()
	c.ready.Refuse.Join(watermark)
}

// review derives the status from the state, and tells the links of any change.
func (c *Core) review() {
	if c.Phase().Paused() || len(c.links) == 0 {
		c.joining = true
		for _, l := range c.links {
			l.level = nil
		}
	}
	c.outlet.review()
	s := Status{
		Phase: c.Phase(), Ready: c.nodeState.Ready, Busy: c.round.busy, Thin: c.outlet.thin(),
		Load: c.load.score, Serving: uint8(c.round.sending), DeltaFrom: c.repair.delta.sender,
	}
	for _, l := range c.links {
		if l.serving != 0 {
			s.Serving++
		}
	}
	if c.status.Phase.Paused() && !s.Phase.Paused() {
		for member := range c.routes.Reachable {
			c.resubscribe(member)
		}
	}
	for _, l := range c.links {
		l.woken = l.woken || s != c.status
	}
	c.status = s
}

// judgeJoining lets this member relay once it is level with some neighbour.
func (c *Core) judgeJoining() {
	if !c.joining || c.repair.running() {
		return
	}
	c.Replica.Inspect(func(clock causal.Clock) {
		for _, l := range c.links {
			c.joining = c.joining && (l.level == nil || !clock.CoversAll(l.level))
		}
	})
}
