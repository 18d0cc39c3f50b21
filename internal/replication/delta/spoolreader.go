package delta

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/storage/wal"
)

// A spoolReader reads a spool in an order that does not overfill the replica's parking.
type spoolReader struct {
	spool     *spool
	replica   *replica.Replica
	selection *wal.Selection
	wanted    map[causal.Origin]bool
	credit    protocol.Credit
	held      map[causal.Origin]bool // for want of credit
	// releasedAt is when one of those last went on, or there were none. Others that flow say nothing of them.
	releasedAt time.Time
}

func newSpoolReader(s *spool, r *replica.Replica) *spoolReader {
	reader := &spoolReader{
		spool: s, replica: r, selection: s.log.Select(nil), wanted: map[causal.Origin]bool{},
		held: map[causal.Origin]bool{},
	}
	reader.credit.Obey(protocol.Limits{Room: uint64(r.ParkingRoom() / 4)})
	reader.wantNew()
	return reader
}

// wantNew places a cursor for each origin that has none, and reports whether there was any.
func (r *spoolReader) wantNew() (found bool) {
	for origin, runs := range r.spool.log.Held() {
		if !r.wanted[origin] {
			r.selection.Want(origin, runs[0].After, wal.Endless)
			r.wanted[origin], found = true, true
		}
	}
	return found
}

// next returns about so many bytes of batches. With more set it should be called again, even if it has returned none.
func (r *spoolReader) next(bytes int) (batches [][]byte, more bool, err error) {
	if len(r.held) > 0 || r.credit.Full() {
		r.review()
	}
	if len(r.held) == 0 {
		r.releasedAt = time.Now()
	}
	entries, more, err := r.selection.Next(bytes)
	for _, e := range entries {
		batches = append(batches, e.Batch)
		r.credit.Spend(e.First, e.Last().Counter, len(e.Batch)+protocol.BatchOverhead)
	}
	return batches, (len(r.held) > 0 || !more) && r.wantNew() || more, err
}

// review gives credit for what has been delivered, and holds the origins that still have none.
func (r *spoolReader) review() {
	r.credit.Hear(&protocol.Receipt{Parked: r.replica.Parked().Dots()})
	for origin, counter := range r.replica.Clock() {
		r.credit.Acknowledge(causal.Dot{Origin: origin, Counter: counter})
	}
	for origin := range r.held {
		if r.credit.Allows(origin) {
			delete(r.held, origin)
			r.releasedAt = time.Now()
			r.selection.Allow(origin, wal.Endless)
		}
	}
	for origin := range r.credit.Owing {
		if !r.held[origin] && !r.credit.Allows(origin) {
			r.held[origin] = true
			r.selection.Allow(origin, r.selection.Given(origin))
		}
	}
}
