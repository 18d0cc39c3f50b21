// Package progress decides when to leave the sender of a state delta for another. The
// asker delivers nothing meanwhile (R8), so one hung or slow sender would freeze it.
// Only progress keeps a transfer alive, and pings do not. It does no I/O, and is told the time.
package progress

import (
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

const (
	// A sender is judged each time that the asker has waited for it for windowRounds, or for as
	// long as the repair rate takes over windowBytes. That is several parts, and it pauses after each.
	windowRounds, windowBytes = 10, 512 << 10
	// It has hung after hungRounds with nothing but pings. Taking a snapshot can need much of that.
	hungRounds = 30
	// pingBytes is more than the pings of one window take.
	pingBytes = 1024
	// It is slow if it gives less than one part in slowShare of the repair rate.
	slowShare = 16
	// A change of sender must promise to be gain times better, so little work is ever thrown away.
	gain = 4
	// Trying peers whose speed is unknown may cost one part in trialShare of the time that is left.
	trialShare = 16
)

// A Sample is how far a transfer has come. All but Total only rise.
type Sample struct {
	// Waited is how long the asker has been ready for more, so its own work does not count.
	Waited time.Duration
	Bytes  uint64
	// Done of Total records have been dealt with. Total is zero until the sender has made its offer.
	Done, Total uint64
}

// secondsLeft estimates the rest of a transfer from its records a second. With none to go by, it is as long again.
func (s Sample) secondsLeft(pace float64) float64 {
	if pace == 0 {
		return s.Waited.Seconds()
	}
	return float64(s.Total-min(s.Total, s.Done)) / pace
}

// Senders remembers which senders have been left, until a transfer is installed. It is not safe for concurrent use.
type Senders struct {
	round time.Duration
	rate  float64 // bytes a second
	// hung doubles when one sender hangs twice, since all may only be pausing for that long.
	hung time.Duration
	left map[causal.MemberID]float64 // with the bytes a second that each gave
	// trials is how long the slow ones among them were waited for.
	trials time.Duration
}

// NewSenders returns the judge of a member that expects repair to come at rate bytes a second.
func NewSenders(round time.Duration, rate int64) *Senders {
	return &Senders{round: round, rate: float64(rate), hung: hungRounds * round, left: map[causal.MemberID]float64{}}
}

// Speed ranks a peer as a sender. One that has not been left comes before all that have.
func (s *Senders) Speed(peer causal.MemberID) float64 {
	if speed, left := s.left[peer]; left {
		return speed
	}
	return math.Inf(1)
}

// Forget gives every peer another chance.
func (s *Senders) Forget() {
	clear(s.left)
	s.hung, s.trials = hungRounds*s.round, 0
}

// A Watch follows one transfer.
type Watch struct {
	senders *Senders
	sender  causal.MemberID
	last    Sample        // at the end of the last window
	fastest float64       // records a second
	idle    time.Duration // with nothing but pings
}

// Watch begins to follow a transfer, of which some records may be done already.
func (s *Senders) Watch(sender causal.MemberID, done uint64) *Watch {
	return &Watch{senders: s, sender: sender, last: Sample{Done: done}}
}

// Leave reports whether to give the transfer up, and ask one of the others that could send it.
//
// A hung sender is left for any other. A slow one is left only for a peer that may be much faster, and only
// if finishing would take much longer than to come this far again. The slow link may be the asker's own,
// so after the first it tries another peer only if all such trials are brief beside the transfer.
func (w *Watch) Leave(now Sample, others []causal.MemberID) bool {
	s, waited := w.senders, now.Waited-w.last.Waited
	if waited < windowRounds*s.round || waited.Seconds() < windowBytes/s.rate {
		return false
	}
	bytes, records := now.Bytes-w.last.Bytes, now.Done-w.last.Done
	speed, pace := float64(bytes)/waited.Seconds(), float64(records)/waited.Seconds()
	w.last, w.fastest = now, max(w.fastest, pace)

	var leave bool
	if records == 0 && bytes < pingBytes {
		w.idle += waited
		leave, speed = w.idle >= s.hung && len(others) > 0, 0
		if leave && s.Speed(w.sender) == 0 {
			s.hung *= 2
		}
	} else {
		w.idle = 0
		early := float64(now.Total-min(now.Total, now.Done))*w.fastest > gain*float64(now.Done)*pace || now.Done == 0
		mayTry := trialShare*s.trials.Seconds() <= now.secondsLeft(pace)
		promising := func(peer causal.MemberID) bool {
			gave, tried := s.left[peer]
			return gave > gain*speed || !tried && mayTry
		}
		if leave = speed < s.rate/slowShare && early && slices.ContainsFunc(others, promising); leave {
			s.trials += now.Waited
		}
	}
	if leave {
		s.left[w.sender] = speed
	}
	return leave
}
