package protocol

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// Each member gets half of what its three peers send. Only bytes that queue while its readers wait show that its line
// is to blame.
func TestOnlyAMemberWhoseBytesQueueOnTheWayTakesItsLineForThin(t *testing.T) {
	const looks, editsEachLook, editBytes = 40 * looksPerRound, 250, 100
	for name, c := range map[string]struct {
		queued, unread bool // the peers say that their bytes are held up; those wait for the readers
		every          int  // look that the member is awake for
		thin           bool
	}{
		"a thin line":                     {every: 1, queued: true, thin: true},
		"peers that are late themselves":  {every: 1},
		"a core that is too slow":         {every: 1, queued: true, unread: true},
		"a core that is taken for spells": {every: looksPerRound, queued: true},
	} {
		r, peers := newRig(t), []causal.MemberID{2, 3, 4}
		for _, peer := range peers {
			r.connect(peer, Status{Busy: true, Queued: c.queued}, nil)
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
					traffic := Traffic{Received: uint64(look * editsEachLook * editBytes)}
					if !c.unread {
						traffic.Waited = r.at.Sub(began)
					}
					return traffic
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
