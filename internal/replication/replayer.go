package replication

import (
	"cmp"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/frame"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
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
func (g *Gossip) serveReplay(conn *transport.Conn, payload []byte) error {
	q, err := parseReplayRequest(payload)
	if err != nil {
		return err
	}
	g.mu.Lock()
	expired, refused, returning := g.tracker.View(conn.Peer).Expired, g.state.resync, g.state.joining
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
	e := errand{g: g, conn: conn, live: q.follow}
	if backlog := returning && 2*q.has.Lacks(clock.OfMember(g.self)) > q.has.Lacks(clock); !backlog && !q.follow {
		e.task.Budget = g.Budget
	}
	if q.follow {
		if len(missing) > 0 {
			return conn.Send(kindDone, nil)
		}
		if cursor.Position() > head { // edits may have come since the clock was read
			cursor = g.Replica.Log().From(head + 1)
		}
		return (&replayer{errand: e, has: q.has}).stream(cursor)
	}
	r := &replayer{errand: e, has: q.has, until: clock.Beyond(q.has)}
	for _, d := range missing {
		delete(r.until, d.Origin)
	}
	return r.stream(cursor)
}

// A replayer is the sending side of one replay.
type replayer struct {
	errand
	has causal.Clock // what the asker has, or has been sent
	// until holds the origins with edits still to send. If it is nil, all have.
	until causal.Clock
	edits int // sent so far

	encoder frame.Encoder
	frame   []byte
	lastOwn uint64 // the log position of this member's last edit in a frame
	sentAt  time.Time
}

func (r *replayer) follows() bool { return r.until == nil }

func (r *replayer) done() bool { return !r.follows() && len(r.until) == 0 }

func (r *replayer) wants(e *wal.Entry) bool {
	origin := e.First.Origin
	if e.Hole() || r.has.Covers(e.First) || !r.follows() && r.until[origin] == 0 {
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

func (r *replayer) stream(cursor *wal.Cursor) error {
	g, conn := r.g, r.conn
	defer g.endFavour(r)
	for r.sentAt = time.Now(); ; r.task.Yield(g.ctx) {
		// The log may have rolled past the cursor. The asker sees what it still lacks.
		entries, unreadable := cursor.Next()
		if err := r.add(entries); err != nil {
			return err
		}
		ended := unreadable != nil || r.done() || len(entries) == 0 && !r.follows()
		if ended || len(entries) == 0 || time.Since(r.sentAt) > g.Round {
			if err := r.sendFrame(); err != nil {
				return err
			}
		}
		switch {
		case ended:
			return conn.Send(kindDone, nil)
		case !r.follows() && r.edits > replayShare && !g.mayGoOn(r):
			return refusedBusy.send(conn)
		case len(entries) == 0 && !signal.Sleep(g.ctx, g.Round/10):
			return g.ctx.Err()
		}
	}
}

// add adds the wanted entries to the frame, and sends it when it is full.
func (r *replayer) add(entries []wal.Entry) error {
	g := r.g
	for i := 0; i < len(entries) && !r.done(); i++ {
		e := &entries[i]
		g.Counters.LogEditsRead.Add(uint64(e.Edits))
		if !r.wants(e) {
			continue
		}
		if r.frame = r.encoder.Append(r.frame, e.Batch); e.First.Origin.Member() == g.self {
			r.lastOwn = max(r.lastOwn, e.Position)
		}
		if len(r.frame) >= editsBytesMax {
			if err := r.sendFrame(); err != nil {
				return err
			}
		}
	}
	return nil
}

// sendFrame sends the frame, once its own edits are on this disk (R5).
func (r *replayer) sendFrame() error {
	if err := r.g.Replica.Log().Sync(r.g.ctx, r.lastOwn); err != nil {
		return err
	}
	r.conn.Queue(kindEdits, r.frame)
	err := r.flush(r.g.ctx)
	r.frame, r.sentAt = r.frame[:0], time.Now()
	return err
}

// mayGoOn reports whether a replay that has had its share can have more. Only one
// can at a time: three that split the repair rate would never gain on a full load.
func (g *Gossip) mayGoOn(r *replayer) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.favoured = cmp.Or(g.favoured, r)
	return g.favoured == r && !g.state.pressed && !g.state.saturated()
}

func (g *Gossip) endFavour(r *replayer) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.favoured == r {
		g.favoured = nil
	}
}
