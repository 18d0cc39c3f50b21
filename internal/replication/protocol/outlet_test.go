package protocol

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// Each member gets half of what its three peers send. Only its readers' waits show whether its line or its core is to blame.
func TestOnlyAMemberWhoseReadersAllWaitForBytesTakesItsLineForThin(t *testing.T) {
	const looks, editsEachLook, editBytes = 40 * looksPerRound, 250, 100
	for name, c := range map[string]struct {
		unread causal.MemberID // the peer whose bytes wait for the reader
		every  int             // look that the member is awake for
		thin   bool
	}{
		"a thin line":                     {every: 1, thin: true},
		"a core that is too slow":         {every: 1, unread: 3},
		"a core that is taken for spells": {every: looksPerRound},
	} {
		r, peers := newRig(t), []causal.MemberID{2, 3, 4}
		for _, peer := range peers {
			r.connect(peer, Status{Busy: true}, nil)
		}
		began, made := r.at, causal.Clock{}
		for look := 1; look <= looks; look++ {
			r.at = r.at.Add(r.Round / looksPerRound)
			for _, peer := range peers {
				its := causal.NewOrigin(peer, 1)
				made[its], r.clock[its] = made[its]+2*editsEachLook, r.clock[its]+editsEachLook
				r.step(Applied{Peer: peer, Edits: editsEachLook, Bytes: editsEachLook * editBytes})
				r.step(Received{peer, Message{Status: r.peers[peer], SentAt: r.at.Sub(began) / 2, Summary: &Summary{Clock: made.Dots()}}})
			}
			if look%c.every == 0 {
				r.step(Tick{Silence: func(causal.MemberID) time.Duration { return 0 }, Traffic: func(peer causal.MemberID) Traffic {
					if peer == c.unread {
						return Traffic{}
					}
					return Traffic{Waited: r.at.Sub(began)}
				}})
			}
			if look%looksPerRound == 0 {
				r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Received: r.clock.Total() * editBytes})
			}
		}
		if !r.Arrears().Falling || r.outlet.thin() != c.thin {
			t.Errorf("with %s, thin is %t, and the arrears are %+v", name, r.outlet.thin(), r.Arrears())
		}
	}
}
