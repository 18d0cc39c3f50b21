package mtu

import "time"

// A state is what the kernel says of a connection. It is zero if that is unknown.
type state struct {
	acknowledged, received uint64 // bytes, in order
	unacknowledged         uint64 // bytes that have been sent
	retransmissions        uint32
	// The peer has later bytes than the first that it lacks; or this end has.
	gapThere, gapHere bool
}

// A stall is how a connection that has yet to carry much was stuck.
type stall int

const (
	noStall stall = iota
	// unanswered is a large packet that was sent again and again. A cut just after the call began looks the same.
	unanswered
	// overtaken is a packet that has never arrived, though a later one has. The last of a message is the small one.
	overtaken
)

func (s state) stall() stall {
	stuck := s.acknowledged < youngBytes && s.unacknowledged > SmallSegment && s.retransmissions >= 2
	switch {
	case stuck && s.gapThere, s.received < youngBytes && s.gapHere:
		return overtaken
	case stuck:
		return unanswered
	}
	return noStall
}

// A line is what the stalls of one address have shown.
type line struct{ suspectUntil, narrowUntil time.Time }

func (l line) after(found stall, now time.Time) line {
	if found == overtaken || now.Before(l.suspectUntil) {
		return line{narrowUntil: now.Add(smallFor)}
	}
	l.suspectUntil = now.Add(suspectFor)
	return l
}

func (l line) isNarrow(now time.Time) bool { return now.Before(l.narrowUntil) }
