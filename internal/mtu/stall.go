package mtu

import "time"

// A state is what the kernel says of a connection. It is zero if that is unknown.
type state struct {
	acknowledged, received uint64        // bytes, in order
	unacknowledged         uint64        // bytes that have been sent
	quietFor               time.Duration // since data last came
	retransmissions        uint32
	// The peer has later bytes than the first that it lacks; or this end has.
	gapThere, gapHere bool
}

// A stall is how a connection that has yet to carry much was stuck.
type stall int

const (
	noStall stall = iota
	// unanswered is a large packet that was sent again and again, or a request of whose answer nothing came. A cut, or a
	// peer that hangs, looks the same.
	unanswered
	// overtaken is a packet that has never arrived, though a later one has. The last of a message is the small one.
	overtaken
)

// requestBytesMin is less than a handshake or a request, and more than a probe of the port.
const requestBytesMin = 100

func (s state) stall() stall {
	stuck := s.acknowledged < youngBytes && s.unacknowledged > SmallSegment && s.retransmissions >= 2
	switch {
	case stuck && s.gapThere, s.received < youngBytes && s.gapHere:
		return overtaken
	case stuck, s.received == 0 && s.acknowledged >= requestBytesMin:
		return unanswered
	}
	return noStall
}

// A line is what the stalls of one address have shown.
type line struct {
	narrow                bool // it has been shown to drop large packets
	smallUntil, nextTrial time.Time
}

// stalled is the step after a connection with full packets has. smallWorks says that one with small packets was being
// answered meanwhile.
func (l line) stalled(how stall, smallWorks bool, now time.Time) line {
	switch {
	case how == overtaken || smallWorks:
		return line{narrow: true, smallUntil: now.Add(smallFor)}
	case l.callsSmall(now) || now.Before(l.nextTrial):
		return l
	}
	return line{smallUntil: now.Add(trialFor), nextTrial: now.Add(trialEvery)}
}

// answered is the step after a connection with small packets has worked, so that its trial was not in vain.
func (l line) answered() line {
	l.nextTrial = time.Time{}
	return l
}

func (l line) callsSmall(now time.Time) bool { return now.Before(l.smallUntil) }
