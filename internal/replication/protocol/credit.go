package protocol

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file is credit: nothing is sent without room for it. See journal/cursors-and-credit.md.
//
// A subscriber divides its parking among its links, and tells each its Room. It acknowledges edits once they are
// delivered, so a sender's unacknowledged edits are those on their way and those that are parked (R3).
//
// A link's origins are read in one pass over the log, so they must stop and go on together: each that drifted apart
// would need a pass of its own. So the whole link stops while half of its room is on the way, which cannot deadlock,
// since the subscriber always reads. Once the room is full, all the origins that are parked stop, until a quarter is
// free. The others may then each have a small reserve, since one of them may be what all the rest wait for.
// Dependencies form no cycle, so some origin can always go on.

const (
	// reserves is how many origins' reserves make a room, unless more than that have edits unacknowledged.
	reserves = 16
	// acksPerRoom is how often a subscriber acknowledges while a room's worth of edits comes.
	acksPerRoom = 8
	// BatchOverhead is what a parked batch takes beyond its bytes. Its cost in credit is both.
	BatchOverhead = 64
)

// Credit is a sender's account of one link: what each origin may still send. The zero value has no limit.
type Credit struct {
	room, used int64
	accounts   causal.Table[account]
	// taken is how much of costs the subscriber has read, and parked has the origins that were waiting there then.
	taken  uint64
	parked map[causal.Origin]bool
	full   bool
	open   int64 // the accounts that have a cost
	// edits and costs are of all that has been sent.
	edits, costs uint64

	// A replay is held to pace edits a second, and has used that up until pacedUntil.
	pace       uint64
	pacedUntil time.Time
}

// An account is one origin's unacknowledged edits: those after acked, up to sent.
type account struct {
	acked, sent uint64
	cost        int64
}

// Obey takes the limits in the subscriber's latest status.
func (c *Credit) Obey(l Limits) { c.room, c.pace = int64(l.Room), l.Pace }

// Spend notes that an origin's edits have been sent, from first to last.
func (c *Credit) Spend(first causal.Dot, last uint64, cost int) {
	if c.edits, c.costs = c.edits+last+1-first.Counter, c.costs+uint64(cost); c.room == 0 {
		return
	}
	a := c.accounts.At(first.Origin)
	if a.cost == 0 {
		a.acked, c.open = first.Counter-1, c.open+1
	}
	a.sent, a.cost, c.used = last, a.cost+int64(cost), c.used+int64(cost)
}

// Inherit notes that the subscriber has parked the edits after a dot and up to a counter, which came by another link.
// Otherwise each change of source would give an origin that waits a whole room more.
func (c *Credit) Inherit(delivered causal.Dot, received uint64) {
	if received > delivered.Counter && c.room > 0 {
		each := max(2*BatchOverhead, c.costs/max(1, c.edits))
		cost := int64(min(received-delivered.Counter, uint64(c.room)/each+1) * each)
		*c.accounts.At(delivered.Origin), c.used, c.open =
			account{delivered.Counter, received, cost}, c.used+cost, c.open+1
	}
}

// Acknowledge frees the room of an origin's edits up to a dot. It takes them to be of one size.
func (c *Credit) Acknowledge(d causal.Dot) {
	if a := c.accounts.Get(d.Origin); a.cost > 0 && d.Counter > a.acked {
		left := int64(float64(a.cost) * float64(a.sent-min(a.sent, d.Counter)) / float64(a.sent-a.acked))
		*c.accounts.At(d.Origin), c.used = account{d.Counter, a.sent, left}, c.used-(a.cost-left)
		if left == 0 {
			c.open--
		}
	}
}

// Forget frees the room of the chosen members, whose subscriptions have ended or begun again.
func (c *Credit) Forget(chosen func(causal.MemberID) bool) {
	var kept causal.Table[account]
	var open int64
	for origin, a := range c.accounts.All {
		if chosen(origin.Member()) {
			c.used -= a.cost
		} else if a.cost > 0 {
			*kept.At(origin), open = a, open+1
		}
	}
	c.accounts, c.open = kept, open
}

// Hear takes in a receipt.
func (c *Credit) Hear(r *Receipt) {
	c.taken, c.parked = r.Taken, make(map[causal.Origin]bool, len(r.Parked))
	for _, d := range r.Parked {
		c.parked[d.Origin] = true
	}
}

// Stalled reports whether the whole link must wait until the subscriber has read more.
func (c *Credit) Stalled() bool {
	const windowMin = 64 << 10 // with less on its way, a thin line would show no queue
	return c.room > 0 && c.costs > c.taken+uint64(max(c.room/2, min(c.room, windowMin)))
}

