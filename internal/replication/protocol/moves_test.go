package protocol

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

var originsEdits = causal.NewOrigin(origin, 1)

// sourceOf returns the one peer that is asked for a member's edits, or zero.
func (r *rig) sourceOf(member causal.MemberID) causal.MemberID {
	r.t.Helper()
	peers := append(r.subscribedAt(member), 0)
	if len(peers) > 2 {
		r.t.Fatalf("it takes the edits of %d from %v", member, peers)
	}
	return peers[0]
}

// returned is a member whose links to six peers have come back. Each offers a route to the two other members.
func returned(t *testing.T, gap causal.Clock) *rig {
	r := newRig(t)
	for peer := causal.MemberID(2); peer <= 7; peer++ {
		r.peers[peer] = Status{}
		r.step(LinkUp{Peer: peer})
		r.hear(peer, Message{Summary: &Summary{Clock: gap.Dots()}, Distances: []Distance{{peer, 0}, {8, 1}, {9, 1}}})
	}
	return r
}

// fallShort has a peer say that its log lacks the next edit of every origin that it is asked for.
func (r *rig) fallShort(peer causal.MemberID) {
	var short []causal.Dot
	for _, d := range r.link(peer).ahead.Dots() {
		if r.link(peer).subscribed[d.Origin.Member()].edits {
			short = append(short, d)
		}
	}
	r.hear(peer, Message{Short: short})
}

// ahead has a peer say that it has so many of the origin's edits.
func (r *rig) ahead(peer causal.MemberID, edits uint64) {
	r.hear(peer, Message{Summary: &Summary{Clock: []causal.Dot{{Origin: originsEdits, Counter: edits}}}})
}

func TestAMemberThatIsBehindShunsNoLinkForItsQueue(t *testing.T) {
	r := relayed(t)
	queue := func() causal.MemberID {
		r.at = r.at.Add(r.Round / looksPerRound * 2)
		r.step(Received{near, Message{SentAt: r.at.Sub(r.link(near).opened) - 2*r.LateAfter}})
		r.step(Tick{Silence: func(causal.MemberID) time.Duration { return 0 }})
		return r.source(origin)
	}
	if queue() != far {
		t.Fatal("a current member keeps to a link that is held up")
	}
	if r.standing.owed[0], r.standing.lagging = outage(1000), true; queue() != near {
		t.Error("it shuns that link still")
	}
}

func TestAMemberThatIsFarBehindTakesEachMembersEditsByItsRouteAndGoesOnRelaying(t *testing.T) {
	gap := outage(100_000)
	r := returned(t, gap)
	for member := causal.MemberID(2); member <= rigMembers; member++ {
		if route, _ := r.Route(member); r.sourceOf(member) != route.Via {
			t.Errorf("it takes the edits of %d from %d, and their route is by %d", member, r.sourceOf(member),
				route.Via)
		}
	}
	r.hear(2, Message{Interests: []Interest{{Member: 3, Edits: true}}})
	if out := r.log[len(r.log)-1].(Outbound); out.Paused || out.Cursors[3] == nil || !r.told[2].Behind ||
		!r.CatchingUp() {
		t.Errorf("it serves a subscriber with %+v", out)
	}
	r.clock = gap.Clone()
	if r.pass(r.Round); r.CatchingUp() || r.told[2].Behind {
		t.Error("it is level, and says that it is behind")
	}
}

func TestARelayThatIsBehindIsALastResortAndOneThatCannotDeliverIsNone(t *testing.T) {
	r := relayed(t)
	for _, c := range []struct {
		near, far Status
		want      causal.MemberID
	}{
		{Status{Behind: true}, Status{}, far},
		{Status{Behind: true}, Status{Behind: true}, near},
		{Status{Behind: true}, Status{Phase: ReceivingDelta}, near},
		{Status{Phase: Halted}, Status{Phase: Refused}, 0},
	} {
		r.peers[near], r.peers[far] = c.near, c.far
		if r.pass(r.Round / looksPerRound); r.sourceOf(origin) != c.want {
			t.Errorf("%+v: the edits come from %d", c, r.sourceOf(origin))
		}
	}
}

