package replication

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/frame"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/signal"
)

// A link is a lasting connection to a neighbour. One goroutine reads it and one
// writes it. What it owes the peer is kept as sets of things that changed, so a
// slow link merges its backlog and never grows one.
type link struct {
	peer   causal.MemberID
	conn   *transport.Conn
	dialer causal.MemberID
	opened time.Time
	toSend signal.Nudge
	// address is where the peer said it can be called, if it made this call.
	address string
	// The writer owns one, and the reader the other.
	clocksSent, clocksHeard causal.Abridger
	decoder                 frame.Decoder // the reader's
	batches                 atomic.Uint64 // heard since noteSteady

	// All below is guarded by Gossip.mu.

	// What the peer has said. Its clock and watermark are kept only where they
	// were beyond this member's clock.
	mood             mood
	spare            uint64
	ahead, watermark causal.Clock
	firstClock       causal.Clock // ahead, as of its first news
	replayFailed     time.Time
	quiet, steady    bool
	queue            queueDelay
	lag              lag
	pull             pull

	// What the peer wants: each member it subscribes to, with the report it has.
	subscribers map[causal.MemberID]stability.Stamp
	orders      orders // changes to that, not yet passed to the feed

	// What the peer has been told, and what it is owed.
	told       map[causal.MemberID]int // distances
	subscribed map[causal.MemberID]bool
	// unsettled are members whose distance or upstream may have changed. True
	// means: subscribe again, from the clock as it is then.
	unsettled    map[causal.MemberID]bool
	reports      map[causal.MemberID]bool
	owed         news
	moodTold     mood
	reportsReady bool

	reportsSent, reportsHeard stability.Series
}

func newLink(conn *transport.Conn, dialer causal.MemberID) *link {
	return &link{
		peer: conn.Peer, conn: conn, dialer: dialer, opened: time.Now(), toSend: signal.NewNudge(),
		ahead: causal.Clock{}, watermark: causal.Clock{},
		subscribers: map[causal.MemberID]stability.Stamp{},
		told:        map[causal.MemberID]int{},
		subscribed:  map[causal.MemberID]bool{},
		unsettled:   map[causal.MemberID]bool{},
		reports:     map[causal.MemberID]bool{},
	}
}

func (l *link) olderThan(d time.Duration) bool { return time.Since(l.opened) > d }

// reconsider makes the link check its routes and subscriptions for some members.
func (l *link) reconsider(members iter.Seq[causal.MemberID], resubscribe bool) {
	for m := range members {
		l.unsettled[m] = l.unsettled[m] || resubscribe
	}
	l.toSend.Send()
}

// owe adds a round's changes to what the peer is owed.
func (l *link) owe(clock, watermark []causal.Dot) {
	l.owed = news{round: true, tooFar: l.owed.tooFar, clock: joined(l.owed.clock, clock), watermark: joined(l.owed.watermark, watermark)}
	l.reportsReady = true
	l.toSend.Send()
}

func joined(backlog, entries []causal.Dot) []causal.Dot {
	if len(backlog) == 0 {
		return entries
	}
	c := causal.Clock{}
	for _, d := range slices.Concat(backlog, entries) {
		c.Raise(d)
	}
	return c.Dots()
}

func (g *Gossip) routeChanged(member causal.MemberID) {
	for _, l := range g.links {
		l.reconsider(only(member), false)
	}
}

func only(m causal.MemberID) iter.Seq[causal.MemberID] {
	return func(yield func(causal.MemberID) bool) { yield(m) }
}

// runLink carries a link until it fails.
func (g *Gossip) runLink(l *link) error {
	if !g.addLink(l) {
		return refusedBusy
	}
	defer g.dropLink(l)
	defer g.connector.Link(l.conn)()
	ctx, cancel := context.WithCancel(g.ctx)
	written := make(chan error, 1)
	go func() {
		defer l.conn.Close()
		written <- g.writeLink(ctx, l)
	}()
	err := g.readLink(l)
	cancel()
	l.conn.Close()
	return errors.Join(err, <-written)
}

func (g *Gossip) readLink(l *link) error {
	for {
		kind, payload, err := receive(l.conn, frameBytesMax)
		switch {
		case err != nil:
		case kind == kindEdits:
			err = g.hearEdits(l, payload)
		case kind == kindNews:
			err = g.hearNews(l, payload)
		default:
			err = unexpected(kind)
		}
		if err != nil {
			return err
		}
	}
}

func (g *Gossip) hearEdits(l *link, payload []byte) error {
	batches, err := l.decoder.Batches(payload)
	if err != nil || g.refuses(l.peer) {
		return err
	}
	l.batches.Add(uint64(len(batches)))
	tally, err := g.deliver(batches)
	if errors.Is(err, codec.ErrMalformed) {
		return err
	}
	// On any other error the edits are dropped, and repair brings them again.
	if errors.Is(err, replica.ErrDiskFull) {
		g.change(func(s *state) { s.stopped = true })
	}
	if tally.Delivered > 0 {
		g.noteLive(tally)
		if lag := time.Now().UnixMilli() - tally.Oldest; lag > g.lag.Load() {
			g.lag.Store(lag)
		}
	}
	return nil
}

// refuses reports whether no edits may pass to or from a peer, because one of
// the two must first complete a full resync (R11).
func (g *Gossip) refuses(peer causal.MemberID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.refusesLocked(peer)
}

func (g *Gossip) refusesLocked(peer causal.MemberID) bool {
	return g.state.resync || g.tracker.View(peer).Expired
}
