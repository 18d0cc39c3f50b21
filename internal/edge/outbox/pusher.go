package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// pushesMax bounds the streams of one home that are pushed at once. A push may wait at its home for another stream's.
const pushesMax = 4

// A Pusher decides when each stream is pushed, and with how much. Each stream goes by itself, so one that waits holds
// up no other. The zero value is ready, and it is not safe for concurrent use.
//
// A push is an [Order] from a Tick, then [Assembled], and then [Answered]. Each stream has one at a time.
type Pusher struct {
	// PerHome, unless it is zero, takes the place of pushesMax. A tablet has 1, since a browser has few connections.
	PerHome int

	deliveries map[causal.Origin]delivery
	flights    map[causal.Origin]flight
	installs   int // that the deliveries have been told of
}

// A flight is a push that has been ordered, and not yet answered.
type flight struct {
	home          causal.MemberID
	ordered, sent time.Time
	first         uint64
	ops, bytes    int
	clockEntries  int
}

// A PushEvent is something that has happened to the pushes: one of the types below.
type PushEvent interface{ pushEvent() }

type (
	// Tick is due after each other event, after each write, and when the last Tick's Wait has passed.
	Tick struct {
		// Installs counts the comparisons that have ended.
		Installs int
		// Viewless says that the edge has no view, and so no clock to push with.
		Viewless bool
	}

	// Linked says that a parent has begun to answer.
	Linked struct{}

	// Assembled is the result of [Outbox.Assemble] for an order.
	Assembled struct{ Push wire.Push }

	// Answered ends a push, whether or not it was sent.
	Answered struct {
		Stream causal.Origin
		Pushed wire.Pushed
		// Contradicted says that the answer's hash is another life's: see [Streams.Contradicts].
		Contradicted bool
		// Failure is why there is no answer, and Status that of the member's refusal, if it was one.
		Failure string
		Status  int
	}
)

func (Tick) pushEvent()      {}
func (Linked) pushEvent()    {}
func (Assembled) pushEvent() {}
func (Answered) pushEvent()  {}

// Actions are what a step of a Pusher asks for.
type Actions struct {
	// Orders are to be assembled, and the next Tick is due after Wait. A Tick gives both.
	Orders []Order
	Wait   time.Duration
	// Abandon has the streams whose pushes are to be cancelled. Linked gives it.
	Abandon []causal.Origin
	// Send is the part of a push that may go. It may have no operation. Assembled gives it.
	Send wire.Push
	// Waiting is a new reason why a stream's operations wait. Answered gives it.
	Waiting string
}

// Step takes in one event. now is by a clock that is never set, and all is the outbox at that time.
func (p *Pusher) Step(now time.Time, all Streams, event PushEvent) Actions {
	if p.deliveries == nil {
		p.deliveries, p.flights = map[causal.Origin]delivery{}, map[causal.Origin]flight{}
	}
	switch e := event.(type) {
	case Tick:
		return p.tick(now, all, e)
	case Linked:
		return p.linked(now)
	case Assembled:
		return p.assembled(now, all, e.Push)
	case Answered:
		return p.answered(now, e)
	}
	panic("an unknown event")
}

func (p *Pusher) tick(now time.Time, all Streams, e Tick) Actions {
	maps.DeleteFunc(p.deliveries, func(id causal.Origin, _ delivery) bool { return all[id].Last == 0 })
	for id, s := range all {
		p.deliveries[id] = p.deliveries[id].observed(s, e.Installs != p.installs, now)
	}
	p.installs = e.Installs
	busy := map[causal.MemberID]int{}
	for _, f := range p.flights {
		busy[f.home]++
	}
	var free []causal.Origin
	for id, s := range all {
		if _, flying := p.flights[id]; !flying && !e.Viewless &&
			p.deliveries[id].sent < s.Last && !p.heldBack(all, id) {
			free = append(free, id)
		}
	}
	// The longest overdue go first, so streams that only wait cannot keep out the one that they wait for.
	slices.SortFunc(free, func(a, b causal.Origin) int {
		return cmp.Or(p.deliveries[a].due.Compare(p.deliveries[b].due), cmp.Compare(a, b))
	})
	do := Actions{Wait: time.Second}
	for _, id := range free {
		switch s, d := all[id], p.deliveries[id]; {
		case busy[s.Home] == cmp.Or(p.PerHome, pushesMax):
		case now.Before(d.due):
			do.Wait = min(do.Wait, d.due.Sub(now))
		default:
			p.flights[id] = flight{home: s.Home, ordered: now}
			busy[s.Home]++
			do.Orders = append(do.Orders, d.order(id, s))
		}
	}
	return do
}

// unsent reports whether an operation is pending, and its home has yet to say that it is made.
func (p *Pusher) unsent(all Streams, label causal.Dot) bool {
	return all.Pending(label) && p.deliveries[label.Origin].sent < label.Counter
}

// heldBack reports whether a stream's next operation is known to follow an unsent one.
func (p *Pusher) heldBack(all Streams, id causal.Origin) bool {
	d := p.deliveries[id]
	return d.follower == d.sent+1 && p.unsent(all, d.follows)
}

// linked tries again at once whatever failed for want of a link, and gives up the pushes that have gone unanswered
// since before the outage.
func (p *Pusher) linked(now time.Time) (do Actions) {
	for id, d := range p.deliveries {
		d.due, d.pause, d.detour = time.Time{}, 0, false
		p.deliveries[id] = d
	}
	for id, f := range p.flights {
		if now.Sub(f.ordered) > wire.SilenceMax {
			do.Abandon = append(do.Abandon, id)
		}
	}
	slices.Sort(do.Abandon)
	return do
}

// assembled ends a push before its first operation that follows an unsent one. Its home could only wait, and a chain
// through many restarts would then be sent in a time that grows with the square of its length.
func (p *Pusher) assembled(now time.Time, all Streams, push wire.Push) Actions {
	for i, op := range push.Ops {
		if j := slices.IndexFunc(op.After, func(label causal.Dot) bool { return p.unsent(all, label) }); j >= 0 {
			if d := p.deliveries[push.Stream]; i == 0 {
				d.follows, d.follower, d.waiting = op.After[j], push.First, ""
				p.deliveries[push.Stream] = d
			}
			truncate(&push, i)
			break
		}
	}
	f := p.flights[push.Stream]
	f.sent, f.first, f.ops = now, push.First, len(push.Ops)
	f.bytes, f.clockEntries = bytesOf(push.Ops...), len(push.Clock)
	p.flights[push.Stream] = f
	return Actions{Send: push}
}

func (p *Pusher) answered(now time.Time, e Answered) (do Actions) {
	f, d := p.flights[e.Stream], p.deliveries[e.Stream]
	if delete(p.flights, e.Stream); e.Failure == "" && f.ops == 0 {
		return do
	} else if e.Contradicted {
		// What follows these operations must wait too, until the pull has shown which of them need new labels.
		why := "a copy of this edge has written to stream " + e.Stream.String()
		e.Pushed = wire.Pushed{Made: f.first - 1, Waiting: why}
	}
	var next delivery
	if e.Failure != "" {
		next = d.failed(f, e.Failure, e.Status, now)
	} else {
		next = d.answered(f, e.Pushed, now)
	}
	if p.deliveries[e.Stream] = next; next.waiting != d.waiting {
		do.Waiting = next.waiting
	}
	return do
}

// Waiting returns why a stream's last push did not get through, and since when its first pending operation has been so.
func (p *Pusher) Waiting(id causal.Origin) (why string, since time.Time) {
	return p.deliveries[id].waiting, p.deliveries[id].stuckAt
}