func TestAnOriginThatStandsStillMovesToANeighbourThatIsAheadAndThenBack(t *testing.T) {
	r := relayed(t)
	r.ahead(far, 50)
	if r.pass(r.Round); r.sourceOf(origin) != near {
		t.Fatal("it has moved, though the edits may be on their way")
	}
	if r.pass(r.Round); r.sourceOf(origin) != far || !r.CatchingUp() {
		t.Fatalf("it takes the edits from %d", r.sourceOf(origin))
	}
	r.clock[originsEdits] = 50
	if r.pass(r.Round); r.sourceOf(origin) != near || r.CatchingUp() {
		t.Errorf("once it has them, it takes the edits from %d", r.sourceOf(origin))
	}
}

func TestEditsThatAreParkedOrInTheSourcesQueueAreNotAskedForAgain(t *testing.T) {
	for name, c := range map[string]struct {
		parked, working, dropped bool
		rounds                   int
		want                     causal.MemberID
	}{
		"parked":                          {parked: true, rounds: 40, want: near},
		"in a queue":                      {working: true, rounds: 25, want: near},
		"in a queue for too long":         {working: true, rounds: 31, want: far},
		"dropped":                         {working: true, dropped: true, rounds: 2, want: far},
		"at a source that sends no frame": {rounds: 2, want: far},
	} {
		r := relayed(t)
		r.ahead(near, 50)
		r.ahead(far, 50)
		if r.owing[near] = true; c.parked {
			r.parked = causal.Clock{originsEdits: 50}
		}
		for range c.rounds * looksPerRound {
			if c.working {
				r.step(Applied{Peer: near, Edits: 1, Dropped: c.dropped})
			}
			r.pass(r.Round / looksPerRound)
		}
		if r.sourceOf(origin) != c.want || c.want == near && r.placed[far] > 1 {
			t.Errorf("%s: they are asked of %d", name, r.sourceOf(origin))
		}
	}
}

func TestACursorIsPlacedAfterTheEditsThatAreParked(t *testing.T) {
	r := relayed(t)
	r.clock[originsEdits], r.parked = 10, causal.Clock{originsEdits: 30}
	r.step(LinkDown{near})
	if from := r.told[far].From; !slices.Equal(from, r.parked.Dots()) {
		t.Errorf("it asks for what follows %v", from)
	}
}

func TestAStateDeltaIsAskedForOnlyOnceEveryLogThatIsAheadHasFallenShort(t *testing.T) {
	r := returned(t, causal.Clock{originsEdits: 50})
	tried := map[causal.MemberID]bool{}
	for len(r.deltas) == 0 && !tried[r.sourceOf(origin)] {
		tried[r.sourceOf(origin)] = true
		r.fallShort(r.sourceOf(origin))
	}
	called := slices.ContainsFunc(r.log[len(r.log)-len(r.links)-2:], func(entry any) bool {
		ready, _ := entry.(Ready)
		return slices.Contains(ready.Dial, origin)
	})
	if len(tried) != len(r.links) || !called || len(r.deltas) > 0 {
		t.Errorf("it tried the logs of %v, called the author: %t, and began %v", slices.Sorted(maps.Keys(tried)),
			called, r.deltas)
	}
	if r.pass(time.Duration(r.LagRounds+1) * r.Round); len(r.deltas) != 1 {
		t.Errorf("the author cannot be called, and it has begun %v", r.deltas)
	}
}

