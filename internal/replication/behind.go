package replication

import (
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/wire"
)

// levelSavedEvery is how exactly the disk says when this member was last level.
const levelSavedEvery = 10 * time.Minute

// Behind reports whether this member is cut off or catching up, and for how long it has been.
func (g *Gossip) Behind() (since time.Duration, behind bool) {
	if time.Since(g.began) < time.Duration(g.levelUntil.Load()) {
		return 0, false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	behind = !g.judgeLevel()
	return time.Since(g.rounds.levelAt), behind
}

// LacksBacklog reports whether a member has come back whose offline edits have yet to arrive, and since when it had
// been away.
func (g *Gossip) LacksBacklog() (since time.Duration, lacks bool) {
	if at := g.backlogSince.Load(); at != nil {
		return time.Since(*at), true
	}
	return 0, false
}

// noteBacklog needs mu.
func (g *Gossip) noteBacklog() {
	if at := g.core.LacksBacklogSince(); at.IsZero() {
		g.backlogSince.Store(nil)
	} else {
		g.backlogSince.Store(&at)
	}
}

// InTouchAt returns the latest time at which this member is known to have had all that most of the cluster had.
func (g *Gossip) InTouchAt() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.judgeLevel()
	return g.core.SurelyInTouchAt(g.rounds.levelAt)
}

// CutNotice returns how long Behind may say nothing of a cut.
func (g *Gossip) CutNotice() time.Duration {
	return g.Endpoint.Timeout + protocol.Hearsay(g.Round, g.Endpoint.Timeout)
}

// judgeLevel asks the core whether this member is level, and notes when it last was. It needs mu.
func (g *Gossip) judgeLevel() bool {
	at, level := g.core.CaughtUpAt(time.Now(), g.Endpoint.Timeout)
	if !level {
		g.levelUntil.Store(0)
		return false
	}
	g.rounds.levelAt = at
	g.levelUntil.Store(int64(at.Sub(g.began) + g.Endpoint.Timeout))
	if wall := g.WallClock(); wall.Sub(time.Unix(g.NodeState.Get().LevelAt, 0)).Abs() > levelSavedEvery {
		g.NodeState.Change(func(s *nodestate.State) { s.LevelAt = wall.Unix() })
	}
	return true
}

// NoteLevel has the node state say exactly when this member was last level. It is for a stop.
func (g *Gossip) NoteLevel() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.levelUntil.Load() != 0 { // or it has not been since its start
		g.NodeState.Change(func(s *nodestate.State) { s.LevelAt = g.WallClock().Add(-time.Since(g.rounds.levelAt)).Unix() })
	}
}

// lastLevel returns when an earlier incarnation was last level, since the time that the member was down counts too.
// A clock that has gone back to before then says nothing of that, so the member says that it has been a whole retention.
func lastLevel(opts Options) time.Time {
	saved := opts.NodeState.Get().LevelAt
	if saved == 0 {
		return time.Now()
	}
	since := opts.WallClock().Sub(time.Unix(saved, 0))
	if since < 0 {
		since = opts.Retention
	}
	return time.Now().Add(-since)
}

// queueLateness tells the peer of any change to this member's lateness. It needs the writer's turn.
func (w *writer) queueLateness() {
	if late := w.g.lateness.Load(); late != nil && *late != w.toldLateness {
		wire.QueueNotice(w.conn, wire.NoticeLateness, late.Append(nil))
		w.toldLateness = *late
	}
}

func (l *link) hearLateness(body []byte) error {
	r := codec.NewReader(body)
	late := protocol.ReadLateness(r)
	if err := r.Done(); err != nil {
		return err
	}
	return l.do(func() { l.g.core.HearLateness(l.conn.Peer, late) })
}
