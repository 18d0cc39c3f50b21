package replication

import (
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/timegap"
)

// Now returns the wall clock's time, or else a peer's or the disk's if that is plainly wrong.
func (g *Gossip) Now() (_ time.Time, corrected bool) { return g.calendar.Correct(g.WallClock()) }

// noteTime keeps the time on the disk, for a start whose clock has been reset.
func (g *Gossip) noteTime() {
	if now, _ := g.Now(); timegap.Plausible(now) && now.Sub(time.Unix(g.NodeState.Get().RanAt, 0)).Abs() > levelSavedEvery {
		g.NodeState.Change(func(s *nodestate.State) { s.RanAt = now.Unix() })
	}
}

// queueTime tells the peer the time, once. It needs the writer's turn.
func (w *writer) queueTime() {
	if w.toldTime {
		return
	} else if wall := w.g.WallClock(); timegap.Plausible(wall) {
		wire.QueueNotice(w.conn, wire.NoticeTime, codec.AppendUint(nil, uint64(wall.UnixMilli())))
		w.toldTime = true
	}
}

func (l *link) hearTime(body []byte) error {
	r := codec.NewReader(body)
	l.g.calendar.Hear(time.UnixMilli(int64(r.Uint())))
	return r.Done()
}
