package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// A dialer decides whom to call, and which bridges to close.
type dialer struct {
	c                   *Core
	members, neighbours []causal.MemberID
	// untried is the rest of one pass over the members, in random order.
	untried []causal.MemberID
	lapsed  []lapsed
	dueAt   time.Time
	rounds  int
	alone   int // how many it tried last round, with no link at all
}

// A lapsed bridge has been closed for its age. Whether it was needed shows only once the routes have settled.
type lapsed struct {
	peer causal.MemberID
	at   time.Time
}

// stranger reports whether a member is no neighbour in the overlay, so that a link to it is a bridge.
func (d *dialer) stranger(member causal.MemberID) bool { return !slices.Contains(d.neighbours, member) }

// needless reports whether a link is a bridge to a member that is nearer by another way.
func (d *dialer) needless(l *link) bool {
	route, reachable := d.c.routes.To(l.peer)
	return d.stranger(l.peer) && reachable && route.Via != l.peer
}

// look dials, once a round, the neighbours that have no live link. It also tries members
// that there is no route to, since they may be reachable some other way: rarely if all is
// well, each round while that finds some, and urgently if this member is cut off.
func (d *dialer) look() {
	c, missing := d.c, 0
	if c.now.Before(d.dueAt) {
		return
	}
	d.dueAt = c.now.Add(c.Round - c.Round/looksPerRound/2)
	for _, n := range d.neighbours {
		// A link that is only slow must not be replaced: handshakes cost processor
		// time, and a lack of that is why every link would be slow at once. The same goes for their bytes, on a line with a queue.
		if l := c.link(n); l == nil || l.quiet && l.silence > c.Timeout/2 && !c.load.patient() && c.now.After(l.lateUntil) {
			missing++
			c.ready.Dial = append(c.ready.Dial, n)
		}
	}
	d.remakeBridges()
	fresh := d.closeBridges(missing)
	if len(c.links) > 0 {
		d.alone = 0
	}
	const settleRounds = 3 // routes need a moment after a start
	switch d.rounds++; {
	case d.rounds <= settleRounds || fresh >= c.BridgesMax:
	case len(c.links) == 0:
		d.alone = min(2*d.alone+1, 1+c.members/c.SearchRounds)
		d.search(d.alone)
	case (missing > 0 || fresh > 0) && !d.routesWithheld() || d.rounds%c.IdleSearchRounds == 0:
		d.search(1)
	}
}

// routesWithheld reports whether several peers are taking state deltas, and so relay nothing for now. The lack of a
// route then does not show that a member is cut off. If a whole cluster is doing so, each member would otherwise link
// to every other.
func (d *dialer) routesWithheld() bool {
	withholding := 0
	for _, l := range d.c.links {
		if phase := l.status.Phase; !l.quiet && phase != Live && phase != Halted {
			withholding++
		}
	}
	return withholding > max(1, len(d.c.links)/3)
}

// closeBridges closes those of this member's bridges that it can do without, and counts those that are too fresh to tell.
func (d *dialer) closeBridges(missing int) (fresh int) {
	c := d.c
	var bridges []*link
	for _, l := range c.links {
		if !l.dialed || !d.stranger(l.peer) {
			continue
		}
		if c.now.Sub(l.opened) <= c.BridgeSettle {
			fresh++
		} else if d.needless(l) {
			c.ready.Close = append(c.ready.Close, l.peer)
			continue
		}
		bridges = append(bridges, l)
	}
	outlived := func(l *link) bool { return c.now.Sub(l.opened) > c.BridgeLife }
	if i := slices.IndexFunc(bridges, outlived); i >= 0 && len(bridges) > missing {
		c.ready.Close = append(c.ready.Close, bridges[i].peer)
		d.lapsed = append(d.lapsed, lapsed{bridges[i].peer, c.now})
	}
	return fresh
}

// remakeBridges dials the peers of lapsed bridges that there proves to be no other way to.
func (d *dialer) remakeBridges() {
	c := d.c
	d.lapsed = slices.DeleteFunc(d.lapsed, func(b lapsed) bool { return c.now.Sub(b.at) > c.BridgeTrial })
	for _, b := range d.lapsed {
		if d.cutOff(b.peer) {
			c.ready.Dial = append(c.ready.Dial, b.peer)
		}
	}
}

// cutOff reports whether m is a member, and a stranger, that there is no link or route to.
func (d *dialer) cutOff(m causal.MemberID) bool {
	_, reachable := d.c.routes.To(m)
	return !reachable && d.c.link(m) == nil && d.stranger(m) && slices.Contains(d.members, m)
}

// search dials up to tries strangers that there is no route to.
func (d *dialer) search(tries int) {
	c := d.c
	if len(d.untried) == 0 {
		d.untried = slices.Clone(d.members)
		c.rand.Shuffle(len(d.untried), func(i, j int) { d.untried[i], d.untried[j] = d.untried[j], d.untried[i] })
	}
	for ; tries > 0 && len(d.untried) > 0; d.untried = d.untried[:len(d.untried)-1] {
		if m := d.untried[len(d.untried)-1]; d.cutOff(m) {
			c.ready.Dial = append(c.ready.Dial, m)
			tries--
		}
	}
}
