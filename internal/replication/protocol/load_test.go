package protocol

import (
	"maps"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// hearLate sends messages that have waited for some time.
func (r *rig) hearLate(wait time.Duration, peers ...causal.MemberID) {
	for _, peer := range peers {
		r.step(Received{peer, Message{Status: r.peers[peer], SentAt: r.at.Sub(r.link(peer).opened) - wait}})
	}
}

// queueFor plays some rounds with a full core, in which every message waits for some time.
func (r *rig) queueFor(wait time.Duration, rounds int) {
	for range rounds {
		r.at = r.at.Add(r.Round)
		r.hearLate(wait, slices.Sorted(maps.Keys(r.peers))...)
		r.step(Round{Round: stability.Round{Clock: causal.Clock{}}, Spare: 0})
	}
}

func TestASaturatedMemberSendsSeldomButOnLinksThatWaitForItsCredit(t *testing.T) {
	r := relayed(t)
	r.queueFor(2*r.LateAfter, 1)
	if linger := r.Take(r.at, near).Linger; linger <= r.LingerMax {
		t.Errorf("the linger is %s", linger)
	}
	r.owing[near] = true
	if r.hear(near, Message{}); r.Take(r.at, near).Linger > r.LingerMax {
		t.Error("its acknowledgements have the longest linger")
	}
}

func TestAFullCoreShedsItsRelayingOnlyWhileItsMessagesWait(t *testing.T) {
	r := relayed(t)
	sheds := func() bool { return r.told[near].Load >= r.Overloaded }
	if r.queueFor(r.WaitMin, 20); sheds() {
		t.Error("it sheds though it is prompt")
	}
	if r.queueFor(r.WaitMax, 1); !sheds() {
		t.Error("it relays though its messages wait")
	}
	if r.queueFor(0, int(r.Calm/r.Round)); !sheds() {
		t.Error("it relays again too soon")
	}
	if r.queueFor(0, 2*int(r.Calm/r.Round)); sheds() {
		t.Error("it never relays again")
	}
}
