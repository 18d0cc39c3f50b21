package protocol

import (
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// A rig is the core of member 1, whose peers and replica are played by the test.
type rig struct {
	*Core
	t       *testing.T
	at      time.Time
	clock   causal.Clock
	records uint64
	peers   map[causal.MemberID]Status
	// What the core has decided, and the last subscription and credit on each link.
	log    []any
	deltas []StartDelta
	asked  map[causal.MemberID]*Subscription
	credit map[causal.MemberID]Grant
}

func (r *rig) Inspect(look func(causal.Clock))                        { look(r.clock) }
func (r *rig) ClockOf(chosen func(causal.MemberID) bool) causal.Clock { return r.clock.Of(chosen) }
func (r *rig) Watermark() causal.Clock                                { return nil }
func (r *rig) Records() uint64                                        { return r.records }

const rigMembers = 9

func newRig(t *testing.T) *rig {
	r := &rig{
		t: t, at: time.Unix(1e9, 0), clock: causal.Clock{}, records: 40_000_000,
		peers: map[causal.MemberID]Status{}, asked: map[causal.MemberID]*Subscription{}, credit: map[causal.MemberID]Grant{},
	}
	tracker := stability.NewTracker(1, time.Second, time.Hour, stability.Memory{})
	r.Core = New(Config{Tuning: DefaultTuning(time.Second, 5*time.Second), Self: 1, Replica: r, Tracker: tracker, Seed: 7})
	var ids Members
	for id := range causal.MemberID(rigMembers) {
		ids = append(ids, id+1)
	}
	r.step(ids)
	return r
}

func (r *rig) step(e Event) {
	r.Step(r.at, e)
	ready := r.Ready()
	if r.log = append(r.log, ready); ready.StartDelta != nil {
		r.deltas = append(r.deltas, *ready.StartDelta)
	}
	for _, peer := range ready.Send {
		out := r.Take(r.at, peer)
		if r.log = append(r.log, out); out.Message.Subscribe != nil {
			r.asked[peer] = out.Message.Subscribe
		}
		if out.Message.Grant != (Grant{}) {
			r.credit[peer] = out.Message.Grant
		}
	}
}

// hear sends a message that has not been delayed.
func (r *rig) hear(peer causal.MemberID, m Message) {
	m.Status, m.SentAt = r.peers[peer], r.at.Sub(r.link(peer).opened)
	r.step(Received{peer, m})
}

func (r *rig) connect(peer causal.MemberID, s Status, clock causal.Clock) {
	r.peers[peer] = s
	r.step(LinkUp{Peer: peer})
	r.hear(peer, Message{Summary: &Summary{Clock: clock.Dots()}, Distances: []Distance{{peer, 0}}})
}

// pass lets time pass, in which the peers say nothing new.
func (r *rig) pass(d time.Duration) {
	for end := r.at.Add(d); r.at.Before(end); {
		r.at = r.at.Add(r.Round / looksPerRound)
		for _, peer := range slices.Sorted(maps.Keys(r.peers)) {
			r.hear(peer, Message{})
		}
		r.step(Tick{Silence: func(causal.MemberID) time.Duration { return 0 }})
		if r.at.Nanosecond() == 0 {
			r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Spare: 1})
		}
	}
}

// end ends a peer's subscription, with or without its edits.
func (r *rig) end(peer causal.MemberID, delivered bool) {
	s := r.asked[peer]
	if delete(r.asked, peer); delivered {
		edits := r.clock.Lacks(s.Until)
		r.clock.Join(s.Until)
		r.step(Applied{Peer: peer, ID: s.ID, Edits: int(edits)})
	}
	r.step(StreamEnded{Peer: peer, ID: s.ID})
}

func (r *rig) sources() []causal.MemberID { return slices.Sorted(maps.Keys(r.asked)) }

// outage is the clock of a cluster in which each other member has made so many edits, in four runs.
func outage(each uint64) causal.Clock {
	clock := causal.Clock{}
	for i := range uint64(4 * (rigMembers - 1)) {
		clock[causal.NewOrigin(causal.MemberID(2+i/4), i)] = each / 4
	}
	return clock
}

