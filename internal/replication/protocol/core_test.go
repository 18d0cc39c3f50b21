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
	t             *testing.T
	at            time.Time
	clock, parked causal.Clock
	records       uint64
	peers         map[causal.MemberID]Status
	crawling      []causal.MemberID
	owing         map[causal.MemberID]bool
	// What the core has decided, and what it has last told each link.
	log    []any
	deltas []StartDelta
	told   map[causal.MemberID]Message
	// placed counts the cursors that it has placed at each peer.
	placed map[causal.MemberID]int
}

func (r *rig) Inspect(look func(causal.Clock)) { look(r.clock) }
func (r *rig) Parked() causal.Clock            { return r.parked }
func (r *rig) Watermark() causal.Clock         { return nil }
func (r *rig) Records() uint64                 { return r.records }

func (r *rig) Received(members []causal.MemberID) (delivered, parked causal.Clock) {
	chosen := func(m causal.MemberID) bool { return slices.Contains(members, m) }
	return r.clock.Of(chosen), r.parked.Of(chosen)
}

const rigMembers = 9

func newRig(t *testing.T) *rig {
	r := &rig{
		t: t, at: time.Unix(1e9, 0), clock: causal.Clock{}, records: 40_000_000,
		peers: map[causal.MemberID]Status{}, owing: map[causal.MemberID]bool{},
		told: map[causal.MemberID]Message{}, placed: map[causal.MemberID]int{},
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
		if r.log = append(r.log, out); out.Send {
			r.told[peer] = out.Message
		}
		for _, i := range out.Message.Interests {
			if i.Edits && !i.Continues {
				r.placed[peer]++
			}
		}
	}
}

// hear sends a message that has not been delayed.
func (r *rig) hear(peer causal.MemberID, m Message) {
	m.Status, m.Owes, m.SentAt = r.peers[peer], r.owing[peer], r.at.Sub(r.link(peer).opened)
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
		r.step(Tick{Silence: func(causal.MemberID) time.Duration { return 0 }, Crawling: r.crawling})
		if r.at.Nanosecond() == 0 {
			r.step(Round{Round: stability.Round{Clock: r.clock.Clone()}, Spare: 1})
		}
	}
}

// outage is the clock of a cluster in which each other member has made so many edits, in four runs.
func outage(each uint64) causal.Clock {
	clock := causal.Clock{}
	for i := range uint64(4 * (rigMembers - 1)) {
		clock[causal.NewOrigin(causal.MemberID(2+i/4), i)] = each / 4
	}
	return clock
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
	if len(r.deltas) != 3 || !reflect.DeepEqual(r.deltas[2], StartDelta{Peer: 4, Full: true}) {
		t.Errorf("it asked %v", r.deltas)
	}
}

func TestTheSameEventsGiveTheSameDecisions(t *testing.T) {
	play := func() []any {
		r := returned(t, outage(100_000))
		r.pass(10 * r.Round)
		r.fallShort(2)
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

func TestBridgesAreSoughtOnlyRarelyWhilePeersThatCannotDeliverWithholdTheirRoutes(t *testing.T) {
	const rounds = 20
	for phase, rarely := range map[Phase]bool{Live: false, Halted: false, Refused: true, ReceivingDelta: true} {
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