func TestEditsThatNoLogAheadHoldsAreAwaitedFromNeighboursThatLackThemTooWhileAnyCome(t *testing.T) {
	r := relayed(t)
	r.ahead(near, 500)
	if r.fallShort(near); r.sourceOf(origin) != far {
		t.Fatalf("it asks %d", r.sourceOf(origin))
	}
	for range 20 {
		r.clock[originsEdits] += 10
		if r.pass(r.Round); len(r.deltas) > 0 || r.sourceOf(origin) != far {
			t.Fatalf("it asks %d, and has begun %v", r.sourceOf(origin), r.deltas)
		}
	}
	if r.pass(time.Duration(r.LagRounds+2) * r.Round); len(r.deltas) != 1 {
		t.Errorf("the edits have stopped, and it has begun %v", r.deltas)
	}
}

func TestEditsThatNoLogAheadHoldsAreNotAwaitedWhileTheyComeMoreSlowlyThanTheyAreMade(t *testing.T) {
	r := relayed(t)
	r.ahead(near, 500)
	r.fallShort(near)
	for round := range uint64(r.LagRounds + 5) {
		r.clock[originsEdits] += 10
		r.ahead(near, 500+20*round)
		r.pass(r.Round)
	}
	if len(r.deltas) != 1 {
		t.Errorf("it loses ground, and has begun %v", r.deltas)
	}
}

func TestAMemberLeavesASourceWithAQueueOnlyOnceThatHasSentItsLast(t *testing.T) {
	r := relayed(t)
	r.owing[near], r.peers[near] = true, Status{Behind: true, Limits: Limits{Room: r.RoomMin}}
	r.step(Applied{Peer: near, Edits: 1})
	if r.hear(near, Message{}); r.sourceOf(origin) != 0 {
		t.Fatalf("it asks %d for edits that may be on their way", r.sourceOf(origin))
	}
	r.clock[originsEdits] = 70
	if r.hear(near, Message{Ended: []causal.MemberID{origin}}); r.sourceOf(origin) != far ||
		!slices.Equal(r.told[far].From, r.clock.Dots()) {
		t.Errorf("it asks %d for what follows %v", r.sourceOf(origin), r.told[far].From)
	}
}

func TestAPeerThatWithholdsItsStateDeltaIsAskedForItsLogAndEverLessOften(t *testing.T) {
	const rounds = 200
	r := newRig(t)
	r.connect(2, Status{}, outage(100_000))
	for answered := 0; r.at.Before(time.Unix(1e9, 0).Add(rounds * r.Round)); r.pass(r.Round / looksPerRound) {
		if r.fallShort(2); answered < len(r.deltas) {
			answered++
			r.step(DeltaEnded{Sender: 2, Failed: true, Withheld: true, Speed: math.Inf(1)})
		}
		if r.Phase() != Live || r.sourceOf(2) != 2 {
			t.Fatal("it has stopped taking what that log does hold")
		}
	}
	if len(r.deltas) < 10 || len(r.deltas) > rounds/3 {
		t.Errorf("it asked for %d state deltas", len(r.deltas))
	}
}

func TestASpoolIsFedByTheSameCursorsWhichMoveIfALogFallsShort(t *testing.T) {
	r, spooled := relayed(t), causal.Clock{originsEdits: 100}
	r.ahead(near, 500)
	r.ahead(far, 500)
	r.step(DeltaBegan{Sender: 4})
	r.step(Spooling{Clock: spooled.Clone, Moved: spooled})
	fedBy := func(peer causal.MemberID) {
		t.Helper()
		if told := r.told[peer]; r.sourceOf(origin) != peer || !told.Spooling ||
			!slices.Equal(told.From, spooled.Dots()) {
			t.Fatalf("it takes the edits from %d, and has told %d %+v", r.sourceOf(origin), peer, told)
		}
	}
	fedBy(near)
	r.fallShort(near)
	fedBy(far)
	r.clock[originsEdits] = 80 // the spool has not been delivered
	r.step(DeltaInstalled{})
	if r.step(Spooling{Moved: spooled}); r.told[far].Spooling || !slices.Equal(r.told[far].From, r.clock.Dots()) {
		t.Errorf("without a spool, it says %+v", r.told[far])
	}
}

