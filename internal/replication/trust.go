package replication

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/standing"
)

// This file brings what peers and clients say to package standing, which decides
// whether the member answers (R16). All but Distrust need Gossip.mu.

// Distrust notes that a client has seen more of a run than this disk holds. Unless
// that loss has been made good, the node stops answering until it has.
func (g *Gossip) Distrust(seen replica.Session) {
	if g.AcceptStale || g.Standing.Get().Forgiven(seen.Began) {
		return
	}
	g.change(func(s *state) {
		if seen.Origin == g.Replica.Run() {
			g.noteResumed("a client")
		}
		if !s.caughtUp {
			g.markStale(standing.ClientSeen)
		}
		g.Standing.Change(func(disk *standing.Standing) { disk.Forgive(seen.Began) })
	})
	g.saveStanding()
}

func (g *Gossip) markStale(why string) {
	if g.AcceptStale || g.Standing.Get().Stale != "" {
		return
	}
	g.Standing.Change(func(disk *standing.Standing) { disk.Stale = why })
	g.toTell.Send() // the round saves it
	g.Logger.Warn("this disk is older than it should be, so the node is syncing", "because", why)
}

// refuse notes that this member needs a full resync, and what it lacks of a watermark (R11).
func (g *Gossip) refuse(lacking causal.Clock) {
	if disk := g.Standing.Get(); !disk.Refused || !disk.Floor.CoversAll(lacking) {
		g.Standing.Change(func(disk *standing.Standing) { disk.Refuse(lacking) })
		g.toTell.Send()
	}
}

// greet takes in a link's first news: how many edits the peer has heard this member report.
func (g *Gossip) greet(l *link, clock causal.Clock, reported uint64) {
	if reported > clock.Total() {
		g.markStale(standing.PeerHeard)
	}
	if g.state.blank && !g.AcceptStale && !g.Greeting.Over() && len(l.ahead) > 0 {
		g.Standing.Change(func(disk *standing.Standing) { disk.Await(l.ahead) })
	}
	g.Greeting.Heard(l.peer)
}

// judgeDisk ends a wait once the durable clock has caught up.
func (g *Gossip) judgeDisk(clock causal.Clock) {
	before := g.Standing.Get()
	if g.state.unvouched = nil; before.Whole() {
		return
	}
	e := standing.Evidence{Clock: clock, Poll: g.tracker.Poll(clock)}
	for _, l := range g.links {
		e.LacksOwn = e.LacksOwn || !clock.CoversAll(l.ahead.OfMember(g.self))
	}
	g.state.unvouched = e.Poll.Pending
	after := before
	if after.Review(e); after.Whole() {
		g.Standing.Change(func(disk *standing.Standing) { disk.Review(e) })
		g.state.caughtUp = g.state.caughtUp || before.Stale != ""
		g.toTell.Send() // others may be waiting for its word
		g.Logger.Info("caught up, and ready")
	}
}
