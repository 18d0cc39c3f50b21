package protocol

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// This file is the live lane. A member subscribes to each other member's edits and
// reports at its upstream for that member, and at a hedge if there is one.

// reconsider makes a link check its distance and its subscription for a member.
func (l *link) reconsider(member causal.MemberID, resubscribe bool) {
	l.unsettled[member] = l.unsettled[member] || resubscribe
	l.woken = true
}

func (c *Core) routeChanged(member causal.MemberID) {
	for _, l := range c.links {
		l.reconsider(member, false)
	}
}

// resubscribe tells those who push a member's edits how far this member has got.
func (c *Core) resubscribe(member causal.MemberID) {
	for _, l := range c.links {
		if l.subscribed[member] {
			l.reconsider(member, true)
		}
	}
}

// isSource reports whether a link is the upstream for a member, or its hedge.
func (c *Core) isSource(l *link, member causal.MemberID) bool {
	route, _ := c.routes.To(member)
	return route.Via == l.peer || c.hedges.active[member].via == l.peer
}

// takeRoutes tells the peer of changed distances, and subscribes to the members for which it is now a source.
func (c *Core) takeRoutes(l *link, m *Message) {
	if len(l.unsettled) == 0 {
		return
	}
	if l.backlog != nil {
		c.repair.reviewBacklog(l)
	}
	subscribing := map[causal.MemberID]bool{}
	for _, member := range slices.Sorted(maps.Keys(l.unsettled)) {
		hops := c.routes.Offer(l.peer, member)
		if told, ok := l.told[member]; ok && told != hops || !ok && hops != Unreachable {
			l.told[member] = hops
			m.Distances = append(m.Distances, Distance{member, hops})
		}
		wanted := c.isSource(l, member)
		switch {
		case wanted && (l.unsettled[member] || !l.subscribed[member]):
			l.subscribed[member], subscribing[member] = true, !c.repair.inBacklog(member) || c.hedges.active[member].via == l.peer
			m.Interests = append(m.Interests, Interest{member, subscribing[member], true, c.stampToPass(member)})
		case !wanted && l.subscribed[member]:
			delete(l.subscribed, member)
			m.Interests = append(m.Interests, Interest{Member: member})
		}
	}
	l.unsettled = map[causal.MemberID]bool{}
	if len(subscribing) > 0 {
		m.From = c.Replica.ClockOf(func(member causal.MemberID) bool { return subscribing[member] }).Dots()
	}
}

// stampToPass returns what a member's next report must follow: its latest, unless a subscriber holds one that the author must overtake.
// That was made on a lost disk by a wrong clock, and the subscriber hears nothing until word of it has reached the author.
func (c *Core) stampToPass(member causal.MemberID) stability.Stamp {
	stamp := c.Tracker.Stamp(member)
	for _, l := range c.links {
		if has := l.subscribers[member]; has.Beat > stamp.Beat && c.Tracker.MustOvertake(member, has) {
			stamp = stability.Stamp{Beat: has.Beat} // with no claims, which this member lacks
		}
	}
	return stamp
}

// hearRoutes takes in a peer's distances and interests. It reports false if the peer names too many members.
func (c *Core) hearRoutes(l *link, m *Message) bool {
	for _, d := range m.Distances {
		if c.routes.Hear(l.peer, d.Member, d.Hops) > namedMax {
			return false
		}
	}
	if len(m.Interests) == 0 {
		return true
	}
	if l.woken = true; l.owed.Live == nil {
		l.owed.Live = map[causal.MemberID]causal.Clock{}
	}
	for _, i := range m.Interests {
		if l.owed.Live[i.Member] = nil; i.Edits {
			l.owed.Live[i.Member] = causal.Clock{}
		}
		if delete(l.subscribers, i.Member); i.Reports {
			l.subscribers[i.Member] = i.Has
			l.oweReport(i.Member)
		}
		if i.Reports && i.Member == c.Self {
			c.Tracker.HearOwn(i.Has)
			l.reportsDue = true // it may be waiting to hear that it has expired
		}
		if max(len(l.subscribers), len(l.owed.Live)/2, len(l.reports)/2) > namedMax {
			return false
		}
	}
	for _, d := range m.From {
		if has := l.owed.Live[d.Origin.Member()]; has != nil {
			has.Raise(d)
		}
	}
	return true
}

func (l *link) oweReport(member causal.MemberID) {
	if _, wanted := l.subscribers[member]; wanted && !slices.Contains(l.reports, member) {
		l.reports = append(l.reports, member)
	}
}

// passOn owes a member's latest report to those who subscribe to that member.
func (c *Core) passOn(member causal.MemberID) {
	for _, l := range c.links {
		l.oweReport(member)
	}
}

// takeReports sends the reports that are owed, once a round.
func (c *Core) takeReports(l *link, m *Message) {
	for entries := 0; l.reportsDue && len(l.reports) > 0 && entries <= reportEntriesMax && len(m.Reports) < namedMax; l.reports = l.reports[1:] {
		member := l.reports[0]
		if has, wanted := l.subscribers[member]; wanted {
			if report, news := c.Tracker.Report(member, has, &l.reportsSent); news {
				l.subscribers[member] = report.Stamp
				m.Reports, entries = append(m.Reports, report), entries+report.Entries()
			}
		}
	}
	l.reportsDue = false
}

func (c *Core) hearReports(l *link, reports []stability.Report) {
	for _, report := range reports {
		if c.Tracker.Hear(report, &l.reportsHeard, c.now) {
			c.passOn(report.Member)
			if c.stampToPass(report.Member) != report.Stamp {
				c.resubscribe(report.Member)
			}
		}
	}
}