func TestTheSpoolIsFedByAnotherPeerThanTheSender(t *testing.T) {
	r := relayed(t)
	r.step(Spooling{Clock: r.clock.Clone})
	if r.step(DeltaBegan{Sender: near}); r.sourceOf(origin) != far {
		t.Errorf("it takes the edits from %d", r.sourceOf(origin))
	}
}

func TestAnOriginThatIsFarBehindStaysAtItsSourceWhenItsRouteChanges(t *testing.T) {
	r := relayed(t)
	r.ahead(near, 500)
	for range 3 {
		r.clock[originsEdits] += 10
		r.pass(r.Round)
	}
	if r.hear(near, Message{Distances: []Distance{{origin, 5}}}); r.sourceOf(origin) != near {
		t.Errorf("it has left for %d", r.sourceOf(origin))
	}
	r.clock[originsEdits] = 500
	if r.pass(r.Round); r.sourceOf(origin) != far {
		t.Errorf("once it has caught up, it takes the edits from %d", r.sourceOf(origin))
	}
}

func TestAnOriginDoesNotStayAtASourceWhoseLinkHasBecomeSlow(t *testing.T) {
	r := relayed(t)
	r.ahead(near, 500)
	r.ahead(far, 500)
	for round := range 6 {
		if r.clock[originsEdits] += 10; round >= 3 {
			delete(r.peers, near)
			r.step(Received{near, Message{SentAt: r.at.Sub(r.link(near).opened) - 2*r.SlowAfter}})
		}
		r.pass(r.Round)
	}
	if r.sourceOf(origin) != far {
		t.Errorf("it takes the edits from %d", r.sourceOf(origin))
	}
}

func TestALogThatFellShortIsAskedAgainOnceAStateDeltaHasFailed(t *testing.T) {
	r := newRig(t)
	r.connect(2, Status{}, causal.Clock{causal.NewOrigin(2, 1): 50})
	r.fallShort(2)
	placed := r.placed[2]
	r.step(DeltaEnded{Sender: 2, Failed: true, Speed: math.Inf(1)})
	if r.pass(3 * r.Round); r.placed[2] == placed {
		t.Error("its cursor stays where it stopped")
	}
}

func TestABacklogIsNotTakenOverABridgeOnceThereIsAnotherWay(t *testing.T) {
	const stranger = 20
	r := newRig(t)
	r.connect(2, Status{}, nil)
	r.connect(stranger, Status{Behind: true}, causal.Clock{causal.NewOrigin(stranger, 1): 9000})
	if r.sourceOf(stranger) != stranger {
		t.Fatal("it did not take the backlog by the only way")
	}
	if r.hear(2, Message{Distances: []Distance{{stranger, 1}}}); r.sourceOf(stranger) != 2 {
		t.Error("dozens of strangers would share the returning member's uplink")
	}
}

func TestABacklogIsPacedOnlyWhileOthersWrite(t *testing.T) {
	r := newRig(t)
	r.connect(2, Status{}, nil)
	r.pass(r.Round)
	r.clock[causal.NewOrigin(2, 1)]++
	r.connect(origin, Status{Behind: true}, causal.Clock{originsEdits: 60_000})
	if pace := r.told[origin].Pace; pace != 10_001 {
		t.Errorf("it asks for %d edits a second", pace)
	}
	if r.pass(3 * r.Round); r.told[origin].Pace != 0 {
		t.Error("it holds the backlog back, though nobody else writes")
	}
}

func TestABacklogThatIsLeftToAnotherRouteMovesOnlyOnceItStopsComing(t *testing.T) {
	const returning, relay = 3, 7
	r, its := newRig(t), causal.NewOrigin(returning, 1)
	r.connect(relay, Status{}, nil)
	r.hear(relay, Message{Distances: []Distance{{returning, 1}}})
	r.routes.Narrow(returning, 0.19) // the hash then shuns the direct link, and not the relay's
	r.connect(returning, Status{Behind: true}, causal.Clock{its: 1_000_000})
	for range 15 {
		r.clock[its] += uint64(r.BacklogRate)
		if r.pass(r.Round); r.sourceOf(returning) != relay {
			t.Fatalf("it has asked %d for edits that are coming", r.sourceOf(returning))
		}
	}
	if r.pass(2 * r.Round); r.sourceOf(returning) != returning {
		t.Error("it goes on waiting")
	}
}

