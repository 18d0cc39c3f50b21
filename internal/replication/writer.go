package replication

import (
	"context"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A writer is the sending half of a link.
type writer struct {
	g      *Gossip
	link   *link
	feed   *feed
	timer  *time.Timer
	frame  []byte
	sentAt time.Time
	mood   mood // as last told, which says how long the link may stay silent
}

// writeLink sends news and edits as they come. An idle link sends at once, and
// a busy one at each tick of the linger.
func (g *Gossip) writeLink(ctx context.Context, l *link) error {
	if err := g.introduce(ctx, l); err != nil {
		return err
	}
	w := &writer{g: g, link: l, feed: newFeed(g.Replica), timer: time.NewTimer(g.Round), sentAt: time.Now()}
	defer w.timer.Stop()
	for log := g.Replica.Log(); ; {
		appended, synced := log.Appended(), log.Progressed()
		busy, more, err := w.send()
		if err != nil {
			return err
		}
		if !w.feed.awaitsSync() {
			synced = nil
		}
		if !more && !w.wait(ctx, busy, appended, synced) {
			return nil
		}
	}
}

// send sends what the peer is owed, or a ping if one is due. It reports whether
// there was any work, and whether more can be sent at once.
func (w *writer) send() (busy, more bool, err error) {
	conn := w.link.conn
	n, orders, owesNews := w.g.takeNews(w.link)
	w.mood, n.tooFar = n.mood, w.feed.obey(orders) || n.tooFar
	position := w.feed.cursor.Position()
	edits, more, skipped := w.feed.next(w.frame[:0])
	if n.tooFar = n.tooFar || skipped != nil; owesNews || n.tooFar {
		conn.Queue(kindNews, n.append(nil, &w.link.clocksSent))
	}
	switch now := time.Now(); {
	case len(edits) > 0:
		w.sentAt, err = now, w.feed.send(conn, edits)
	case owesNews || n.tooFar:
		w.sentAt, err = now, conn.Flush()
	case !now.Before(w.pingAt()):
		w.sentAt, err = now, conn.Send(kindPing, nil)
	}
	if w.frame = edits; cap(edits) > 2*editsBytesMax {
		w.frame = nil
	}
	return len(edits) > 0 || owesNews || w.feed.cursor.Position() != position && !w.feed.awaitsSync(), more, err
}

func (w *writer) pingAt() time.Time { return w.sentAt.Add(w.g.promise(w.mood)) }

// wait returns when there may be more to send, or false if ctx has ended.
func (w *writer) wait(ctx context.Context, busy bool, appended, synced <-chan struct{}) bool {
	if busy {
		signal.Sleep(ctx, w.g.ticks.untilNext())
	}
	untilPing := time.Until(w.pingAt())
	if untilPing <= 0 { // see package signal
		return ctx.Err() == nil
	}
	w.timer.Reset(untilPing)
	select {
	case <-appended:
	case <-synced:
	case <-w.link.toSend:
	case <-w.timer.C:
	case <-ctx.Done():
		return false
	}
	return true
}

// introduce owes a new link everything.
func (g *Gossip) introduce(ctx context.Context, l *link) error {
	clock, err := g.Replica.DurableClock(ctx)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	l.owe(clock.Dots(), g.Replica.Watermark().Dots())
	l.reconsider(g.routes.Reachable, false)
	return nil
}

// promise is the longest that a member in that mood leaves a link silent. An
// idle member's news comes every round, so it needs no pings.
func (g *Gossip) promise(m mood) time.Duration {
	if m&moodBusy != 0 {
		return g.Round / 4
	}
	return g.Round * 5 / 4
}
