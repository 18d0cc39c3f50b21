package replication

import (
	"errors"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/standing"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
)

const (
	// reportEntriesMax bounds what one round's news sends of reports' clocks, but for the last. The rest wait.
	reportEntriesMax = 25_000
	// namedMax bounds the members that a peer can make this one keep track of, and so the reports in one news.
	namedMax = 2 * roster.MembersMax
)

// takeNews returns what l's peer is owed, and what it has ordered of the feed.
func (g *Gossip) takeNews(l *link) (n news, o orders, owed bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	n, l.owed = l.owed, news{}
	o, l.orders = l.orders, orders{}
	o.paused = l.mood&moodPaused != 0 || g.refusesLocked(l.peer)
	o.ownMax = max(backlogMin, backlogRounds*g.rounds.ownEdits)
	n.mood, n.spare, n.sentAt = g.state.mood, uint64(100*g.state.spare), time.Since(l.opened)
	if n.round {
		n.reported = g.tracker.View(l.peer).Delivered
	}
	g.settleRoutes(l, &n)
	if l.reportsReady {
		g.takeReports(l, &n)
	}
	owed = !n.empty() || n.mood != l.moodTold
	l.moodTold = n.mood
	return n, o, owed
}

// settleRoutes tells the peer of changed distances, and subscribes to the
// members for which it is now the upstream.
func (g *Gossip) settleRoutes(l *link, n *news) {
	if len(l.unsettled) == 0 {
		return
	}
	subscribing := map[causal.MemberID]bool{}
	for m, again := range l.unsettled {
		hops := transport.Unreachable
		if g.state.transit || m == g.self {
			hops = g.routes.Offer(l.peer, m)
		}
		if g.state.shedding && m != g.self {
			hops = min(hops+transport.Detour, transport.Unreachable)
		}
		if told, ok := l.told[m]; ok && told != hops || !ok && hops != transport.Unreachable {
			l.told[m] = hops
			n.distances = append(n.distances, distance{m, hops})
		}
		route, _ := g.routes.To(m)
		switch wanted := route.Via == l.peer || g.loans[m].from == l.peer; {
		case wanted && (again || !l.subscribed[m]):
			l.subscribed[m], subscribing[m] = true, true
			n.subscribe = append(n.subscribe, subscription{m, g.tracker.Stamp(m)})
		case !wanted && l.subscribed[m]:
			delete(l.subscribed, m)
			n.unsubscribe = append(n.unsubscribe, m)
		}
	}
	l.unsettled = map[causal.MemberID]bool{}
	if len(subscribing) > 0 {
		n.has = g.Replica.ClockOf(func(m causal.MemberID) bool { return subscribing[m] }).Dots()
	}
}

func (g *Gossip) takeReports(l *link, n *news) {
	l.reportsReady = false
	entries := 0
	for m := range l.reports {
		if entries > reportEntriesMax {
			return
		}
		delete(l.reports, m)
		has, wanted := l.subscribers[m]
		if !wanted {
			continue
		}
		if report, news := g.tracker.Report(m, has, &l.reportsSent); news {
			l.subscribers[m] = report.Stamp
			n.reports = append(n.reports, report)
			entries += report.Entries()
		}
	}
}

// passOn owes a member's latest report to those who subscribe to that member.
func (g *Gossip) passOn(member causal.MemberID) {
	for _, l := range g.links {
		if _, wanted := l.subscribers[member]; wanted {
			l.reports[member] = true
		}
	}
}

func (g *Gossip) hearNews(l *link, payload []byte) error {
	n, err := parseNews(payload, &l.clocksHeard)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.links[l.peer] != l {
		return errors.New("a newer link has taken its place")
	}
	l.queue.note(time.Since(l.opened), n.sentAt)
	if l.spare = n.spare; n.mood != l.mood {
		l.mood = n.mood
		l.toSend.Send()
	}
	for _, report := range n.reports {
		if g.tracker.Hear(report, &l.reportsHeard, time.Now()) {
			g.passOn(report.Member)
		}
	}
	if err := g.hearRoutes(l, n); err != nil {
		return err
	}
	if n.round {
		g.hearClocks(l, n)
	}
	if n.tooFar {
		l.lag.callDue(l.ahead)
		g.toRepair.Send()
	}
	g.review()
	return nil
}

func (g *Gossip) hearRoutes(l *link, n news) error {
	tooMany := errors.New("the peer names too many members")
	for _, d := range n.distances {
		if g.routes.Hear(l.peer, d.member, d.hops) > namedMax {
			return tooMany
		}
	}
	for _, m := range n.unsubscribe {
		if _, subscribed := l.subscribers[m]; subscribed {
			delete(l.subscribers, m)
			l.orders.set(m, nil)
		}
	}
	has := map[causal.MemberID]causal.Clock{}
	for _, s := range n.subscribe {
		if l.subscribers[s.member] = s.report; len(l.subscribers) > namedMax || len(l.orders.members) > 2*namedMax {
			return tooMany
		}
		has[s.member], l.reports[s.member] = causal.Clock{}, true
		l.orders.set(s.member, has[s.member])
		if s.member == g.self {
			g.tracker.HearOwn(s.report)
			l.reportsReady = true // it may be waiting to hear that it has expired
		}
	}
	for _, d := range n.has {
		if c := has[d.Origin.Member()]; c != nil {
			c.Raise(d)
		}
	}
	if len(n.subscribe)+len(n.unsubscribe) > 0 {
		l.toSend.Send()
	}
	return nil
}

// hearClocks compares the peer's clock and watermark with this member's clock.
func (g *Gossip) hearClocks(l *link, n news) {
	stable := g.Replica.Watermark()
	for _, d := range n.watermark {
		if !stable.Covers(d) {
			l.watermark.Raise(d)
		}
	}
	g.Replica.Inspect(func(clock causal.Clock) {
		l.ahead = l.ahead.Beyond(clock)
		for _, d := range n.clock {
			if !clock.Covers(d) {
				l.ahead.Raise(d)
			}
		}
		if l.ahead[g.Replica.Origin()] > 0 {
			g.noteResumed(g.roster.Name(l.peer))
		}
		if len(l.ahead.OfMember(g.self)) > 0 {
			// Own edits leave only once they are on this disk, so it has lost some.
			g.markStale(standing.PeerAhead)
		}
		if !clock.CoversAll(l.watermark) {
			g.refuse(l.watermark.Beyond(clock)) // R11
		}
		if l.firstClock == nil {
			g.greet(l, clock, n.reported)
			l.firstClock = l.ahead.Clone()
			// Pushes could bring it, but would fill the links just as routes are
			// settling, and each change of route would send it all again.
			if g.state.joining && g.wideGap(clock.Lacks(l.ahead), l.ahead) {
				l.lag.callDue(l.ahead)
				g.state.farBehind = true
				g.toRepair.Send()
			}
			g.judgeJoining(clock)
		}
	})
}
