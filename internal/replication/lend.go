package replication

import (
	"context"
	"errors"
	"sync"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/signal"
)

// serveTransfer sends a state delta, from a new snapshot or the one named.
func (g *Gossip) serveTransfer(conn *transport.Conn, resumed string, resync bool) error {
	ctx, stop := context.WithCancel(g.ctx)
	defer stop()
	defer closeWith(ctx, conn)()
	l, replaced, no := g.lender.begin(g, conn.Peer, resumed, resync, stop)
	if no != "" {
		return no.send(conn)
	}
	lasts, keep := g.leaseTime(), true
	if resumed == "" {
		lasts, keep = 0, false
	}
	defer func() { g.lender.end(g, l, lasts, keep) }()
	g.dropSnapshot(replaced)

	ask, after, err := hearAsk(conn)
	if err != nil {
		return err
	}
	snapshot, err := g.openLeased(ctx, conn, l, resumed == "")
	if err != nil {
		keep = keep && ctx.Err() != nil
		return errors.Join(err, refusedGone.send(conn))
	}
	defer snapshot.Close()
	if resumed == "" {
		g.mu.Lock()
		ask.Full = ask.Full || g.tracker.View(conn.Peer).Expired
		g.mu.Unlock()
	}
	offer, err := makeOffer(conn, snapshot, ask)
	if err != nil {
		return err
	}
	lasts, keep = g.leaseTime(), true
	if err := g.sendParts(ctx, conn, snapshot, ask, offer.Full, after); err != nil {
		return err
	}
	lasts, keep = graceRounds*g.Round, false
	return nil
}

func hearAsk(conn *transport.Conn) (ask replica.Ask, after string, err error) {
	if err := conn.Send(kindProceed, nil); err != nil {
		return ask, "", err
	}
	payload, err := expect(conn, kindAsk, frameBytesMax)
	if err != nil {
		return ask, "", err
	}
	return parseAsk(payload)
}

// openLeased opens a lease's snapshot, first taking it if it is new. That needs
// a flush, so the asker is pinged meanwhile.
func (g *Gossip) openLeased(ctx context.Context, conn *transport.Conn, l *lease, fresh bool) (*replica.Snapshot, error) {
	pinging, stop := context.WithCancel(ctx)
	var pinger sync.WaitGroup
	pinger.Go(func() {
		for signal.Sleep(pinging, g.Round) && conn.Send(kindPing, nil) == nil {
		}
	})
	defer pinger.Wait()
	defer stop()
	if fresh {
		if _, err := g.Replica.TakeSnapshot(ctx, l.snapshot); err != nil {
			return nil, err
		}
	}
	return g.Replica.OpenSnapshot(l.snapshot)
}

// makeOffer returns once the asker has accepted.
func makeOffer(conn *transport.Conn, snapshot *replica.Snapshot, ask replica.Ask) (replica.Offer, error) {
	offer := snapshot.Offer(ask)
	err := conn.Send(kindOffer, appendOffer(nil, offer))
	if err == nil {
		_, err = expect(conn, kindProceed, frameBytesMax)
	}
	return offer, err
}

// sendParts returns once the asker has staged them all.
func (g *Gossip) sendParts(ctx context.Context, conn *transport.Conn, snapshot *replica.Snapshot, ask replica.Ask, full bool, after string) error {
	var frame []byte
	e := errand{g: g, conn: conn, task: budget.Task{Budget: g.Budget}}
	err := snapshot.Send(ask, full, after, func(part replica.Part) error {
		g.Counters.RecordsRead.Add(uint64(part.Read))
		g.Counters.RecordsSent.Add(uint64(part.Sent))
		frame = appendPart(frame[:0], part)
		conn.Queue(kindValues, part.Deltas.Values)
		conn.Queue(kindPart, frame)
		return e.flush(ctx)
	})
	if err == nil {
		_, err = expect(conn, kindDone, frameBytesMax)
	}
	return err
}
