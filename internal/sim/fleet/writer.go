package fleet

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

// frameBytes is where a frame of edits is cut.
const frameBytes = 16 << 10

// A lane is the sending half of a link.
type lane struct {
	owed              bool // the core has something for it
	paused, toldOwes  bool
	limits            protocol.Limits
	heartbeat, linger time.Duration
	lingersUntil      time.Duration
	frame             []span
	short             []causal.Dot

	credit protocol.Credit
	// behind are the cursors that could not be sent all that there was.
	behind     []*cursor
	replayAt   time.Duration // when its pace lets a replay go on
	frameEdits int32
}

// A cursor is one link's place among one origin's edits.
type cursor struct {
	link         *end
	origin, sent int32
	// replayUntil ends the edits that were old when it was placed.
	replayUntil   int32
	behind, short bool
}

// A writer serves all of a member's links. When idle it sends at once, and when busy after each linger.
type writer struct {
	m       *member
	cursors [][]*cursor // by origin
	// fresh lists the origins that may have something to send, and isFresh marks them.
	fresh   []int32
	isFresh []bool
	due     bool // a flush is on its way
}

func newWriter(m *member) writer {
	return writer{m: m, cursors: make([][]*cursor, m.f.Members), isFresh: make([]bool, m.f.Members)}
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
	w.cursors[origin] = slices.DeleteFunc(w.cursors[origin], func(c *cursor) bool { return c.link == e })
	e.behind = slices.DeleteFunc(e.behind, func(c *cursor) bool { return int(c.origin) == origin })
}

func (w *writer) forget(e *end) {
	for origin := range w.cursors {
		w.unsubscribe(e, origin)
	}
}

func (w *writer) flush() {
	m, f := w.m, w.m.f
	messages := make([]*protocol.Outbound, len(m.links))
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
		} else if w.send(e, messages[i]) {
			if busy = true; e.linger >= 3*m.core.Linger()/2 {
				e.lingersUntil = m.nextMultiple(e.linger) - m.core.Linger()/2
			}
		}
	}
	w.catchUp()
	for _, e := range m.links {
		busy = busy || len(e.behind) > 0 || e.toldOwes
		if owes := len(e.behind) > 0 && !e.paused; owes != e.toldOwes || len(e.short) > 0 {
			e.owed = true
		}
	}
	if w.due = busy; busy {
		next := m.nextMultiple(m.core.Linger())
		if f.Beats {
			next++ // after the beat
		}
		m.doAt(next, w.flush)
	}
}

// send writes what a link has been given, or a ping if one is due, and reports whether there was either.
func (w *writer) send(e *end, out *protocol.Outbound) bool {
	p := &packet{spans: slices.Clone(e.frame)}
	if out != nil && out.Send {
		p.message = &out.Message
	}
	if p.message == nil && len(e.frame) == 0 && w.m.f.now-e.sentAt < e.heartbeat {
		return false
	}
	e.send(p)
	e.frame, e.frameEdits = e.frame[:0], 0
	return true
}

// take does what the core has for a link.
func (w *writer) take(e *end) *protocol.Outbound {
	out := w.m.core.Take(w.m.f.time(), idOf(e.far.m.index))
	e.credit.Obey(out.Limits)
	e.limits = out.Limits
	if out.Receipt != nil {
		e.credit.Hear(out.Receipt)
	}
	w.place(e, out.Cursors, out.Old)
	for _, d := range out.Delivered.Dots() {
		if received, placed := out.Cursors[d.Origin.Member()][d.Origin]; placed {
			e.credit.Inherit(d, received)
		} else {
			e.credit.Acknowledge(d)
		}
		for _, c := range w.cursors[indexOf(d.Origin.Member())] {
			if c.link == e && int32(d.Counter) > c.sent {
				c.sent, c.short = int32(d.Counter), false
				w.offer(c.origin)
			}
		}
	}
	for origin := int32(0); out.Survey != nil && int(origin) < w.m.f.Members; origin++ {
		if has := int32(out.Survey[originOf(int(origin))]); has < w.m.replica.sendable(origin) {
			w.fallsShort(e, origin, has)
		}
	}
	owes := len(e.behind) > 0 && !out.Paused
	w.m.core.NoteOwes(idOf(e.far.m.index), owes)
	out.Send = out.Send || owes != e.toldOwes || len(e.short) > 0
	out.Message.Owes, out.Message.Short = owes, e.short
	e.owed, e.toldOwes, e.short, e.paused, e.heartbeat, e.linger =
		false, owes, nil, out.Paused, out.Heartbeat, out.Linger
	return &out
}

// place sets a link's cursors.
func (w *writer) place(e *end, cursors map[causal.MemberID]causal.Clock, old causal.Clock) {
	if len(cursors) == 0 {
		return
	}
	e.credit.Forget(func(member causal.MemberID) bool { _, changed := cursors[member]; return changed })
	for _, id := range slices.Sorted(maps.Keys(cursors)) {
		origin := indexOf(id)
		if w.unsubscribe(e, origin); cursors[id] != nil {
			c := &cursor{link: e, origin: int32(origin), sent: int32(cursors[id][originOf(origin)])}
			if w.cursors[origin] = append(w.cursors[origin], c); uint64(c.sent) < old[originOf(origin)] {
				c.replayUntil = w.m.replica.sendable(c.origin)
			}
			w.offer(c.origin)
		}
	}
}

