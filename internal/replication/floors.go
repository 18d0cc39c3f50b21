package replication

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/wire"
)

// A member can hear of its expiry through another that is just as old, and then resync from that one. The verdict does not say what
// it lacks. So a member tells its links its floor, ahead of any verdict that it relays, and a refused member waits for their floors too.
// A floor refuses nobody, and ends like any other (nodestate.State.Review), since its edits may have been lost with their disks.

// refuse notes that this member needs a full resync (R11), and must then have a watermark and its links' floors. It needs mu.
func (g *Gossip) refuse(watermark causal.Clock) {
	floor := watermark.Clone()
	for _, l := range g.links {
		floor.Join(l.floor)
	}
	if disk := g.NodeState.Get(); !disk.Refused || !disk.Floor.CoversAll(floor) {
		g.NodeState.Change(func(disk *nodestate.State) { disk.Refuse(floor) })
		g.toTell.Send()
	}
}

// queueFloor tells the peer of any change to this member's floor. It needs the writer's turn.
func (w *writer) queueFloor() {
	if floor := w.g.NodeState.Get().Floor; !w.toldFloor.CoversAll(floor) || len(floor) < len(w.toldFloor) {
		wire.QueueNotice(w.conn, wire.NoticeFloor, floor.Append(nil))
		w.toldFloor = floor
	}
}

func (l *link) hearFloor(body []byte) error {
	r := codec.NewReader(body)
	floor := causal.ReadClock(r)
	if err := r.Done(); err != nil {
		return err
	}
	return l.do(func() {
		if l.floor = floor; l.g.NodeState.Get().Refused {
			l.g.refuse(nil)
		}
	})
}