func TestAMemberThatWasCutOffWithAnotherKnowsThatItIsBehindAtItsFirstSummary(t *testing.T) {
	for each, want := range map[uint64]bool{100_000: true, 5000: false} {
		r := newRig(t)
		r.connect(9, Status{}, nil)
		if r.connect(2, Status{}, outage(each)); r.told[2].Behind != want {
			t.Errorf("%d edits behind each member, it says %+v", each, r.told[2].Status)
		}
	}
}

func TestAMemberWhoseLineIsFullOfALargeFrameAsksNobodyElseForIt(t *testing.T) {
	r := newRig(t)
	for peer := causal.MemberID(2); peer <= 5; peer++ {
		r.connect(peer, Status{}, nil)
	}
	r.pass(5 * r.Round)
	for peer := causal.MemberID(3); peer <= 5; peer++ {
		r.hear(peer, Message{Summary: &Summary{Clock: []causal.Dot{{Origin: causal.NewOrigin(2, 1), Counter: 1}}}})
	}
	for round := range 2 * r.PatientRounds {
		r.at = r.at.Add(r.Round)
		for peer := causal.MemberID(3); peer <= 5; peer++ { // their messages queue for longer and longer
			r.step(Received{peer, Message{SentAt: r.at.Sub(r.link(peer).opened) - min(time.Duration(round)*r.Round/2,
				2*r.Round)}})
		}
		silence := func(peer causal.MemberID) time.Duration {
			return map[causal.MemberID]time.Duration{2: time.Duration(round%5) * r.Round}[peer]
		}
		r.step(Tick{Silence: silence, Crawling: []causal.MemberID{2}})
		r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Spare: 1})
		if r.sourceOf(2) != 2 || r.placed[2] != 1 || r.link(2).quiet {
			t.Fatalf("in round %d it has asked %d, and takes the link for quiet: %t", round, r.sourceOf(2),
				r.link(2).quiet)
		}
	}
	if r.pass(10 * r.Round); r.sourceOf(2) == 2 {
		t.Error("it asks nobody else, though the frame has come and did not close the gap")
	}
}

func TestAReplayWhoseFrameIsSlowIsAskedOfOneOtherPeer(t *testing.T) {
	r, has := newRig(t), causal.Clock{causal.NewOrigin(2, 1): 1}
	for peer := causal.MemberID(2); peer <= 4; peer++ {
		r.connect(peer, Status{}, has)
	}
	for range 4 * r.Calm / r.Round {
		if peer := r.sourceOf(2); !slices.Contains(r.crawling, peer) {
			r.crawling = append(r.crawling, peer)
			delete(r.peers, peer) // its link is full of the frame
		}
		r.pass(r.Round)
	}
	if len(r.crawling) != 2 || r.crawling[0] != 2 {
		t.Errorf("it has asked %v", r.crawling)
	}
}

func TestAGapThatOverflowsTheLogIsLeftToItsCursorsOnlyIfItsStateDeltasFail(t *testing.T) {
	r := newRig(t)
	r.FitLog(16 << 10)
	r.connect(2, Status{}, outage(40))
	for i, busy := range []bool{true, false, true, false} {
		if len(r.deltas) != i+1 {
			t.Fatalf("after %d refusals it has asked for %d state deltas", i, len(r.deltas))
		}
		r.step(DeltaEnded{Sender: 2, Speed: math.Inf(1), Failed: true, Busy: busy})
		r.pass(r.Round)
	}
	if r.pass(10 * r.Round); len(r.deltas) != 4 || r.sourceOf(origin) != 2 {
		t.Errorf("it has asked for %d state deltas, and takes edits from %d", len(r.deltas), r.sourceOf(origin))
	}
}
