package transport

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
)

// lostBytesMin is how much must be unacknowledged, when a connection ends, to be more than its last words.
const lostBytesMin = 4 << 10

// An uplink is what a member's connections have shown of the line that they share.
type uplink struct {
	// serving ends when the member stops taking calls.
	serving atomic.Pointer[context.Context]

	mu   sync.Mutex
	open map[*wire]causal.MemberID // those that are secure
	// suspect has when a connection to each peer ended with much on the line, until a window has grown out.
	suspect  map[causal.MemberID]time.Time
	patience map[causal.MemberID]*patience
}

// add is told of a connection whose handshake is over, and returns its window. Only one to a suspect, or to a slow peer, has any.
func (u *uplink) add(w *wire, peer causal.MemberID) window {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.open == nil {
		u.open, u.suspect = map[*wire]causal.MemberID{}, map[causal.MemberID]time.Time{}
	}
	if u.open[w] = peer; !u.suspect[peer].IsZero() || w.patience.slow() {
		return window{bytes: windowFirst}
	}
	return window{}
}

// remove is told of a connection that is about to be closed.
func (u *uplink) remove(w *wire) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if peer, open := u.open[w]; open && unacknowledged(w.Conn) >= lostBytesMin {
		u.suspect[peer] = time.Now()
	}
	delete(u.open, w)
}

// clear is told of a connection that needs its window no more. That also clears the peers which became suspect together with its own:
// their loss was this member's line's, and an idle link would never grow out of its window.
func (u *uplink) clear(w *wire) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if lost, suspect := u.suspect[u.open[w]]; suspect {
		maps.DeleteFunc(u.suspect, func(_ causal.MemberID, at time.Time) bool { return at.Sub(lost).Abs() <= w.timeout/queueShare })
	}
}

// patienceWith returns what is borne from a peer.
func (u *uplink) patienceWith(peer causal.MemberID) *patience {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.patience == nil {
		u.patience = map[causal.MemberID]*patience{}
	}
	if u.patience[peer] == nil {
		u.patience[peer] = new(patience)
	}
	return u.patience[peer]
}

func (u *uplink) anySlow() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, p := range u.patience {
		if p.slow() {
			return true
		}
	}
	return false
}
