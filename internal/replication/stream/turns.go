package stream

import (
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
)

const (
	// largeBytes is from where a batch is large: more than a frame is cut at.
	largeBytes = FrameBytes
	// slowMax is how many slow frames make the next wait. One alone may be its peer's fault.
	slowMax = 2
)

// Turns keeps a member's large batches from starving each other. A batch is one frame, and part of a frame is worth nothing.
// On a slow line many at once silence each other's links, which are then dropped, and all begin again for ever.
// So a peer whose link has failed under one waits for its turn, and the first to get the batch pass it on.
// No other peer waits, except for [Turn.lineFree]. It is safe for concurrent use.
type Turns struct {
	round time.Duration

	mu     sync.Mutex
	failed map[causal.MemberID]bool // until a large frame has gone quickly
	slowAt map[*Turn]time.Time      // of the frames on their way
	// lineHolder is sending a large value, and has the line to itself until lineUntil. It is nil if no link is.
	lineHolder *Turn
	lineUntil  time.Time
}

// NewTurns returns one member's. A frame is slow once it has taken a round.
func NewTurns(round time.Duration) *Turns {
	return &Turns{round: round, failed: map[causal.MemberID]bool{}, slowAt: map[*Turn]time.Time{}}
}

// A Turn is one lane's place among the Turns.
type Turn struct {
	turns *Turns
	peer  causal.MemberID
	began time.Time // zero unless it has been taken
}

// For returns the Turn of a new lane.
func (t *Turns) For(peer causal.MemberID) *Turn { return &Turn{turns: t, peer: peer} }

// take reports whether a batch of so many bytes may go in the next frame.
func (t *Turn) take(bytes int) bool {
	if bytes < largeBytes || !t.began.IsZero() {
		return true
	}
	all, now := t.turns, time.Now()
	all.mu.Lock()
	defer all.mu.Unlock()
	slowAt := now.Add(all.round)
	if all.failed[t.peer] {
		if slowAt = now; all.slow(now) >= slowMax {
			return false
		}
	}
	t.began, all.slowAt[t] = now, slowAt
	return true
}

func (t *Turns) slow(now time.Time) (frames int) {
	for _, at := range t.slowAt {
		if !at.After(now) {
			frames++
		}
	}
	return frames
}

// Sent must be told how the sending of each frame ended.
func (t *Turn) Sent(err error) {
	if t.began.IsZero() {
		return
	}
	defer t.end()
	all := t.turns
	all.mu.Lock()
	defer all.mu.Unlock()
	if err != nil {
		all.failed[t.peer] = true
	} else if time.Since(t.began) < all.round && all.slow(time.Now()) <= 1 { // or only the socket may have taken it
		delete(all.failed, t.peer)
	}
}

func (t *Turn) end() {
	t.turns.mu.Lock()
	defer t.turns.mu.Unlock()
	if delete(t.turns.slowAt, t); t.turns.lineHolder == t {
		t.turns.lineHolder = nil
	}
	t.began = time.Time{}
}
