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
		// A peer that has reported no edit is told once of itself. Nothing else would show a founder that it has run before.
		ofItself := m.ID == w.conn.Peer && g.tracker.Reported(m.ID) == 0 && w.toldSightings[m.ID].Beat == 0
		if _, routed := g.core.Route(m.ID); (routed || m.ID == w.conn.Peer) && !ofItself {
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
