package delta

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/storage/wal"
)

// A spoolReader reads a spool in an order that does not overfill the replica's parking. Its edits came by many links,
// in no common order, so it is read as a link reads a log: by origin, with credit.
type spoolReader struct {
	replica   *replica.Replica
	log       *wal.Log
	selection *wal.Selection
	wanted    map[causal.Origin]bool
	credit    protocol.Credit
	held      map[causal.Origin]bool // for want of credit
}

func newSpoolReader(log *wal.Log, r *replica.Replica) *spoolReader {
	reader := &spoolReader{replica: r, log: log, selection: log.Select(nil), held: map[causal.Origin]bool{}}
	reader.credit.Obey(protocol.Limits{Room: uint64(r.ParkingRoom() / 4)})
	return reader
}

// want has it read just some origins, each from what the replica has received. It reports whether the spool has edits
// of any that is new.
func (r *spoolReader) want(origins []causal.Origin) (found bool) {
	for _, gap := range r.selection.Gaps() {
		delete(r.wanted, gap.Origin)
	}
	wanted, received := make(map[causal.Origin]bool, len(origins)), receivedBy(r.replica)
	for _, origin := range origins {
		next := causal.Dot{Origin: origin, Counter: received.Last(origin) + 1}
		if r.wanted[origin] {
			wanted[origin] = true
		} else if r.log.Holds(next) {
			r.selection.Want(origin, next.Counter-1, wal.Endless)
			delete(r.held, origin)
			wanted[origin], found = true, true
		}
	}
	for origin := range r.wanted {
		if !wanted[origin] {
			r.selection.Forget(origin)
		}
	}
	r.wanted = wanted
	return found
}

// next returns about so many bytes of batches. With more set it should be called again, even if it has returned none.
func (r *spoolReader) next(bytes int) (batches []packed.Batch, more bool, err error) {
	if len(r.held) > 0 || r.credit.Full() {
		r.review()
	}
	entries, more, err := r.selection.Next(bytes)
	for _, e := range entries {
		batches = append(batches, packed.Batch{Plain: e.Batch, Bytes: e.Packed, Book: e.Book})
		r.credit.Spend(e.First, e.Last().Counter, len(e.Batch)+protocol.BatchOverhead)
	}
	return batches, more, err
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
