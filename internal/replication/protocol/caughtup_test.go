package protocol

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
)

func TestAMemberThatWasPausedIsNotCaughtUp(t *testing.T) {
	const age = 5 * time.Second
	r := newRig(t)
	for peer := causal.MemberID(2); peer <= rigMembers; peer++ {
		r.connect(peer, Status{}, nil)
	}
	r.pass(3 * time.Second)
	if _, recent := r.CaughtUpAt(r.at, age); !recent {
		t.Fatal("it is behind before the pause")
	}
	r.at = r.at.Add(3 * age)
	r.step(Round{Spare: 1}) // before any tick has judged the links
	if _, recent := r.CaughtUpAt(r.at, age); recent {
		t.Error("it is caught up, and has heard nothing since the pause")
	}
	r.pass(time.Second)
	if _, recent := r.CaughtUpAt(r.at, age); !recent {
		t.Error("it stays behind")
	}
}

func TestAMemberIsInTouchOnlyAsOfTheSummariesWhoseEditsItHas(t *testing.T) {
	r := newRig(t)
	for peer := causal.MemberID(2); peer <= rigMembers; peer++ {
		r.connect(peer, Status{Thin: true}, nil) // whose edits count as no arrears
	}
	made := causal.Dot{Origin: causal.NewOrigin(2, 1)}
	round := func() time.Time {
		for peer := range r.peers {
			r.hear(peer, Message{Summary: &Summary{Clock: causal.Clock{made.Origin: made.Counter}.Dots()}})
		}
		r.pass(r.Round)
		at, _ := r.CaughtUpAt(r.at, r.Timeout)
		return r.SurelyInTouchAt(at)
	}
	round()
	round()
	made.Counter++
	for toldAt, i := r.at, 0; i < 3; i++ {
		if at := round(); !at.Before(toldAt) {
			t.Errorf("it lacks an edit, and is in touch as of %s after it was told of that", at.Sub(toldAt))
		}
	}
	for i := range 5 { // it now stays one edit behind, and the first round ends its wait for the old summary
		r.clock.Raise(made)
		made.Counter++
		if at := round(); i > 0 && r.at.Sub(at) > 2*r.Round {
			t.Errorf("it has all but the latest edit, and was last in touch %s ago", r.at.Sub(at))
		}
	}
}

func TestAMemberAllowsForItsLinesSteadyDelay(t *testing.T) {
	bugtest.ExpectFailure(t, "Lamp2", `after its last summaries were sent`, func(t *testing.T) {
		const delay = 800 * time.Millisecond
		r := newRig(t)
		for peer := causal.MemberID(2); peer <= rigMembers; peer++ {
			r.connect(peer, Status{}, nil)
		}
		r.pass(3 * r.Round)
		sentAt := r.at.Add(-delay) // every message is so late, and a member sees only how their delays differ
		for peer := range r.peers {
			r.hear(peer, Message{Summary: &Summary{}})
		}
		r.pass(r.Round)
		if at, _ := r.CaughtUpAt(r.at, r.Timeout); r.SurelyInTouchAt(at).After(sentAt) {
			t.Errorf("it is in touch as of %s after its last summaries were sent", r.SurelyInTouchAt(at).Sub(sentAt))
		}
	})
}
