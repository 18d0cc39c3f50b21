package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
)

func TestTwoNeighboursWhoseCallsHangDoNotTakeTurnsAtBeingAskedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gossip{Options: Options{Round: time.Second}, links: map[causal.MemberID]*link{1: {peer: 1}, 2: {peer: 2}, 3: {peer: 3}}}
		for _, peer := range []causal.MemberID{1, 2} {
			began := time.Now()
			time.Sleep(2 * failedRounds * g.Round)
			g.noteFailedReplay(peer, began, context.DeadlineExceeded)
			time.Sleep(g.Round)
		}
		for peer, l := range g.links {
			if last := g.askedLast(l, time.Now()); last != (peer != 3) {
				t.Errorf("%d is asked last: %t", peer, last)
			}
		}
		if time.Sleep(failedRounds * g.Round); g.askedLast(g.links[1], time.Now()) {
			t.Error("a failure is never forgotten")
		}
	})
}