// returned is a member whose links to six peers have come back, with the loads given.
func returned(t *testing.T, gap causal.Clock, loads ...Load) *rig {
	r := newRig(t)
	for i, load := range loads {
		r.connect(causal.MemberID(2+i), Status{Load: load}, gap)
	}
	if r.Phase() != CatchingUp || !slices.Equal(r.sources(), []causal.MemberID{2}) {
		t.Fatalf("at its first summary it should ask for the gap, but is %s and has asked %v", r.Phase(), r.sources())
	}
	if r.pass(r.Round / 4); !r.credit[2].Cancel || len(r.asked) != 1 {
		t.Fatal("it should wait for the first replay's last frames, and then deal the gap again")
	}
	r.end(2, false)
	return r
}

func TestAnOutagesGapIsDealtAmongTheLeastLoadedNeighbours(t *testing.T) {
	gap := outage(100_000)
	r := returned(t, gap, 90, 30, 30, 80, 30, 30)
	if !slices.Equal(r.sources(), []causal.MemberID{3, 4, 6, 7}) {
		t.Fatalf("it asked %v", r.sources())
	}
	for _, peer := range r.sources() {
		if edits := r.asked[peer].Until.Total(); edits != gap.Total()/4 {
			t.Errorf("%d is to send %d edits of %d", peer, edits, gap.Total())
		}
		r.end(peer, true)
	}
	if !r.clock.CoversAll(gap) || r.Phase() != Joining {
		t.Fatalf("it is %s, and lacks %d edits", r.Phase(), r.clock.Lacks(gap))
	}
	if r.hear(2, Message{Summary: &Summary{}}); r.Phase() != Live {
		t.Errorf("once it is level it is %s", r.Phase())
	}
}

func TestAShareThatIsAheadWaitsForTheOthersAndOneCanAlwaysGoOn(t *testing.T) {
	r := returned(t, outage(100_000), 30, 30, 30, 30)
	window := r.Window / 4
	park := func(peer causal.MemberID) {
		r.step(Applied{Peer: peer, ID: r.asked[peer].ID, Edits: int(window)})
	}
	for _, peer := range []causal.MemberID{2, 3, 4} {
		if park(peer); r.credit[peer].Edits != window {
			t.Errorf("%d has %d edits parked, and may send %d", peer, window, r.credit[peer].Edits)
		}
	}
	if park(5); r.credit[5].Edits != 2*window {
		t.Errorf("every share waits for another, and the last may send only %d", r.credit[5].Edits)
	}
}

func TestSharesThatTheLogsLackLeadToAFewWholeReplaysAndThenAStateDelta(t *testing.T) {
	r := returned(t, outage(100_000), 30, 30, 30, 30, 30, 30)
	for _, peer := range r.sources() {
		r.end(peer, false)
	}
	tried := map[causal.MemberID]bool{}
	for len(r.asked) == 1 && !tried[r.sources()[0]] {
		tried[r.sources()[0]] = true
		r.end(r.sources()[0], false)
	}
	if len(tried) != r.ShortLogs || len(r.deltas) != 1 || len(r.asked) > 0 {
		t.Errorf("it tried the logs of %v, is asking %v, and began %v", tried, r.sources(), r.deltas)
	}
}

func TestAPeerThatWithholdsItsStateDeltaIsAskedForItsLogAndEverLessOften(t *testing.T) {
	r := newRig(t)
	r.records = 1000
	r.connect(2, Status{}, outage(100_000))
	replays, paused := 0, 0
	for answered := 0; r.at.Before(time.Unix(1e9, 0).Add(200 * r.Round)); r.pass(r.Round / looksPerRound) {
		if r.asked[2] != nil {
			replays++
			r.end(2, false)
		}
		if answered < len(r.deltas) {
			answered++
			r.step(DeltaEnded{Sender: 2, Failed: true, Withheld: true, Speed: math.Inf(1)})
		}
		if r.Phase().Paused() {
			paused++
		}
	}
	if len(r.deltas) < 10 || len(r.deltas) > 70 || replays < len(r.deltas)-1 || paused > 0 {
		t.Errorf("it asked for %d state deltas and %d replays, and was found paused %d times", len(r.deltas), replays, paused)
	}
}

