package protocol

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// subscribedAt returns the peers at which the core has subscribed to a member's edits.
func (r *rig) subscribedAt(member causal.MemberID) (peers []causal.MemberID) {
	for _, l := range r.links {
		if l.subscribed[member].edits {
			peers = append(peers, l.peer)
		}
	}
	return peers
}

const near, far, origin = 2, 3, 9

// relayed is a member that takes an origin's edits over a steady link from near, and could from far.
func relayed(t *testing.T) *rig {
	r := newRig(t)
	for peer, hops := range []int{near: 1, far: 2} {
		if hops > 0 {
			r.connect(causal.MemberID(peer), Status{Busy: true}, nil)
			r.hear(causal.MemberID(peer), Message{Distances: []Distance{{origin, hops}}})
		}
	}
	r.pass(r.Round / 4)
	r.step(Applied{Peer: near, Batches: 2 * r.SteadyBatches})
	r.pass(r.Round)
	return r
}

// silence lets a tick pass, at which near has been silent for so long.
func (r *rig) silence(d time.Duration) {
	r.at = r.at.Add(r.HedgeTick)
	r.step(Tick{Silence: func(peer causal.MemberID) time.Duration { return map[causal.MemberID]time.Duration{near: d}[peer] }})
}

func TestASilentLinkIsHedgedOnlyUntilItSpeaksAgain(t *testing.T) {
	r := relayed(t)
	tolerated := r.SilentAfter + r.Linger()
	for _, c := range []struct {
		silence time.Duration
		want    []causal.MemberID
	}{
		{tolerated, []causal.MemberID{near}},
		{tolerated + 1, []causal.MemberID{near, far}},
		{2 * tolerated, []causal.MemberID{near, far}},
		{0, []causal.MemberID{near}},
		{tolerated + 1, []causal.MemberID{near, far}},
	} {
		r.silence(c.silence)
		if got := r.subscribedAt(origin); !slices.Equal(got, c.want) {
			t.Fatalf("after a silence of %s it takes the edits from %v, want %v", c.silence, got, c.want)
		}
	}
}

func TestLinksThatFallSilentTogetherAreNotHedgedAtEachOther(t *testing.T) {
	const furthest = 4
	r := relayed(t)
	r.connect(furthest, Status{Busy: true}, nil)
	r.hear(furthest, Message{Distances: []Distance{{origin, 3}}})
	for _, peer := range []causal.MemberID{near, far} {
		r.step(Applied{Peer: peer, Batches: 2 * r.SteadyBatches})
	}
	r.pass(r.Round)
	tolerated := r.SilentAfter + r.Linger()
	r.step(Tick{Silence: func(peer causal.MemberID) time.Duration {
		return map[causal.MemberID]time.Duration{near: tolerated + 1, far: tolerated - r.Linger()}[peer]
	}})
	if got := r.subscribedAt(origin); !slices.Equal(got, []causal.MemberID{near, furthest}) {
		t.Errorf("it takes the edits from %v", got)
	}
}

func TestAPeerWhoseMessagesQueueIsAvoidedAsARelayForAWhile(t *testing.T) {
	r := relayed(t)
	r.at = r.at.Add(r.Round / looksPerRound)
	r.step(Received{near, Message{Status: r.peers[near], SentAt: r.at.Sub(r.link(near).opened) - r.LateAfter*3/2}})
	r.silence(0)
	if got := r.subscribedAt(origin); !slices.Equal(got, []causal.MemberID{far}) || !slices.Equal(r.subscribedAt(near), []causal.MemberID{near}) {
		t.Errorf("it takes the relayed edits from %v, and the peer's own from %v", got, r.subscribedAt(near))
	}
	if r.pass(r.Calm + r.Round); !slices.Equal(r.subscribedAt(origin), []causal.MemberID{near}) {
		t.Errorf("once all is calm it takes the edits from %v", r.subscribedAt(origin))
	}
}