// fillFrames gives each link the new edits of the origins in which it is up to date.
func (w *writer) fillFrames() {
	most := int32(max(1, frameBytes/w.m.f.EditBytes))
	for _, origin := range w.fresh {
		w.isFresh[origin] = false
		until := w.m.replica.sendable(origin)
		for _, c := range w.cursors[origin] {
			switch e := c.link; {
			case c.behind || c.short || c.sent >= until:
			case len(e.behind) == 0 && e.frameEdits+until-c.sent <= 4*most && c.sent >= c.replayUntil && w.ready(c):
				w.advance(c, until)
			default:
				c.behind, e.behind = true, append(e.behind, c)
			}
		}
	}
	w.fresh = w.fresh[:0]
}

// ready reports whether a cursor's next edit may be sent now.
func (w *writer) ready(c *cursor) bool {
	e, now := c.link, w.m.f.now
	if e.paused || c.short || e.credit.Stalled() || !e.credit.Allows(originOf(int(c.origin))) {
		return false
	}
	if c.short = w.fallsShort(e, c.origin, c.sent); c.short {
		return false
	}
	replayAt := max(e.replayAt, w.m.nic.repairFreeAt-w.m.core.Linger())
	return c.sent >= c.replayUntil || !e.limits.NoReplay && now >= replayAt
}

// fallsShort reports whether the log lacks the edit that follows so many of an origin's, and tells the peer if so.
func (w *writer) fallsShort(e *end, origin, has int32) bool {
	resumes := w.m.replica.resumes(origin, has)
	if resumes > has {
		e.short = append(e.short, causal.Dot{Origin: originOf(int(origin)), Counter: uint64(resumes)})
	}
	return resumes > has
}

// advance puts a cursor's edits in its link's frame.
func (w *writer) advance(c *cursor, until int32) {
	e, f, edits := c.link, w.m.f, until-c.sent
	e.credit.Spend(causal.Dot{Origin: originOf(int(c.origin)), Counter: uint64(c.sent + 1)}, uint64(until),
		int(edits)*f.creditCost())
	if c.sent < c.replayUntil {
		if e.limits.Pace > 0 {
			c.replayUntil = max(c.replayUntil, until+1)
		}
		e.replayAt = e.credit.Replayed(f.time(), int(edits)).Sub(epoch)
		w.m.nic.spendOnRepair(f, int(edits)*f.EditBytes)
	}
	e.frame, e.frameEdits, c.sent = append(e.frame, span{c.origin, c.sent, until}), e.frameEdits+edits, until
}

// catchUp sends the links that are behind a frame each in turn, until they have no credit or the line has a queue.
func (w *writer) catchUp() {
	m, f := w.m, w.m.f
	queueMax := m.core.Linger()
	links := slices.DeleteFunc(slices.Clone(m.links), func(e *end) bool { return len(e.behind) == 0 })
	f.rand.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	for len(links) > 0 {
		links = slices.DeleteFunc(links, func(e *end) bool {
			if max(m.nic.upFreeAt, m.machine.freeAt) > f.now+queueMax {
				return true
			}
			if w.fillOldest(e); e.frameEdits == 0 {
				return true
			}
			m.machine.charge(f.ReadCost*time.Duration(e.frameEdits) + w.passCost(e))
			return !w.send(e, nil)
		})
	}
}

// passCost is that of passing over all that was made between the first and the last edit of a link's frame.
// So an origin that has drifted apart from the link's others pays for a pass of its own.
func (w *writer) passCost(e *end) time.Duration {
	f, first, last := w.m.f, never, time.Duration(0)
	for _, s := range e.frame {
		edits := f.crews.edits[s.origin]
		first, last = min(first, edits[s.from].made), max(last, edits[s.until-1].made)
	}
	return scale(f.PassCost, f.Rate*(last-first).Seconds())
}

// fillOldest fills a frame in the order in which the edits were made, which stands for the order of the log.
func (w *writer) fillOldest(e *end) {
	f, r := w.m.f, &w.m.replica
	for e.frameEdits == 0 || int(e.frameEdits)*f.EditBytes < frameBytes {
		var oldest *cursor
		e.behind = slices.DeleteFunc(e.behind, func(c *cursor) bool {
			c.behind = !c.short && c.sent < r.sendable(c.origin)
			return !c.behind
		})
		made := func(c *cursor) time.Duration { return f.crews.edits[c.origin][c.sent].made }
		for _, c := range e.behind {
			if (oldest == nil || made(c) < made(oldest)) && w.ready(c) {
				oldest = c
			}
		}
		if oldest == nil {
			return
		}
		const stride = 20 * time.Millisecond
		until, edits := oldest.sent+1, f.crews.edits[oldest.origin]
		most := min(r.sendable(oldest.origin), oldest.sent+int32(frameBytes/f.EditBytes))
		for until < most && edits[until].made < made(oldest)+stride && r.resumes(oldest.origin, until) == until {
			until++
		}
		w.advance(oldest, until)
	}
}