func TestTheSpoolIsFedByAnotherPeerThanTheSender(t *testing.T) {
	r, gap := newRig(t), outage(100_000)
	r.records = 1000
	r.connect(2, Status{}, gap)
	r.connect(3, Status{Load: 90}, gap)
	r.step(DeltaBegan{})
	r.step(Spooling{Sender: r.deltas[0].Peer, Clock: gap.Clone})
	if r.Phase() != ReceivingDelta || !slices.Equal(r.sources(), []causal.MemberID{3}) || !r.asked[3].Endless() {
		t.Fatalf("it is %s, and has asked %v", r.Phase(), r.sources())
	}
	if r.end(3, false); !slices.Equal(r.sources(), []causal.MemberID{2}) {
		t.Errorf("when that log falls short it asks %v", r.sources())
	}
}

// A call can hang for longer than a failure's rest lasts.
func TestTwoNeighboursWhoseCallsHangDoNotTakeTurnsAtBeingAskedFirst(t *testing.T) {
	r := newRig(t)
	for peer, load := range []Load{10, 10, 90} {
		r.connect(causal.MemberID(2+peer), Status{Load: load}, nil)
	}
	r.step(NodeState{Refused: true})
	for i := range 2 {
		r.pass(10 * r.Round)
		r.step(DeltaEnded{Sender: r.deltas[i].Peer, Failed: true, Speed: math.Inf(1)})
	}
	if len(r.deltas) != 3 || r.deltas[2] != (StartDelta{Peer: 4, Full: true}) {
		t.Errorf("it asked %v", r.deltas)
	}
}

func TestASourceThatTalksAndSendsNoFrameIsLeft(t *testing.T) {
	r := newRig(t)
	r.connect(2, Status{}, causal.Clock{causal.NewOrigin(9, 1): 50})
	r.connect(3, Status{Load: 90}, causal.Clock{causal.NewOrigin(9, 1): 50})
	r.pass(2 * r.Round)
	if !slices.Equal(r.sources(), []causal.MemberID{2}) {
		t.Fatalf("an origin has stood still for a round, and it has asked %v", r.sources())
	}
	if r.pass(r.Stall + r.Round/2); r.asked[3] == nil || !r.credit[2].Cancel {
		t.Errorf("it has asked %v", r.sources())
	}
}

func TestOnlyAReturningMembersOwnEditsAndASpoolAreHeldToNoBudget(t *testing.T) {
	own, others := causal.Clock{causal.NewOrigin(1, 1): 9}, causal.Clock{causal.NewOrigin(3, 1): 9}
	r := newRig(t)
	r.connect(2, Status{}, others)
	urgent := func(until causal.Clock) bool {
		r.Step(r.at, Received{2, Message{Subscribe: &Subscription{ID: 1, Until: until}}})
		return r.Take(r.at, 2).Urgent
	}
	if !urgent(own) || !urgent(nil) || urgent(others) {
		t.Errorf("own edits: %t; a spool: %t; others' edits: %t", urgent(own), urgent(nil), urgent(others))
	}
	r.clock.Join(others)
	if r.pass(r.Round); urgent(own) {
		t.Error("a member that is level sends its own edits without a rest")
	}
}

func TestABacklogIsNotTakenOverABridgeOnceThereIsAnotherWay(t *testing.T) {
	const stranger = 20
	r := newRig(t)
	r.connect(2, Status{}, nil)
	r.connect(stranger, Status{Phase: CatchingUp}, causal.Clock{causal.NewOrigin(stranger, 1): 9000})
	if r.asked[stranger] == nil {
		t.Fatal("it did not take the backlog by the only way")
	}
	if r.hear(2, Message{Distances: []Distance{{stranger, 1}}}); !r.credit[stranger].Cancel {
		t.Error("dozens of strangers would share the returning member's uplink")
	}
}

