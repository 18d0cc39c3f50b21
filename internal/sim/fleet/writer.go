package fleet

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
)

// lanes is the sending half of a link.
type lanes struct {
	owed              bool // the core has something for it
	paused            bool
	heartbeat, linger time.Duration
	lingersUntil      time.Duration
	frame             []span
	catchUp           *catchUp
}

// A subscriber is a link that wants an origin's edits in its live lane.
type subscriber struct {
	link *end
	has  int32
}

// A writer serves all of a member's links. When idle it sends at once, and when busy after each linger.
type writer struct {
	m           *member
	subscribers [][]subscriber // by origin
	// fresh lists the origins that may have something to send, and isFresh marks them.
	fresh   []int32
	isFresh []bool
	due     bool // a flush is on its way
}

func newWriter(m *member) writer {
	return writer{m: m, subscribers: make([][]subscriber, m.f.Members), isFresh: make([]bool, m.f.Members)}
}

func (w *writer) offer(origin int32) {
	if !w.isFresh[origin] {
		w.isFresh[origin], w.fresh = true, append(w.fresh, origin)
		w.wake()
	}
}

func (w *writer) wake() {
	if !w.due {
		w.due = true
		w.m.doAt(w.m.f.now, w.flush)
	}
}

func (w *writer) unsubscribe(e *end, origin int) {
	w.subscribers[origin] = slices.DeleteFunc(w.subscribers[origin], func(s subscriber) bool { return s.link == e })
}

func (w *writer) forget(e *end) {
	for origin := range w.subscribers {
		w.unsubscribe(e, origin)
	}
}

func (w *writer) flush() {
	m, f := w.m, w.m.f
	messages := make([]*protocol.Message, len(m.links))
	for i, e := range m.links {
		if e.owed && e.lingersUntil <= f.now {
			messages[i] = w.take(e)
		}
	}
	busy := len(w.fresh) > 0
	w.fillFrames()
	for i, e := range m.links {
		if e.lingersUntil > f.now {
			busy = true
		} else if messages[i] != nil || len(e.frame) > 0 || f.now-e.sentAt >= e.heartbeat {
			e.send(&packet{message: messages[i], spans: slices.Clone(e.frame)})
			if e.frame, busy = e.frame[:0], true; e.linger >= 3*m.core.Linger()/2 {
				e.lingersUntil = m.nextMultiple(e.linger) - m.core.Linger()/2
			}
		}
	}
	if w.due = busy; busy {
		m.doAt(m.nextMultiple(m.core.Linger()), w.flush)
	}
}

// take does what the core has for a link, and returns the message for it, if any.
func (w *writer) take(e *end) *protocol.Message {
	out := w.m.core.Take(w.m.f.time(), idOf(e.far.m.index))
	for _, id := range slices.Sorted(maps.Keys(out.Live)) {
		origin := indexOf(id)
		if w.unsubscribe(e, origin); out.Live[id] == nil {
			continue
		}
		if has := int32(out.Live[id][originOf(origin)]); w.m.replica.isRecent(origin, has) {
			w.subscribers[origin] = append(w.subscribers[origin], subscriber{e, has})
			w.offer(int32(origin))
		} else if !out.Paused {
			out.Message.Gap, out.Send = true, true
		}
	}
	if e.paused && !out.Paused {
		for origin := range w.subscribers {
			w.offer(int32(origin))
		}
	}
	e.owed, e.paused, e.heartbeat, e.linger = false, out.Paused, out.Heartbeat, out.Linger
	if out.Serve != nil {
		e.catchUp = newCatchUp(e, out.Serve, out.Refused)
	}
	if e.catchUp != nil {
		e.catchUp.grant(out.Grant)
	}
	if !out.Send {
		return nil
	}
	return &out.Message
}

func (w *writer) fillFrames() {
	for _, origin := range w.fresh {
		w.isFresh[origin] = false
		until := w.m.replica.sendable(origin)
		for i := range w.subscribers[origin] {
			s := &w.subscribers[origin][i]
			if s.has < until && !s.link.paused {
				s.link.frame, s.has = append(s.link.frame, span{origin, s.has, until}), until
			}
		}
	}
	w.fresh = w.fresh[:0]
}
