package protocol

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// This file keeps the subscriptions. A member takes each other member's edits from its source (moves.go), its reports
// from the upstream of its route, and both from a hedge if there is one.

// A subscription is what a link has been asked to send of one member.
type subscription struct{ edits, reports bool }

// A revision is what a link must do about one member's subscription. Each includes the one before.
type revision uint8

const (
	check   revision = iota // tell the peer if it has changed
	restate                 // tell it anyway, for the sake of the reports
	rewind                  // and put the cursor back to what has been received
)

// reconsider makes a link check its distance and its subscription for a member.
func (l *link) reconsider(member causal.MemberID, r revision) {
	l.unsettled[member] = max(l.unsettled[member], r)
	l.woken = true
}

func (c *Core) routeChanged(member causal.MemberID) {
	for _, l := range c.links {
		l.reconsider(member, check)
	}
}

// askForReport tells those who send a member's reports which one this member has.
func (c *Core) askForReport(member causal.MemberID) {
	for _, l := range c.links {
		if l.subscribed[member].reports {
			l.reconsider(member, restate)
		}
	}
}

// resubscribeAll begins every subscription to edits again.
func (c *Core) resubscribeAll() {
	for _, l := range c.links {
		for member := range l.subscribed {
			l.reconsider(member, rewind)
		}
	}
}

// wanted returns what a link should be sending of a member.
func (c *Core) wanted(l *link, member causal.MemberID) subscription {
	route, _ := c.routes.To(member)
	hedged := c.hedges.active[member].via == l.peer
	return subscription{edits: hedged || c.source(member) == l.peer, reports: hedged || route.Via == l.peer}
}

// takeRoutes tells the peer of changed distances, and of changes to what is wanted of it.
func (c *Core) takeRoutes(l *link, m *Message) {
	if len(l.unsettled) == 0 {
		return
	}
	placed := map[causal.MemberID]bool{} // the members whose cursors are set
	var ended []causal.MemberID
	for _, member := range slices.Sorted(maps.Keys(l.unsettled)) {
		hops := c.distance(l, member)
		if told, ok := l.told[member]; ok && told != hops || !ok && hops != Unreachable {
			l.told[member] = hops
			m.Distances = append(m.Distances, Distance{member, hops})
		}
		was, wanted, revision := l.subscribed[member], c.wanted(l, member), l.unsettled[member]
		if wanted.edits && !was.edits && c.hedges.active[member].via != l.peer && c.handingOver(member) {
			wanted.edits = false
		} else if was.edits && !wanted.edits && len(l.short.OfMember(member)) == 0 { // or it has sent its last already
			l.leaving[member] = true
			ended = append(ended, member)
		} else if next := c.link(c.source(member)); was.edits && !wanted.edits && next != nil {
			next.reconsider(member, check)
		}
		if wanted == was && (revision == check || wanted == subscription{}) {
			continue
		}
		interest := Interest{Member: member, Edits: wanted.edits, Reports: wanted.reports}
		if interest.Continues = was.edits && wanted.edits && revision < rewind; wanted.edits && !interest.Continues {
			placed[member] = true
		}
		if wanted.reports {
			interest.Has = c.stampToPass(member)
		}
		if l.subscribed[member], m.Interests = wanted, append(m.Interests, interest); wanted == (subscription{}) {
			delete(l.subscribed, member)
		}
	}
	l.unsettled = map[causal.MemberID]revision{}
	if !c.worthAwaiting(l) {
		c.release(l, ended)
	}
	if len(placed) > 0 {
		// The acknowledgements show how much of From is parked, and so has taken room already.
		maps.DeleteFunc(l.acks.told, func(origin causal.Origin, _ uint64) bool { return placed[origin.Member()] })
		l.placedAt, l.acks.due = c.now, true
		c.moves.waitAgain(func(member causal.MemberID) bool { return placed[member] && c.source(member) == l.peer })
		m.From = c.receivedOf(placed).Dots()
	}
}

// worthAwaiting reports whether a link has a queue of edits that this member is working through. A member that leaves
// it for another source first takes what is on its way, or all of that would come twice.
func (c *Core) worthAwaiting(l *link) bool {
	confirms := l.status.Room > 0 // a peer that knows of credit says when it has sent its last
	queued := l.owes || l.flow.unread || c.load.patient() || c.load.full() || c.standing.lagging || l.bringsNews()
	moving := l.flow.unread || c.now.Sub(l.appliedAt) < c.Stall || c.now.Sub(l.placedAt) < c.Stall
	return confirms && queued && moving && !l.quiet && !l.dropped && c.takesEdits()
}

// handingOver reports whether a member's edits are still coming from a source that it has left.
func (c *Core) handingOver(member causal.MemberID) bool {
	return slices.ContainsFunc(c.links, func(l *link) bool {
		return (l.leaving[member] || l.subscribed[member].edits && !c.wanted(l, member).edits) && c.worthAwaiting(l)
	})
}

// release notes that a link will bring no more of some members, or is not to be waited for.
func (c *Core) release(l *link, members []causal.MemberID) {
	for _, member := range members {
		if next := c.link(c.source(member)); next != nil && l.leaving[member] {
			next.reconsider(member, check)
		}
		delete(l.leaving, member)
	}
}

// receivedOf returns some members' edits that need not be sent again.
func (c *Core) receivedOf(members map[causal.MemberID]bool) causal.Clock {
	has, parked := c.Replica.Received(slices.Collect(maps.Keys(members)))
	has.Join(parked)
	return has
}

// stampToPass returns what a member's next report must follow: its latest, unless a subscriber holds one that the
// author must overtake. That was made on a lost disk by a wrong clock, and the subscriber hears nothing until word of
// it has reached the author.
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
	if l.woken = true; l.owed.Cursors == nil {
		l.owed.Cursors = map[causal.MemberID]causal.Clock{}
	}
	for _, i := range m.Interests {
		if !i.Edits {
			l.owed.Cursors[i.Member] = nil
		} else if !i.Continues {
			l.owed.Cursors[i.Member] = causal.Clock{}
		}
		if delete(l.subscribers, i.Member); i.Reports {
			l.subscribers[i.Member] = i.Has
			l.oweReport(i.Member)
		}
		if i.Reports && i.Member == c.Self {
			c.Tracker.HearOwn(i.Has)
			l.reportsDue = true // it may be waiting to hear that it has expired
		}
		if max(len(l.subscribers), len(l.owed.Cursors)/2, len(l.reports)/2) > namedMax {
			return false
		}
	}
	for _, d := range m.From {
		if has := l.owed.Cursors[d.Origin.Member()]; has != nil {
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
				c.askForReport(report.Member)
			}
		}
	}
}
