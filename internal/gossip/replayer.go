package gossip

import (
	"cmp"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/editlog"
	"depotledger.example/depot/internal/mesh"
	"depotledger.example/depot/internal/signal"
)

const (
	// replaysMax bounds the replays that a member serves at once.
	replaysMax = 16
	// replayShare is how many edits a member sends before it may tell the asker to
	// go elsewhere. It is enough that an asker whom everyone tells so still gains.
	replayShare = 100_000
)

// serveReplay sends what the log holds of a gap. It goes in this member's own
// delivery order, so the asker never has to wait for a dependency (R3).
func (g *Gossip) serveReplay(conn *mesh.Conn, payload []byte) error {
	q, err := parseReplayRequest(payload)
	if err != nil {
		return err
	}
	g.mu.Lock()
	expired, refused := g.tracker.View(conn.Peer).Expired, g.state.resync
	g.mu.Unlock()
	// One who follows is part-way through a transfer, which is always allowed.
	if !q.follow && (expired || !q.has.CoversAll(g.Replica.Watermark())) {
		return refusedResync.send(conn)
	} else if !q.follow && refused {
		return refusedSyncing.send(conn)
	}
	select {
	case g.replaying <- struct{}{}:
		defer func() { <-g.replaying }()
	default:
		return refusedBusy.send(conn)
	}
	head := g.Replica.Log().Head()
	clock, err := g.Replica.DurableClock(g.ctx)
	if err != nil {
		return err
	}
	if len(q.until) > 0 {
		clock.Meet(q.until)
	}
	cursor, missing := g.Replica.Log().Seek(nextDots(q.has, clock), 0)
	if q.follow {
		if len(missing) > 0 {
			return conn.Send(kindDone, nil)
		}
		if cursor.Position() > head { // edits may have come since the clock was read
			cursor = g.Replica.Log().From(head + 1)
		}
		return g.streamReplay(conn, &replayer{has: q.has}, cursor)
	}
	r := &replayer{has: q.has, until: clock.Beyond(q.has)}
	for _, d := range missing {
		delete(r.until, d.Origin)
	}
	return g.streamReplay(conn, r, cursor)
}

// A replayer decides which entries of the log go into a replay.
type replayer struct {
	has causal.Clock // what the asker has, or has been sent
	// until holds the origins with edits still to send. If it is nil, all have.
	until causal.Clock
	edits int // sent so far
}

func (r *replayer) done() bool { return r.until != nil && len(r.until) == 0 }

func (r *replayer) wants(e *editlog.Entry) bool {
	origin := e.First.Origin
	if e.Hole() || r.has.Covers(e.First) || r.until != nil && r.until[origin] == 0 {
		return false
	}
	// An origin that comes to a hole, or depends on one, can go no further.
	b, err := causal.ParseBatch(e.Batch)
	ready := err == nil && r.has.Readiness(b) == causal.Ready
	if ready {
		r.has.Raise(e.Last())
		r.edits += e.Edits
	}
	if !ready || r.until[origin] <= r.has[origin] {
		delete(r.until, origin)
	}
	return ready
}

func (g *Gossip) streamReplay(conn *mesh.Conn, r *replayer, cursor *editlog.Cursor) error {
	log, follow := g.Replica.Log(), r.until == nil
	var frame []byte
	defer g.endFavour(r)
	for sentAt := time.Now(); ; {
		entries, err := cursor.Next()
		var own uint64 // the last own edit, which may not leave before it is synced (R5)
		for i := 0; i < len(entries) && !r.done(); i++ {
			e := &entries[i]
			g.Counters.LogEditsRead.Add(uint64(e.Edits))
			if !r.wants(e) {
				continue
			}
			if frame = codec.AppendBytes(frame, e.Batch); e.First.Origin == g.Replica.Origin() {
				own = e.Position
			}
			if len(frame) >= editsBytesMax {
				if err := g.sendReplayed(conn, frame, own, follow); err != nil {
					return err
				}
				frame, sentAt = frame[:0], time.Now()
			}
		}
		if err := log.Sync(g.ctx, own); err != nil {
			return err
		}
		// The log may have rolled past the cursor. The asker sees what it still lacks.
		ended := err != nil || r.done() || len(entries) == 0 && !follow
		if ended || len(entries) == 0 || time.Since(sentAt) > g.Round {
			if err := g.sendReplayed(conn, frame, 0, follow); err != nil {
				return err
			}
			frame, sentAt = frame[:0], time.Now()
		}
		if ended {
			return conn.Send(kindDone, nil)
		}
		if !follow && r.edits > replayShare && !g.mayGoOn(r) {
			return refusedBusy.send(conn)
		}
		if len(entries) == 0 && !signal.Sleep(g.ctx, g.Round/10) {
			return g.ctx.Err()
		}
	}
}

// mayGoOn reports whether a replay that has had its share can have more. Only one
// can at a time: three that split the repair rate would never gain on a full load.
func (g *Gossip) mayGoOn(r *replayer) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.favoured = cmp.Or(g.favoured, r)
	return g.favoured == r && !g.state.pressed
}

func (g *Gossip) endFavour(r *replayer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.favoured == r {
		g.favoured = nil
	}
}

func (g *Gossip) sendReplayed(conn *mesh.Conn, frame []byte, own uint64, unpaced bool) error {
	if err := g.Replica.Log().Sync(g.ctx, own); err != nil {
		return err
	}
	if unpaced {
		return conn.Send(kindEdits, frame)
	}
	return g.sendPaced(g.ctx, conn, kindEdits, frame)
}
