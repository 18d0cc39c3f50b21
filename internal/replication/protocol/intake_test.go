package protocol

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/replication/stability"
)

var sixPeers = []causal.MemberID{2, 3, 4, 5, 6, 7}

// linked is a member with six links, and with some share of its core spare.
func linked(t *testing.T, spare float64, peers Status) *rig {
	r := newRig(t)
	for _, peer := range sixPeers {
		r.connect(peer, peers, nil)
	}
	for range 8 {
		r.step(Round{Round: stability.Round{Clock: causal.Clock{}}, Spare: spare})
	}
	r.silence(0)
	return r
}

func TestAMemberWhoseLinksWaitAsksForFewerFramesAndShedsItsRelayingAtTheNextTick(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		story  string
		spare  float64
		peers  Load
		late   int
		wait   time.Duration
		linger time.Duration
		sheds  bool
	}{
		{"the usual wait for a beat", 0.3, 0, 6, 15 * ms, 0, false},
		{"a short queue", 0.3, 0, 6, 30 * ms, 60 * ms, false},
		{"a longer one, with room on the core", 0.5, 0, 4, 50 * ms, 100 * ms, false},
		{"the same with little room", 0.3, 0, 4, 50 * ms, 100 * ms, true},
		{"one of seconds", 0.5, 0, 6, 2 * time.Second, 125 * ms, true},
		{"the trouble of half of the links", 0.3, 0, 3, 2 * time.Second, 0, false},
		{"jitter at an idle member", 0.9, 0, 6, 100 * ms, 0, false},
		{"neighbours that are no better off", 0.3, 90, 6, 50 * ms, 100 * ms, false},
	} {
		r := linked(t, c.spare, Status{Load: c.peers})
		r.hearLate(c.wait, sixPeers[:c.late]...)
		r.silence(0)
		told, usual := r.told[2], r.Linger()
		if (told.Linger-c.linger).Abs() > usual || (told.Load >= r.Overloaded) != c.sheds {
			t.Errorf("%s: it asks for a linger of %s, with a load of %d", c.story, told.Linger, told.Load)
		}
		if own := r.Take(r.at, 2).Linger; own != max(usual, told.Linger) {
			t.Errorf("%s: its own linger is %s", c.story, own)
		}
	}
}

func TestAMemberWhoseReadersAreStuckSaysSoThoughItHearsNothing(t *testing.T) {
	for _, stuck := range []causal.MemberID{3, 4} {
		r := linked(t, 1, Status{})
		r.step(Tick{
			Silence: func(causal.MemberID) time.Duration { return 0 },
			Unread: func(peer causal.MemberID) time.Duration {
				if peer < sixPeers[0]+stuck {
					return 2 * r.LateAfter
				}
				return 0
			},
		})
		if load := r.told[2].Load; (load == Saturated) != (stuck == 4) {
			t.Errorf("with %d of six readers stuck, its load is %d", stuck, load)
		}
	}
}

func TestTheLongerLingerOutlastsTheQueueAndThenFades(t *testing.T) {
	r := linked(t, 0.5, Status{})
	r.queueFor(time.Second, 1)
	if r.pass(r.Round); r.told[2].Linger <= r.LingerMax {
		t.Errorf("a round later it asks for %s", r.told[2].Linger)
	}
	if r.pass(3 * r.WaitHalfLife); r.told[2].Linger != 0 {
		t.Errorf("long afterwards it asks for %s", r.told[2].Linger)
	}
}

func TestAMemberOnAThinLineAsksForNoLongerLinger(t *testing.T) {
	r := linked(t, 0.5, Status{})
	r.outlet.thinUntil = r.at.Add(time.Hour)
	if r.queueFor(time.Second, 1); r.told[2].Linger != 0 {
		t.Errorf("it asks for %s", r.told[2].Linger)
	}
}

func TestALinkLingersAsItsPeerAsksWithinBoundsUnlessEditsWaitForCredit(t *testing.T) {
	r := newRig(t)
	for i, asked := range []time.Duration{0, 80 * time.Millisecond, time.Hour} {
		peer := causal.MemberID(2 + i)
		sent := Message{Status: Status{Load: Saturated, Linger: asked}}
		m, err := ParseMessage(sent.Append(nil, new(abridge.Abridger)), new(abridge.Abridger))
		if err != nil {
			t.Fatal(err)
		}
		r.connect(peer, m.Status, nil)
		if got, want := r.Take(r.at, peer).Linger, max(r.Linger(), min(asked, r.LingerSaturated)); got != want {
			t.Errorf("for a peer that asks for %s the linger is %s, want %s", asked, got, want)
		}
		if r.NoteOwes(peer, true); r.Take(r.at, peer).Linger > r.LingerMax {
			t.Errorf("edits that wait for the credit of a peer that asks for %s have the longest linger", asked)
		}
	}
}

func TestAnOverloadedPeerIsToldTheTimeAtEveryLook(t *testing.T) {
	r := linked(t, 1, Status{})
	r.connect(3, Status{Load: r.Overloaded}, nil)
	r.step(Round{Round: stability.Round{Clock: outage(100)}, Spare: 1})
	r.pass(r.Round / looksPerRound)
	clear(r.told)
	r.pass(r.Round / looksPerRound)
	if _, told := r.told[3]; !told || len(r.told) != 1 {
		t.Errorf("it has sent %v", r.told)
	}
}
