package transfer

import "time"

// outgrownRounds is how long a state delta that outgrew its offer is remembered. The gap may have shrunk by then.
const outgrownRounds = 600

// An outgrown is what has been learnt from a state delta that passed its offer's estimate and filled the disk. An offer goes
// by the average record, so every sender would make the same, and clients would be refused at each attempt.
type outgrown struct {
	bytes int64
	until time.Time
}

// noteOutgrown is told that the disk is full.
func (s *IncomingDelta) noteOutgrown() {
	if s.Bytes > s.Offer.Bytes {
		s.transfers.outgrown.Store(&outgrown{2 * s.Bytes, time.Now().Add(outgrownRounds * s.eng.Options().Round)})
	}
}

// bytesAtLeast returns the least room that the next state delta must find.
func (t *Transfers) bytesAtLeast() int64 {
	if o := t.outgrown.Load(); o != nil && time.Now().Before(o.until) {
		return o.bytes
	}
	return 0
}
