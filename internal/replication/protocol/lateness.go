package protocol

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// latenessHops is how far beyond a slow line its delay is known. It is more than the hops between any two of 1,024 linked members.
const latenessHops = 8

// Lateness says how long the edits of a majority are queued on their way to a member. Its first entry counts only the member's
// own links, the second its neighbours' too, and so on. Each entry is worked out from the neighbours' previous one, so no
// members can keep each other late: a delay that has ended is forgotten everywhere within latenessHops rounds.
type Lateness [latenessHops]time.Duration

// Append encodes l in milliseconds.
func (l Lateness) Append(b []byte) []byte {
	for _, late := range l {
		b = codec.AppendUint(b, uint64(late.Milliseconds()))
	}
	return b
}

// ReadLateness reads what Append wrote.
func ReadLateness(r *codec.Reader) (l Lateness) {
	const millisecondsMax = 1 << 40 // decades, which cannot overflow when they are added up
	for i := range l {
		l[i] = time.Duration(min(r.Uint(), millisecondsMax)) * time.Millisecond
	}
	return l
}

// HearLateness notes a neighbour's, which holds until it tells another.
func (c *Core) HearLateness(peer causal.MemberID, late Lateness) {
	if l := c.link(peer); l != nil {
		l.lateness = late
	}
}

// Lateness returns this member's, in whole rounds. It is zero unless some line or member is too slow for its load.
func (c *Core) Lateness() (late Lateness) {
	overdue := c.arrears.overdue() // edits may wait though the messages that tell of them do not
	anyLate := overdue >= c.Round
	// A summary is sent each round. One that is stuck behind a long frame has yet to show its delay.
	dueAt := func(l *link) time.Time { return l.heardAt.Add(c.heartbeat(Status{})) }
	for _, l := range c.links {
		late := l.delay.latest >= c.Round || c.now.Sub(dueAt(l)) >= c.Round
		anyLate = anyLate || late || l.lateness != Lateness{} || l.bringsNews()
	}
	heardAt := func(l *link) time.Time {
		if l.bringsNews() && !c.deliveredAt.IsZero() { // a new link says nothing of how late the one before it was
			return c.deliveredAt
		} else if !l.heardAt.IsZero() && dueAt(l).Before(c.now) {
			return dueAt(l)
		}
		return c.now
	}
	for hops := 0; hops < latenessHops && anyLate; hops++ {
		if at := c.majoritySentAt(hops, heardAt); !at.IsZero() {
			late[hops] = max(c.now.Sub(at), overdue).Truncate(c.Round)
		}
	}
	return late
}

// bringsNews reports whether this member may lack edits that the peer had when the link began.
func (l *link) bringsNews() bool { return l.summaries.deliveredAt.IsZero() }