func TestABacklogThatIsLeftToAnotherRouteIsRepairedOnlyOnceItStopsComing(t *testing.T) {
	const returning, relay = 3, 7
	r, its := newRig(t), causal.NewOrigin(returning, 1)
	r.connect(relay, Status{}, nil)
	r.hear(relay, Message{Distances: []Distance{{returning, 1}}})
	r.routes.Narrow(returning, 0.19) // the hash then shuns the direct link, and not the relay's
	r.connect(returning, Status{Phase: CatchingUp}, causal.Clock{its: 1_000_000})
	for range 15 {
		r.clock[its] += uint64(r.BacklogRate)
		if r.pass(r.Round); len(r.asked) > 0 {
			t.Fatalf("it has asked %v for edits that are coming", r.sources())
		}
	}
	if r.pass(2 * r.Round); r.asked[returning] == nil {
		t.Error("it goes on waiting")
	}
}

func TestTheSameEventsGiveTheSameDecisions(t *testing.T) {
	play := func() []any {
		r := returned(t, outage(100_000), 30, 30, 30, 30, 30, 30)
		r.pass(10 * r.Round)
		for _, peer := range r.sources() {
			r.end(peer, true)
		}
		r.step(LinkDown{3})
		delete(r.peers, 3)
		r.pass(10 * r.Round)
		return r.log
	}
	for first, i := play(), 0; i < 5; i++ {
		if !reflect.DeepEqual(play(), first) {
			t.Fatal("they differ")
		}
	}
}

func TestAMemberThatWasCutOffWithAnotherCatchesUpAtItsFirstSummary(t *testing.T) {
	for each, want := range map[uint64]Phase{100_000: CatchingUp, 5000: Live} {
		r := newRig(t)
		r.connect(9, Status{}, nil)
		if r.connect(2, Status{}, outage(each)); r.Phase() != want {
			t.Errorf("%d edits behind each member it is %s", each, r.Phase())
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
			r.step(Received{peer, Message{SentAt: r.at.Sub(r.link(peer).opened) - min(time.Duration(round)*r.Round/2, 2*r.Round)}})
		}
		silence := func(peer causal.MemberID) time.Duration {
			return map[causal.MemberID]time.Duration{2: time.Duration(round%5) * r.Round}[peer]
		}
		r.step(Tick{Silence: silence, Crawling: []causal.MemberID{2}})
		if r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Spare: 1}); len(r.asked) > 0 || r.link(2).quiet {
			t.Fatalf("in round %d it has asked %v, and takes the link for quiet: %t", round, r.sources(), r.link(2).quiet)
		}
	}
	if r.pass(10 * r.Round); len(r.asked) == 0 {
		t.Error("it asks nobody, though the frame has come and did not close the gap")
	}
}

func TestAReplayWhoseFrameIsSlowIsAskedOfOneOtherPeer(t *testing.T) {
	r := newRig(t)
	has := causal.Clock{causal.NewOrigin(2, 1): 1}
	r.connect(2, Status{}, has)
	r.pass(3 * r.Round)
	delete(r.peers, 2) // its link is full of the frame
	r.connect(3, Status{}, has)
	r.connect(4, Status{}, has)
	for range 4 * r.Calm / (r.Round / looksPerRound) {
		r.pass(r.Round / looksPerRound)
		for peer := range r.asked {
			delete(r.peers, peer)
		}
	}
	if asked := r.sources(); len(asked) != 2 || asked[0] != 2 {
		t.Errorf("it has asked %v", asked)
	}
}

func TestALinkThatHasLatelyQueuedIsNotReplacedForAShortSilence(t *testing.T) {
	for _, queued := range []time.Duration{0, time.Second / 2} {
		r := newRig(t)
		peer := r.dialer.neighbours[0]
		r.connect(peer, Status{}, nil)
		r.pass(2 * r.Round)
		r.step(Received{peer, Message{SentAt: r.at.Sub(r.link(peer).opened) - queued}})
		r.at = r.at.Add(4 * r.Round)
		r.Step(r.at, Tick{Silence: func(causal.MemberID) time.Duration { return 4 * r.Round }})
		if dialled := slices.Contains(r.Ready().Dial, peer); dialled != (queued == 0) {
			t.Errorf("after a queue of %v, dialled: %t", queued, dialled)
		}
	}
}