// Full reports whether the room is used up, so that some origins may have to wait.
func (c *Credit) Full() bool {
	c.full = c.room > 0 && (c.used >= c.room || c.full && c.used > c.room*3/4)
	return c.full
}

// Allows reports whether there is room for an origin's next batch.
func (c *Credit) Allows(origin causal.Origin) bool {
	if !c.Full() {
		return true
	}
	cost := c.accounts.Get(origin).cost
	return cost == 0 || !c.parked[origin] && cost <= c.room/max(reserves, c.open)
}

// Owing yields the origins that have edits unacknowledged.
func (c *Credit) Owing(yield func(causal.Origin) bool) {
	for origin, a := range c.accounts.All {
		if a.cost > 0 && !yield(origin) {
			return
		}
	}
}

// Replayed notes that so many edits of a replay have been sent, and returns when the next may be.
func (c *Credit) Replayed(now time.Time, edits int) time.Time {
	const slack = 100 * time.Millisecond // a sender that lingers wakes late, and makes up for it
	if c.pace == 0 {
		return now
	}
	if earliest := now.Add(-slack); c.pacedUntil.Before(earliest) {
		c.pacedUntil = earliest
	}
	c.pacedUntil = c.pacedUntil.Add(time.Duration(edits) * time.Second / time.Duration(c.pace))
	return c.pacedUntil
}

// NoteOwes is told what a link's writer has last said in Message.Owes.
func (c *Core) NoteOwes(peer causal.MemberID, owes bool) {
	if l := c.link(peer); l != nil {
		l.isOwed = owes
	}
}

// limitsFor returns what a link may send to this member.
func (c *Core) limitsFor(l *link) Limits {
	return Limits{Room: c.room(), Pace: l.backlog.pace(), NoReplay: c.status.NoReplay}
}

func (c *Core) room() uint64 {
	return max(c.RoomMin, c.Room/uint64(max(1, len(c.dialer.neighbours))))
}

// acks is what a subscriber has acknowledged on one link.
type acks struct {
	told        causal.Clock
	cost, taken uint64 // of all the batches that have come, and of those that have been told of
	parked      []causal.Dot
	// parkedEdits is how many those were, and delivered what Core.delivered was then.
	parkedEdits, delivered uint64
	due                    bool
}

func (l *link) oweAcks() { l.acks.due, l.woken = true, true }

// noteApplied makes acknowledgements due. Each costs both ends a packet, so their number must go by the edits, and not
// by the frames times the links. Any frame may free other links' parked edits, and those links are told once a good
// part of all that was parked may have gone. A source that a hedge has overtaken must soon know how far this member
// has got, or it would send it all again.
func (c *Core) noteApplied(from *link, e Applied) {
	c.delivered += uint64(e.Edits - e.Duplicates)
	if from.acks.cost += uint64(e.Cost); from.owes || from.acks.cost-from.acks.taken >= c.room()/acksPerRoom {
		from.oweAcks()
	}
	var parked uint64
	for _, l := range c.links {
		parked += l.acks.parkedEdits
	}
	for _, l := range c.links {
		freed := l.acks.parkedEdits > 0 && c.delivered-l.acks.delivered > parked/acksPerRoom
		if l.overtaken || l.owes && freed {
			l.oweAcks()
		}
	}
}

// remind makes a link's acknowledgements due if its peer waits for room, and any of that may have been freed.
func (c *Core) remind(l *link) {
	if l != nil && l.owes && c.delivered > l.acks.delivered {
		l.oweAcks()
	}
}

// takeAcks tells the peer what has been read, and what has been delivered or parked of the members that it sends.
func (c *Core) takeAcks(l *link, m *Message) {
	a := &l.acks
	if !a.due {
		return
	}
	sends := make([]causal.MemberID, 0, len(l.subscribed))
	for member, s := range l.subscribed {
		if s.edits {
			sends = append(sends, member)
		}
	}
	clock, ends := c.Replica.Received(sends)
	parked := ends.Dots()
	same := slices.EqualFunc(parked, a.parked, func(a, b causal.Dot) bool { return a.Origin == b.Origin })
	if m.Delivered = clock.Beyond(a.told).Dots(); a.cost > a.taken || !same {
		m.Receipt = &Receipt{a.cost, parked}
	}
	a.told, a.taken, a.parked, a.due = clock, a.cost, parked, false
	a.parkedEdits, a.delivered = clock.Lacks(ends), c.delivered
}

// hearAcks keeps a peer's acknowledgements for the link's writer. It reports false if they name too many origins.
func (l *link) hearAcks(delivered []causal.Dot) bool {
	for _, d := range delivered {
		if l.woken = true; l.owed.Delivered == nil {
			l.owed.Delivered = causal.Clock{}
		}
		l.owed.Delivered.Raise(d)
	}
	return len(l.owed.Delivered) <= originsMax
}
