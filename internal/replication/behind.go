package replication

import (
	"time"

	"depotledger.example/depot/internal/replication/nodestate"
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
