package engine

import (
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
)

// ErrOtherLife refuses a context whose dots may stand for other edits here than its reader saw.
var ErrOtherLife = errors.New("the context has seen writes that were lost when a member went back in time: " +
	"read here, and send the context that comes with that")

// marks makes and judges the marks of contexts and sessions. A mark is the head of the last batch that a client
// wrote at the issuer. If the issuer goes back in time and uses those dots again, the mark shows that.
type marks struct {
	eng *Engine

	mu       sync.Mutex
	durable  causal.Head
	unsynced []markAt         // in the order of the log
	recent   [256]causal.Head // some of the latest, by their counters, which need no judging
	// ended has the last marks of the origins before that of durable, the latest first.
	ended []causal.Head
	// inherited has the heads of the member's origins from before this start.
	inherited     []causal.Head
	findInherited sync.Once
}

type markAt struct {
	causal.Head
	position uint64
}

// add is told of each client's batch, once that is in the log.
func (m *marks) add(head causal.Head, position uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.unsynced = append(m.unsynced, markAt{head, position})
	m.recent[uint8(head.Counter)] = head
}

// current returns the mark to issue. Its batch is durable, so no crash can make a sound member refuse it.
func (m *marks) current() causal.Head {
	durable := m.eng.durable()
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.unsynced) > 0 && m.unsynced[0].position <= durable {
		if m.durable.Counter > 0 && m.durable.Origin != m.unsynced[0].Origin {
			m.ended = append([]causal.Head{m.durable}, m.ended[:min(len(m.ended), causal.CitationsMax)]...)
		}
		m.durable, m.unsynced = m.unsynced[0].Head, m.unsynced[1:]
	}
	return m.durable
}

// OwnHeads returns heads that cover what clients have durably written at this member, in its latest origins.
func (eng *Engine) OwnHeads() []causal.Head {
	m := &eng.marks
	m.findInherited.Do(func() {
		earlier := eng.Clock().OfMember(eng.opts.Member)
		delete(earlier, eng.Origin())
		m.inherited = eng.heads.Of(earlier)
	})
	m.current()
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Concat([]causal.Head{m.durable}, m.ended, m.inherited)
}

// ofOtherLife reports whether a mark is an own one that the replica lacks, or one whose dot it knows by another hash.
// Either proves a resume if the mark is of the present origin, which then ends. The caller must have entered the engine.
func (m *marks) ofOtherLife(mark causal.Head) bool {
	if mark.Counter == 0 || m.isRecent(mark) {
		return false
	}
	eng := m.eng
	finding := eng.heads.judge(mark)
	other := finding == causal.Forked || finding == causal.Lacked && mark.Origin.Member() == eng.opts.Member
	if other && mark.Origin == eng.Origin() {
		eng.Renew()
	}
	return other
}

func (m *marks) isRecent(mark causal.Head) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.recent[uint8(mark.Counter)] == mark
}

// isOnlyLost reports whether the replica lacks the batch of a context's mark, and can have made no other edits under the own dots that
// the context covers: it has none of their origins at all, or they were lost with a disk. Such a context is as good here as at any other member.
// The mark's origin alone does not tell, since a life that has been reverted may have restarted before it gave the context.
func (m *marks) isOnlyLost(c causal.Context) bool {
	eng := m.eng
	if eng.heads.judge(c.Mark) != causal.Lacked {
		return false
	}
	origins := c.Origins()
	if c.Horizon.Baseline.Counter > 0 {
		baseline, err := eng.Completed(eng.StableFrontier()).Baselines(c.Horizon.Baseline)
		if err != nil {
			return false
		}
		origins = append(origins, baseline.Open...)
	}
	has := eng.origins.With(eng.Clock())
	return !slices.ContainsFunc(origins, func(o causal.Origin) bool { return m.mayHaveReused(o, c.Began, has) })
}

// mayHaveReused reports whether this disk may have given to other edits some dots of an origin that an incarnation had.
func (m *marks) mayHaveReused(o causal.Origin, began uint64, has causal.Cover) bool {
	eng := m.eng
	explained := eng.opts.Explained != nil && eng.opts.Explained(o, began)
	return o == eng.Origin() || o.Member() == eng.opts.Member && has.Last(o) > 0 && !explained
}

// heedBans is heedDots for a peer's batch. A context of another life that was taken there bans what this life would write.
func (m *marks) heedBans(b *causal.Batch) {
	for i := range b.Edits {
		for _, ban := range b.Edits[i].Bans {
			m.heedDots(ban.Dots)
		}
	}
}

// heedDots ends the present origin if a context has a dot of it that it has yet to make. It needs the write lock.
func (m *marks) heedDots(seen causal.DotSet) {
	if origin := m.eng.Origin(); seen.Last(origin) > m.eng.history.Last(origin) {
		m.eng.Renew()
	}
}

// A MarkCheck judges the contexts of one request. Its zero value is ready to use.
type MarkCheck struct {
	passed causal.Head // the contexts of one page share their mark
}

// Check returns ErrOtherLife if a context was issued by a life of this member that has been reverted, or has seen another branch of any origin.
// It returns causal.ErrLacksStable if the issuer had stopped waiting for this member.
// It may read the store, so the caller must have entered the engine.
func (c *MarkCheck) Check(eng *Engine, key string, context causal.Context) error {
	if mark := context.Mark; mark == c.passed || !eng.marks.ofOtherLife(mark) {
		c.passed = mark
	} else if !eng.marks.isOnlyLost(context) {
		return ErrOtherLife
	}
	if eng.isLeftBehind(context) {
		return causal.ErrLacksStable
	} else if eng.citesFork(&context) {
		return ErrOtherLife
	}
	return eng.checkBranches(key, context)
}
