package gossip

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/editlog"
	"depotledger.example/depot/internal/mesh"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
)

const (
	// replaysMax bounds the replays that a member serves at once.
	replaysMax = 16
	// replayShare is how many edits a member sends before it may tell the asker to
	// go elsewhere. It is enough that an asker whom everyone tells so still gains.
	replayShare = 100_000
)

// replay asks a peer for what this member lacks of until, or of all that the
// peer has, and returns how many edits that brought. It calls each after every frame.
func (g *Gossip) replay(from causal.MemberID, until causal.Clock, each func(replica.Tally)) (delivered int, err error) {
	g.Counters.Replays.Add(1)
	request := func() replayRequest { return replayRequest{has: g.Replica.Clock(), until: until} }
	err = g.fetch(g.ctx, from, request, func(batches [][]byte) error {
		tally, err := g.deliver(batches)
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
		batches, err := parseEdits(payload)
		if err != nil {
			return err
		}
		if err := take(batches); err != nil {
			return err
		}
	}
}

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

// sendPaced sends a frame of repair, and then waits out its share of the link.
func (g *Gossip) sendPaced(ctx context.Context, conn *mesh.Conn, kind byte, payload []byte) error {
	before := conn.Traffic().Sent.Load()
	if err := conn.Send(kind, payload); err != nil {
		return err
	}
	// A long wait would look like a dead connection.
	for owed := int(conn.Traffic().Sent.Load() - before); owed > 0; owed -= g.pace.Burst() {
		g.pace.wait(ctx, min(owed, g.pace.Burst()))
		if owed > g.pace.Burst() {
			if err := conn.Send(kindPing, nil); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// A pacer spreads work out to a rate, with a burst of a twentieth of a second.
type pacer struct{ *rate.Limiter }

func newPacer(perSecond int64) pacer {
	return pacer{rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/20, 1)))}
}

func (p pacer) wait(ctx context.Context, n int) {
	for ; n > 0 && p.WaitN(ctx, min(n, p.Burst())) == nil; n -= p.Burst() {
	}
}
