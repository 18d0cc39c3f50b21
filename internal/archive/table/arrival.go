package table

import (
	"math/bits"
	"math/rand/v2"
)

// An Arrival says which other edits an archive had not yet been delivered when it was delivered one.
//
// An edit names only the unstable edits that it follows, and its Time may come from a clock that is slow. So neither
// shows that it was made before some other edit, which an undo needs to know. An Arrival does, and trusts no clock.
type Arrival struct {
	// Pass names one reading of one archive's log, in order. It is zero if the edit was fetched to fill a gap.
	Pass uint64
	// No row that the pass had filed by then is 2^lagBits or more later than this one.
	lagBits uint8
}

// A Pass gives out the arrivals of one reading of a log. The zero Pass is a new one.
type Pass struct {
	name   uint64
	latest Time
}

// Next returns the arrival of the log's next edit, which has been given a time.
func (p *Pass) Next(at Time) Arrival {
	if p.name == 0 {
		p.name = rand.Uint64() | 1
	}
	p.latest = max(p.latest, at)
	return Arrival{p.name, uint8(bits.Len64(uint64(p.latest - at)))}
}

// ArrivedBefore reports whether some archive is known to have had r's edit while it lacked the other's.
func (r *Row) ArrivedBefore(other *Row) bool {
	return r.Arrival.Pass != 0 && r.Arrival.Pass == other.Arrival.Pass &&
		other.Time > r.Time && uint64(other.Time-r.Time)>>r.Arrival.lagBits > 0
}
