package protocol

import (
	"math"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// Each summary is read only after the edits that it tells of, so none shows a gap.
func TestAMemberThatReadsItsLinkAtHalfSpeedIsFallingBehindUntilItCatchesUp(t *testing.T) {
	const peer, editBytes, editsEachRound = 2, 100, 1000
	r, its := newRig(t), causal.NewOrigin(peer, 1)
	r.connect(peer, Status{Busy: true}, nil)
	var sentAt time.Duration
	round := func(read time.Duration) {
		edits := int(editsEachRound * read / r.Round)
		r.at, sentAt = r.at.Add(r.Round), sentAt+read
		r.clock[its] += uint64(edits)
		r.step(Applied{Peer: peer, Edits: edits, Bytes: edits * editBytes})
		r.step(Received{peer, Message{Status: r.peers[peer], SentAt: sentAt, Summary: &Summary{Clock: r.clock.Dots()}}})
		r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Received: r.clock[its] * editBytes})
	}
	for range 22 {
		round(r.Round / 2)
	}
	if a := r.Arrears(); !a.Falling || a.Lag < 10*r.Round || math.Abs(a.Needs/(editsEachRound*editBytes)-1) > 0.05 {
		t.Errorf("eleven rounds behind, it says %+v", a)
	}
	for range 11 {
		round(2 * r.Round)
	}
	if a := r.Arrears(); a.Falling || a.Lag != 0 {
		t.Errorf("once it has caught up, it says %+v", a)
	}
}
