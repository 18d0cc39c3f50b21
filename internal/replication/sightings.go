package replication

import (
	"time"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/stability"
	"depotledger.example/depot/internal/replication/wire"
)

// queueSightings tells the peer what is new to this link of the members that there is no route to.
// It comes before the round's reports, which could let the peer expire them. It needs the writer's turn.
func (w *writer) queueSightings() {
	var payload []byte
	g := w.g
	g.mu.Lock()
	for _, m := range g.roster.Members() {
		if _, routed := g.core.Route(m.ID); routed || m.ID == w.conn.Peer {
			continue
		}
		s, told := g.tracker.Sighting(m.ID), w.toldSightings[m.ID]
		if s.Beat > 0 && (s.Beat != told.Beat || s.Resynced != told.Resynced) {
			payload, w.toldSightings[m.ID] = s.Append(payload), s
		}
	}
	if g.mu.Unlock(); payload != nil {
		w.conn.Queue(wire.KindSightings, payload)
	}
}

func (l *link) hearSightings(payload []byte) error {
	r := codec.NewReader(payload)
	l.g.mu.Lock()
	defer l.g.mu.Unlock()
	for r.More() {
		if s := stability.ReadSighting(r); !r.Failed() {
			l.g.tracker.HearSighting(s, time.Now())
		}
	}
	return r.Done()
}
