package replica

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// ErrOtherLife refuses a context whose dots may stand for other edits here than its reader saw.
var ErrOtherLife = errors.New("the context has seen writes that were lost when a member went back in time: " +
	"read here, and send the context that comes with that")

// marks makes and judges the marks of contexts and sessions. A mark is the head of the last batch that a client
// wrote at the issuer. If the issuer goes back in time and uses those dots again, the mark shows that.
type marks struct {
	r *Replica

	mu       sync.Mutex
	durable  causal.Head
	unsynced []markAt // in the order of the log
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
}

// current returns the mark to issue. Its batch is durable, so no crash can make a sound member refuse it.
func (m *marks) current() causal.Head {
	durable := m.r.reader.durable()
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(m.unsynced) > 0 && m.unsynced[0].position <= durable {
		m.durable, m.unsynced = m.unsynced[0].Head, m.unsynced[1:]
	}
	return m.durable
}

// ofOtherLife reports whether a mark is an own one that the replica lacks, or one whose dot it knows by another hash.
// Either proves a resume if the mark is of the present origin, which then ends.
func (m *marks) ofOtherLife(mark causal.Head) bool {
	if mark.Counter == 0 {
		return false
	}
	r := m.r
	finding := r.heads.Judge(mark)
	other := finding == causal.Forked || finding == causal.Lacked && mark.Origin.Member() == r.opts.Member
	if other && mark.Origin == r.Origin() {
		r.Renew()
	}
	return other
}

// isOnlyLost reports whether the replica lacks a mark's batch, and can have made no other edits under its origin's dots:
// it has none of that origin at all, or the batch was lost with a disk. Such a context is as good here as at any other member.
func (m *marks) isOnlyLost(mark causal.Head) bool {
	r := m.r
	if r.heads.Judge(mark) != causal.Lacked || mark.Origin == r.Origin() {
		return false
	}
	return r.origins.With(r.Clock()).Last(mark.Origin) == 0 || r.opts.Explained != nil && r.opts.Explained(mark.Origin)
}

// check returns ErrOtherLife if some op's context has such a mark. It may read the store, and needs no lock.
func (m *marks) check(ops []Op) error {
	var passed causal.Head // the contexts of one page share their mark
	for _, op := range ops {
		if mark := op.Context.Mark; mark != passed && m.ofOtherLife(mark) && !m.isOnlyLost(mark) {
			return fmt.Errorf("%q: %w", strings.TrimPrefix(op.Key, document.Prefix), ErrOtherLife)
		}
		passed = op.Context.Mark
	}
	return nil
}

// heed ends the present origin if a write's contexts have a dot of it that it has yet to make. It needs the write lock.
func (m *marks) heed(ops []Op) {
	for _, op := range ops {
		m.heedDots(op.Context.Seen)
	}
}

// heedBans is heed for a peer's batch. A context of another life that was taken there bans what this life would write.
func (m *marks) heedBans(b *causal.Batch) {
	for i := range b.Edits {
		for _, ban := range b.Edits[i].Bans {
			m.heedDots(ban.Dots)
		}
	}
}

func (m *marks) heedDots(seen causal.DotSet) {
	if origin := m.r.Origin(); seen.Last(origin) > m.r.history.Last(origin) {
		m.r.Renew()
	}
}
