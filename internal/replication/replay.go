package replication

import (
	"context"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/frame"
)

// replay asks a peer for what this member lacks of until, or of all that the
// peer has, and returns how many edits that brought. It calls each after every frame.
func (g *Gossip) replay(from causal.MemberID, until causal.Clock, each func(replica.Tally)) (delivered int, err error) {
	g.Counters.Replays.Add(1)
	request := func() replayRequest { return replayRequest{has: g.Replica.Clock(), until: until} }
	err = g.fetch(g.ctx, from, request, func(batches [][]byte) error {
		began := time.Now()
		tally, err := g.deliver(batches)
		g.giveWay(began)
		delivered += tally.Delivered
		g.Counters.ReplayEdits.Add(uint64(tally.Delivered))
		each(tally)
		return err
	})
	return delivered, err
}

// catchUp is a replay whose progress is shown in the status.
func (g *Gossip) catchUp(from causal.MemberID, until causal.Clock) (delivered int, err error) {
	done, total := uint64(0), g.Replica.Clock().Lacks(until)
	return g.replay(from, until, func(t replica.Tally) {
		done += uint64(t.Delivered)
		g.showProgress("replay", from, done, total)
	})
}

// fetch makes a replay request, and passes on the batches that answer it.
func (g *Gossip) fetch(ctx context.Context, from causal.MemberID, request func() replayRequest, take func([][]byte) error) error {
	conn, hangUp, err := g.call(ctx, from, kindReplay, func() []byte { return request().append(nil) })
	if err != nil {
		return err
	}
	defer hangUp()
	var decoder frame.Decoder
	for counted := uint64(0); ; {
		kind, payload, err := receive(conn, frameBytesMax)
		received := conn.Traffic().Received.Load()
		g.Counters.ReplayBytes.Add(received - counted)
		counted = received
		if err != nil || kind == kindDone {
			return err
		} else if kind != kindEdits {
			return unexpected(kind)
		}
		batches, err := decoder.Batches(payload)
		if err != nil {
			return err
		}
		if err := take(batches); err != nil {
			return err
		}
	}
}
