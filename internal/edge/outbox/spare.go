package outbox

import (
	"iter"
	"maps"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// spareLife outlasts the gap between any sensible backups.
	spareLife = 7 * 24 * time.Hour
	// spareStreamsMax bounds what spares add to the state, which each write copies.
	spareStreamsMax = 1000
)

// Spares are the operations that every member has. Every member may be restored from a backup, so the edge keeps
// those for a while longer, unseen by operators. If a spare's receipt goes back, it is pending again like any other.
type Spares struct {
	// Last has each stream's last spare. A release may have passed it since.
	Last causal.Clock
	// At has when each stream last gained a spare, in Unix milliseconds.
	At causal.Clock
}

// Encode returns the stored form.
func (s Spares) Encode() []byte { return s.At.Append(s.Last.Append(nil)) }

// ParseSpares reads what Encode wrote. No data is no spares.
func ParseSpares(data []byte) (s Spares) {
	r := codec.NewReader(data)
	if s.Last = causal.ReadClock(r); r.More() {
		s.At = causal.ReadClock(r)
	}
	return s
}

// LastSpares returns each stream's last spare.
func (o Outbox) LastSpares() causal.Clock { return o.sparesWith(nil) }

// sparesWith returns the spares and some more, less any that have left the outbox or are pending again.
func (o Outbox) sparesWith(more causal.Clock) causal.Clock {
	spare := causal.Clock{}
	for id, s := range o.Streams {
		if last := min(max(o.Spares.Last[id], more[id]), s.Made); last > s.Released {
			spare[id] = last
		}
	}
	return spare
}

// Unsettled returns the outbox without its spares.
func (o Outbox) Unsettled() Streams {
	rest := Streams{}
	for id, s := range o.Streams {
		if s.Released = max(s.Released, min(o.Spares.Last[id], s.Made)); s.Released < s.Last {
			rest[id] = s
		}
	}
	return rest
}

func (e Settled) apply(s *step) {
	if len(e.Stable) > 0 && !maps.Equal(s.Spares.Last, s.sparesWith(e.Stable)) {
		s.keepSpares(e.Stable, e.Now)
	}
}

func (s *step) keepSpares(more causal.Clock, now time.Time) {
	next := Spares{s.sparesWith(more), causal.Clock{}}
	for id, last := range next.Last {
		if next.At[id] = s.Spares.At[id]; last > s.Spares.Last[id] || next.At[id] == 0 {
			next.At[id] = uint64(max(now.UnixMilli(), 1))
		}
	}
	s.Spares = next
	s.emit(StoreSpares{})
}

// Pressure is what makes spares go.
type Pressure struct {
	// Heard is when a parent last sent a commit. Spares age only by that, since the members may have been restored
	// meanwhile.
	Heard time.Time
	// Excess is by how many bytes the made operations, which are spares or soon will be, are over their limit.
	Excess int64
	// Cramped says that the disk is nearly full.
	Cramped bool
}

// DueSpares yields the spares that are to be released: the oldest, for as long as they are too old or too many,
// or the disk is nearly full. It passes over any that cannot be read.
func (o Outbox) DueSpares(from Source, p Pressure) iter.Seq[Operation] {
	return func(yield func(Operation) bool) {
		spares, begun := o.Streams.Through(o.LastSpares()), map[causal.Origin]bool{}
		for op, err := range spares.InOrder(from) {
			if err != nil {
				continue
			}
			recent := p.Heard.Sub(time.UnixMilli(max(op.Time, int64(o.Spares.At[op.Label.Origin])))) < spareLife
			if recent && !p.Cramped && p.Excess <= 0 && len(spares)-len(begun) < spareStreamsMax || !yield(op) {
				return
			}
			p.Excess, begun[op.Label.Origin] = p.Excess-op.Bytes(), true
		}
	}
}

// A Scale keeps the size of the made operations, and reads each only once. The zero value has weighed none.
// It is good only while no receipt goes back and no operation is rewritten.
type Scale struct {
	through causal.Clock
	bytes   int64
}

// With returns the scale once it has weighed all the made operations of some streams.
func (w Scale) With(all Streams, from Source) Scale {
	unweighed, made := Streams{}, causal.Clock{}
	for id, s := range all {
		unweighed[id], made[id] = Stream{Released: max(s.Released, w.through[id]), Last: s.Made}, s.Made
	}
	return Scale{made, w.bytes + unweighed.Bytes(from)}
}

// Without returns the scale once an operation has been released.
func (w Scale) Without(op Operation) Scale {
	if w.through.Covers(op.Label) {
		w.bytes -= op.Bytes()
	}
	return w
}

// Bytes returns the size of what has been weighed.
func (w Scale) Bytes() int64 { return w.bytes }