func TestOnlyALongSilenceChangesARouteWhileEditsQueueAllAround(t *testing.T) {
	for _, c := range []struct {
		around, near Load
		silence      time.Duration
		want         causal.MemberID
	}{
		{0, 0, time.Second, far},
		{0, Saturated - 1, 0, far},
		{Saturated, 0, time.Second, near},
		{Saturated, Saturated - 1, 0, near},
		{Saturated, 0, 4 * time.Second, far},
	} {
		r := relayed(t)
		for _, peer := range []causal.MemberID{4, 5} {
			r.connect(peer, Status{Busy: true, Load: c.around}, nil)
		}
		r.pass(r.Round / looksPerRound)
		r.peers[near] = Status{Busy: true, Load: c.near}
		r.hear(near, Message{})
		r.at = r.at.Add(r.Round / looksPerRound)
		r.silence(c.silence)
		if route, _ := r.routes.To(origin); route.Via != c.want {
			t.Errorf("%+v: the route is by %d", c, route.Via)
		}
	}
}

func (r *rig) fillCores() {
	for range 12 {
		r.step(Round{Round: stability.Round{Clock: causal.Clock{}}, Spare: 0})
	}
}

func TestAMemberWhoseCoresAreFullDoesNotHedge(t *testing.T) {
	r := relayed(t)
	r.fillCores()
	if r.silence(3 * r.SilentAfter); len(r.subscribedAt(origin)) != 1 {
		t.Errorf("it takes the edits from %v", r.subscribedAt(origin))
	}
}

func TestHedgesStopOnceTheyHaveHadTheirShareAndWhileTheMemberIsBehind(t *testing.T) {
	r := relayed(t)
	hedges := func() bool {
		r.silence(0)
		r.silence(3 * r.SilentAfter)
		return len(r.subscribedAt(origin)) == 2
	}
	const excess = 100
	if r.step(Applied{Peer: far, Edits: r.HedgeBurst + excess, Duplicates: r.HedgeBurst + excess}); hedges() {
		t.Error("it hedges beyond its share")
	}
	if r.step(Applied{Peer: near, Edits: int(excess/r.HedgeShare) + 1}); !hedges() {
		t.Error("it does not hedge, though enough edits have since come once")
	}
	if r.connect(4, Status{}, outage(100_000)); hedges() {
		t.Error("it hedges while it is behind")
	}
}

func TestOnlyALinkWithAnOverloadedEndLingersLonger(t *testing.T) {
	const sound, overloaded = 2, 3
	r := newRig(t)
	r.LingerPerMember = r.LingerMax // as in a large cluster
	r.FrameEdits = 0                // and a busy one
	for peer := range causal.MemberID(4) {
		r.connect(sound+peer, Status{}, nil)
	}
	r.connect(overloaded, Status{Load: r.Overloaded}, nil)
	stretch := func(peer causal.MemberID) int { return int(r.Take(r.at, peer).Linger / r.Linger()) }
	if stretch(sound) != 1 || stretch(overloaded) != r.LingerStretch {
		t.Errorf("the lingers are %d and %d times the usual", stretch(sound), stretch(overloaded))
	}
	r.fillCores()
	r.queueFor(50*time.Millisecond, 2)
	if r.queueFor(0, 5); stretch(sound) != r.LingerStretch {
		t.Errorf("while it is overloaded, the linger is %d times the usual", stretch(sound))
	}
}

func TestAPeerThatFailsTwiceIsAvoidedAsARelayUntilItHasBeenSoundForLong(t *testing.T) {
	r := relayed(t)
	r.dialer.neighbours = append(r.dialer.neighbours, near)
	for failures, want := range []causal.MemberID{near, far} {
		r.at = r.at.Add(r.Round / looksPerRound)
		r.silence(time.Second)
		r.pass(r.Calm + r.Round)
		got, own := r.subscribedAt(origin), r.subscribedAt(near)
		if !slices.Equal(got, []causal.MemberID{want}) || !slices.Equal(own, []causal.MemberID{near}) {
			t.Errorf("after %d failures it takes the relayed edits from %v, and the peer's own from %v", failures+1, got, own)
		}
	}
	if r.pass(r.FlapWindow); !slices.Equal(r.subscribedAt(origin), []causal.MemberID{near}) {
		t.Errorf("long afterwards it takes the edits from %v", r.subscribedAt(origin))
	}
}
