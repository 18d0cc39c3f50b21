package parent

import (
	"bytes"
	"sync"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/replica"
)

// lostDictionaries has an envelope of each dictionary for which a [wire.Marker] has been made, to see when one is back.
type lostDictionaries struct {
	mu       sync.Mutex
	samples  map[string][]byte // by their errors, which name the dictionaries
	regained int
}

func (l *lostDictionaries) note(stored []byte, failure error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.samples[failure.Error()] == nil {
		l.samples[failure.Error()] = bytes.Clone(stored)
	}
}

// regained returns how many lost dictionaries have come back.
func (p *Parent) regained() int {
	p.lost.mu.Lock()
	defer p.lost.mu.Unlock()
	for name, stored := range p.lost.samples {
		if _, err := p.r.KV().Decode(stored); err == nil {
			delete(p.lost.samples, name)
			p.lost.regained++
		}
	}
	return p.lost.regained
}

// send stages a change at the edge.
func (s *pull) send(change *wire.Change) {
	s.marked = s.marked || wire.HasMarker(change.Adds)
	s.frames.Change(change)
}

// checkMarkers ends a pull whose edge would take a marker for a value, or could now have the value.
func (s *pull) checkMarkers() error {
	if s.marked && !s.takesMarkers {
		return replica.ErrDamaged
	} else if s.marked && s.p.regained() != s.regained {
		return errCompare
	}
	return nil
}
