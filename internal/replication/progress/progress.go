// Package progress decides when to leave the sender of a state delta for another. The
// edits that it brings can come no other way meanwhile (R8), so one hung or slow sender would keep them out.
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
	// It is slow if it gives less than one part in slowShare of the repair rate. No more is expected than rateMax, which a line of 100 Mbit/s has to spare.
	slowShare, rateMax = 16, 9 << 20
	// A change of sender must promise to be gain times better, so little work is ever thrown away.
	gain = 4
	// Once a change of sender has not helped, all may be starved alike. A sender whose line is
	// not at fault is then kept for waryFactor times as long as the earlier ones have cost.
	waryFactor = 16
	// A probe must also come lineGain times as fast as all that the asker has been receiving.
	lineGain = 1.5
	// A probe takes probeRounds at most, and all but the first one part in probeShare of the time that is left.
	probeRounds, probeShare = 2, 16
	// ProbeBytesMax is more than a line of 100 Mbit/s carries in that time.
	ProbeBytesMax = 32 << 20
)

// A Sample is how far a transfer has come. All but Total only rise.
type Sample struct {
	// Waited is how long the asker has been ready for more, so its own work does not count.
	Waited time.Duration
	// Bytes are the transfer's, and Line all that the asker has received from any peer.
	Bytes, Line uint64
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
	// hung doubles with each hang once every sender has been left, since all may only be pausing for that long.
	hung time.Duration
	// lost is how long the asker has waited for the senders that it has left.
	lost time.Duration
	left map[causal.MemberID]float64 // with the bytes a second that each gave
}

// NewSenders returns the judge of a member that expects repair to come at rate bytes a second.
func NewSenders(round time.Duration, rate int64) *Senders {
	return &Senders{round: round, rate: float64(min(rate, rateMax)), hung: hungRounds * round, left: map[causal.MemberID]float64{}}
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
	s.hung, s.lost = hungRounds*s.round, 0
}

// A Watch follows one transfer.
type Watch struct {
	senders *Senders
	sender  causal.MemberID
	resumed uint64        // records that were done when it began
	last    Sample        // at the end of the last window
	fastest float64       // records a second
	speed   float64       // bytes a second, in the last window
	setup   time.Duration // until the sender made its offer
	idle    time.Duration // with nothing but pings
	// probed has the speed that each peer was asked to outdo, and probing is the time that this has taken.
	probed  map[causal.MemberID]float64
	probing time.Duration
	// matched says that the sender has passed a probe itself.
	matched bool
}

// Watch begins to follow a transfer, of which some records may be done already.
func (s *Senders) Watch(sender causal.MemberID, first Sample) *Watch {
	return &Watch{senders: s, sender: sender, resumed: first.Done, last: first, probed: map[causal.MemberID]float64{}}
}

// A Probe asks another peer for some bytes of padding. If they come in time, the asker's own line has room for a faster sender.
type Probe struct {
	Peer   causal.MemberID
	Bytes  uint64
	Within time.Duration
	// Control, unless it is zero, is the time within which the sender must fail to bring the same padding. Padding
	// measures only a line. A sender with a good one is short of processor or disk, and so may the next be.
	Control time.Duration
}

// Judge says whether to give the transfer up for one of the others that could send it, or else which of those to probe.
//
// A hung sender is left for any other. A slow one is left only if finishing would take much longer than to come this
// far again, and a probe has shown that another is much faster. No probe can show that if the asker's own line is slow.
func (w *Watch) Judge(now Sample, others []causal.MemberID) (leave bool, probe *Probe) {
	s, waited := w.senders, now.Waited-w.last.Waited
	if now.Total == 0 {
		w.setup = now.Waited
	}
	if waited < windowRounds*s.round || waited.Seconds() < windowBytes/s.rate {
		return false, nil
	}
	bytes, records := now.Bytes-w.last.Bytes, now.Done-w.last.Done
	line, pace := float64(now.Line-w.last.Line)/waited.Seconds(), float64(records)/waited.Seconds()
	w.last, w.fastest, w.speed = now, max(w.fastest, pace), float64(bytes)/waited.Seconds()

	if records == 0 && bytes < pingBytes {
		// The first sender has one window in which to make its offer. Leaving it then throws away no record,
		// and if every snapshot takes that long, the next sender has the full time.
		unpromising := now.Total == 0 && now.Done == 0 && len(s.left) == 0
		if w.idle += waited; w.idle < s.hung && !unpromising || len(others) == 0 {
			return false, nil
		}
		if !slices.ContainsFunc(others, func(peer causal.MemberID) bool { return math.IsInf(s.Speed(peer), 1) }) {
			s.hung *= 2
		}
		w.leave(0)
		return true, nil
	}
	w.idle = 0
	early := float64(now.Total-min(now.Total, now.Done))*w.fastest > gain*float64(now.Done)*pace || now.Done == 0
	i := slices.IndexFunc(others, func(peer causal.MemberID) bool {
		failedAt, probed := w.probed[peer]
		return s.Speed(peer) > gain*w.speed && (!probed || failedAt > gain*w.speed)
	})
	// A snapshot that has been taken is progress too, which the next sender would have to make again.
	wary := now.Waited < waryFactor*s.lost || now.Total > 0 && now.Waited < gain*w.setup
	if w.speed >= s.rate/slowShare || !early || i < 0 || wary && w.matched || probeShare*w.probing.Seconds() > now.secondsLeft(pace) {
		return false, nil
	}
	within := probeRounds * s.round
	w.probed[others[i]], w.probing = w.speed, w.probing+within
	// A probe wins its share of a full line from the other connections, so it must outdo them all together.
	size := max(gain*w.speed, lineGain*line) * within.Seconds()
	probe = &Probe{Peer: others[i], Bytes: uint64(min(size, ProbeBytesMax)), Within: within}
	if wary {
		probe.Control = within * gain / 2 // half of what it needs at the transfer's speed
	}
	return false, probe
}

// Advancing reports whether the transfer has brought records, and its last window had more than pings.
func (w *Watch) Advancing(now Sample) bool { return now.Done > w.resumed && w.idle == 0 }

// Skip begins a new window, since the sender is not to blame for the last.
func (w *Watch) Skip(now Sample) { w.last = now }

// Outdone is told that a probe has come in time, and so that the sender is left.
func (w *Watch) Outdone() { w.leave(w.speed) }

// Matched is told that the sender has passed a probe's Control. It is kept, and no peer has failed.
func (w *Watch) Matched() {
	w.matched = true
	clear(w.probed)
}

func (w *Watch) leave(speed float64) {
	w.senders.left[w.sender] = speed
	w.senders.lost += w.last.Waited
}
