package fleet

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
)

// A catchUp serves one subscription in a link's catch-up lane. It sends edits in the
// order in which they were made, which like a log's puts each after what it replaces.
type catchUp struct {
	link          *end
	id            uint64
	left          []span
	upTo          time.Duration // all that was made before has been sent
	sent, credit  uint64
	refused, busy bool
}

func newCatchUp(e *end, s *protocol.Subscription, refused bool) *catchUp {
	c := &catchUp{link: e, id: s.ID, refused: refused}
	for _, d := range s.Until.Dots() {
		origin := int32(indexOf(d.Origin.Member()))
		if from, until := int32(s.From[d.Origin]), min(int32(d.Counter), e.m.replica.sendable(origin)); from < until && !refused {
			c.left = append(c.left, span{origin, from, until})
		}
	}
	return c
}

func (c *catchUp) grant(g protocol.Grant) {
	if c.credit = max(c.credit, g.Edits); g.Cancel {
		c.left = nil
	}
	if !c.busy {
		c.busy = true
		c.link.m.do(c.serve)
	}
}

// serve sends a frame, and comes back when that has had its share of the link.
func (c *catchUp) serve() {
	e, m, f := c.link, c.link.m, c.link.m.f
	if c.busy = false; !e.isLink() || e.catchUp != c || len(c.left) > 0 && c.sent >= c.credit {
		return
	}
	p := &packet{id: c.id, spans: c.fill(), refused: c.refused}
	p.last = len(c.left) == 0
	bytes := e.send(p)
	m.nic.repaired += int64(bytes)
	m.nic.repairFreeAt = max(m.nic.repairFreeAt, f.now) + scale(time.Second, float64(bytes)/m.nic.repairRate)
	if p.last {
		e.catchUp = nil
		m.step(protocol.Served{Peer: idOf(e.far.m.index), ID: c.id})
	} else {
		c.busy = true
		m.doAt(m.nic.repairFreeAt, c.serve)
	}
}

// fill returns the next frame's edits.
func (c *catchUp) fill() (spans []span) {
	const frameBytes, stride = 64 << 10, 10 * time.Millisecond
	f := c.link.m.f
	for limit := min(c.credit, c.sent+uint64(frameBytes/f.EditBytes)); len(c.left) > 0 && c.sent < limit; {
		for i := range c.left {
			s := &c.left[i]
			from := s.from
			for ; s.from < s.until && c.sent < limit && f.crews.edits[s.origin][s.from].made < c.upTo; s.from++ {
				c.sent++
			}
			if s.from > from {
				spans = append(spans, span{s.origin, from, s.from})
			}
		}
		if c.left = slices.DeleteFunc(c.left, func(s span) bool { return s.from == s.until }); c.sent < limit {
			c.upTo += stride
		}
	}
	return spans
}
