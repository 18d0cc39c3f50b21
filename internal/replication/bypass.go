package replication

import (
	"time"

	"depotledger.example/depot/internal/signal"
)

// A busy link that falls silent has stalled or died, and it takes most of a
// second to be sure enough to change routes. Borrowing changes none, so it can
// start on a suspicion. See journal/stalled-links.md.
const (
	// stallAfter is longer than TCP takes to send a lost packet again.
	stallAfter = 130 * time.Millisecond
	stallLook  = 30 * time.Millisecond
	// A link with steadyBatches in a second is never that silent by chance, unless it lingers long.
	steadyBatches, steadyLingerMax = 200, 25 * time.Millisecond
	// If more than stalledMax links are silent, the trouble is here.
	stalledMax = 2
)

// keepBypassing looks for stalls, often only while some link is steady.
func (g *Gossip) keepBypassing() {
	for signal.Sleep(g.ctx, time.Second) {
		for g.noteSteady() {
			for range time.Second / stallLook {
				if !signal.Sleep(g.ctx, stallLook) {
					return
				}
				g.bypass()
			}
		}
	}
}

// noteSteady is called once a second, and reports whether any link is steady.
func (g *Gossip) noteSteady() (some bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.links {
		l.steady = l.batches.Swap(0) >= steadyBatches && time.Duration(g.ticks.linger.Load()) <= steadyLingerMax
		some = some || l.steady
	}
	return some
}

// bypass borrows what a stalled link carries from the next best neighbours,
// and what else is sure to be late.
func (g *Gossip) bypass() {
	g.mu.Lock()
	defer g.mu.Unlock()
	var stalled []*link
	for _, l := range g.links {
		if l.steady && l.conn.Silence() > stallAfter {
			stalled = append(stalled, l)
		}
	}
	if len(stalled) > stalledMax || g.overloaded() {
		return
	}
	g.borrowReturning()
	for _, l := range stalled {
		for member, via := range g.routes.Around(l.peer) {
			g.borrowFrom(via, member, borrowRounds)
		}
		l.steady = false // once is enough
	}
}
