package replication

import (
	"context"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
)

// A link offers only the edits that its replica has delivered. A replica that takes no writes, or awaits a refill, cannot
// deliver those of a log that was set aside, so it hands them over instead: it calls a neighbour and sends them as they
// are in the files. That needs no store, no write, and no more memory than one chunk.
//
//	the last edits in the logs → how many of those the peer has → (a chunk of batches → the same again)...

const (
	// handOverRounds is the pause between calls, while some edit has not been taken.
	handOverRounds = 3
	// handOverPauseMax bounds it as it doubles, for edits that follow a lost one and that nobody can take.
	handOverPauseMax = 64
	// handOverChunkBytes is how much is sent before the peer must answer.
	handOverChunkBytes = 256 << 10
)

// keepHandingOver offers the logs that were set aside to each neighbour in turn, until Close.
func (g *Gossip) keepHandingOver() {
	var offered []causal.MemberID
	for pause, rounds := handOverRounds, 0; signal.Sleep(g.ctx, g.Round); rounds-- {
		g.mu.Lock()
		linked := slices.Sorted(maps.Keys(g.links))
		g.mu.Unlock()
		if !slices.Equal(linked, offered) {
			offered, pause, rounds = linked, handOverRounds, 0
		}
		if rounds > 0 || !g.cannotDeliver() {
			continue
		}
		for _, peer := range linked {
			all, err := g.handOver(peer)
			if g.Logger.Debug("handed over a log that was set aside", "to", g.name(peer), "all", all, "error", err); all {
				break // and the peer's links do the rest
			}
		}
		rounds, pause = pause, min(2*pause, handOverPauseMax)
	}
}

// cannotDeliver reports whether the logs that were set aside have edits that the replica lacks, and cannot take for now.
func (g *Gossip) cannotDeliver() bool {
	r := g.Replica
	stuck := r.Failure() != nil || r.AwaitsRoom() || r.Volume().Full() || g.NodeState.Get().NeedsResync() || r.Transfers().Incoming() != nil
	return stuck && len(r.Origins().With(r.Clock()).Lacking(r.Quarantined().All)) > 0
}

// handOver sends a peer what it can take of the logs, and reports whether it then has all that they held.
func (g *Gossip) handOver(peer causal.MemberID) (all bool, err error) {
	logs := g.Replica.Quarantined()
	conn, hangUp, err := g.call(g.ctx, peer, wire.KindHandOver, logs.All.Append(nil))
	if err != nil {
		return false, err
	}
	defer hangUp()
	h := handOver{conn: conn}
	if err := h.hearClock(); err != nil {
		return false, err
	}
	defer wire.KeepOpen(g.ctx, conn, g.Round)() // while it reads past what the peer cannot take
	for _, log := range logs.Logs {
		for e, err := range log.EntriesBeyond(causal.Cover{Clock: h.sent.Clone()}) {
			if err == nil && !g.Replica.HoldsBack(log, e) {
				err = h.add(e)
			}
			if err != nil {
				return false, err
			}
		}
	}
	err = h.flush()
	return err == nil && h.sent.CoversAll(logs.All), err
}

// A handOver is the sender's end of one call.
type handOver struct {
	conn  *transport.Conn
	sent  causal.Clock // what the peer last said that it has, and the chunk
	chunk []byte
}

// add sends an entry if it is its origin's next. An origin whose batch the peer did not take is so passed over from then on.
func (h *handOver) add(e wal.Entry) error {
	if e.First.Counter != h.sent[e.First.Origin]+1 {
		return nil
	}
	h.sent.Raise(e.Last())
	if h.chunk = codec.AppendBytes(h.chunk, e.Batch); len(h.chunk) < handOverChunkBytes {
		return nil
	}
	return h.flush()
}

func (h *handOver) flush() error {
	if len(h.chunk) == 0 {
		return nil
	}
	if err := h.conn.Send(wire.KindHandOver, h.chunk); err != nil {
		return err
	}
	h.chunk = h.chunk[:0]
	return h.hearClock()
}

func (h *handOver) hearClock() error {
	payload, err := wire.Expect(h.conn, wire.KindHandOver, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	h.sent = causal.ReadClock(r)
	return r.Done()
}

// takeHandOver serves a caller that this member has a link with, and so has compared heads with and would take edits from.
func (g *Gossip) takeHandOver(ctx context.Context, conn *transport.Conn, request []byte) error {
	r := codec.NewReader(request)
	offered := causal.ReadClock(r)
	if err := r.Done(); err != nil {
		return err
	}
	for {
		g.mu.Lock()
		takes := g.links[conn.Peer] != nil && !g.core.Refused()
		if g.mu.Unlock(); !takes {
			return wire.RefusedBusy.Send(conn)
		}
		cover, has := g.Replica.Origins().With(g.Replica.Clock()), causal.Clock{}
		for origin := range offered {
			has.Raise(causal.Dot{Origin: origin, Counter: cover.Last(origin)})
		}
		if err := conn.Send(wire.KindHandOver, has.Append(nil)); err != nil {
			return err
		}
		chunk, err := wire.Expect(conn, wire.KindHandOver, wire.FrameBytesMax+handOverChunkBytes)
		if err != nil { // the caller hangs up when it has no more
			return err
		}
		var batches [][]byte
		for r = codec.NewReader(chunk); r.More(); {
			batches = append(batches, r.Bytes())
		}
		stopPings := wire.KeepOpen(ctx, conn, g.Round)
		_, err = g.deliver(packed.Wrap(batches))
		if stopPings(); err != nil { // the answer shows how far it has come
			g.Logger.Debug("some edits that were handed over are not taken", "from", g.name(conn.Peer), "error", err)
		}
	}
}