// The rig's replica never takes a watermark up, like one with a hole.
func TestAWatermarkThatCannotBeTakenUpIsStillCountedAndToldToLaterLinks(t *testing.T) {
	r := newRig(t)
	r.clock = outage(4)
	r.connect(2, Status{}, r.clock)
	r.hear(2, Message{Summary: &Summary{Watermark: r.clock.Dots()}})
	r.pass(3 * r.Round)
	r.Step(r.at, LinkUp{Peer: 3})
	if told := r.Take(r.at, 3).Message.Summary.Watermark; !slices.Equal(told, r.clock.Dots()) {
		t.Errorf("a later link is told of %v", told)
	}

	author := stability.NewTracker(2, time.Second, time.Hour, stability.Memory{})
	author.SetMembers([]causal.MemberID{1, 2})
	var there, back [2]stability.Series
	for range 4 {
		r.at = r.at.Add(r.Round)
		r.step(Round{Round: stability.Round{Clock: r.clock.Clone(), Waiting: true, NewNonce: func() uint64 { return 7 }}, Spare: 1})
		report, _ := r.Tracker.Report(1, author.Stamp(1), &there[0])
		author.Hear(report, &there[1], r.at)
		author.Step(stability.Round{Now: r.at, Clock: r.clock, Claim: r.clock, Watermark: r.clock, Echoes: author.Echoes()})
		report, _ = author.Report(2, r.Tracker.Stamp(2), &back[0])
		r.Tracker.Hear(report, &back[1], r.at)
	}
	if p := r.Tracker.Poll(r.clock); p.Covered != 1 {
		t.Errorf("%+v", p)
	}
}

func TestBridgesAreSoughtOnlyRarelyWhilePeersThatCatchUpWithholdTheirRoutes(t *testing.T) {
	const rounds = 20
	for phase, rarely := range map[Phase]bool{Live: false, Halted: false, Joining: true, ReceivingDelta: true} {
		r := newRig(t)
		var ids Members
		for id := range causal.MemberID(100) {
			ids = append(ids, id+1)
		}
		r.step(ids)
		for _, peer := range r.dialer.neighbours[1:] { // one is missing, as a straggler is
			r.connect(peer, Status{Phase: phase}, nil)
		}
		r.pass(rounds * r.Round)
		sought := 0
		for _, entry := range r.log {
			if ready, ok := entry.(Ready); ok && slices.ContainsFunc(ready.Dial, r.dialer.stranger) {
				sought++
			}
		}
		if rarely && sought != 1 || !rarely && sought < rounds-3 {
			t.Errorf("beside peers that are %v it sought %d bridges in %d rounds", phase, sought, rounds)
		}
	}
}

func TestAGapThatOverflowsTheLogIsReplayedOnlyIfItsStateDeltasFail(t *testing.T) {
	r := newRig(t)
	r.FitLog(16 << 10)
	r.connect(2, Status{}, outage(40))
	for i, busy := range []bool{true, false, true, false} {
		if len(r.deltas) != i+1 || len(r.asked) > 0 {
			t.Fatalf("after %d refusals it has asked for %d state deltas, and %v for a replay", i, len(r.deltas), r.sources())
		}
		r.step(DeltaEnded{Sender: 2, Speed: math.Inf(1), Failed: true, Busy: busy})
		r.pass(r.Round)
	}
	if len(r.deltas) != 4 || r.asked[2] == nil {
		t.Errorf("it has asked for %d state deltas, and %v for a replay", len(r.deltas), r.sources())
	}
}

func TestASmallStateDeltaIsAskedOfThePeerThatHasMostThoughItIsBusier(t *testing.T) {
	for each, want := range map[uint64]causal.MemberID{100: 4, 100_000: 3} {
		r := newRig(t)
		r.FitLog(16 << 10)
		r.connect(2, Status{}, outage(each))
		r.connect(3, Status{}, outage(each))
		r.connect(4, Status{Serving: 1}, outage(each+each/5))
		r.step(DeltaEnded{Sender: 2, Speed: math.Inf(1), Failed: true})
		if len(r.deltas) != 2 || r.deltas[1].Peer != want {
			t.Errorf("for %d edits of each member it has asked for %+v, want peer %d next", each, r.deltas, want)
		}
	}
}
