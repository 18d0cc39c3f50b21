package protocol

import (
	"testing"
	"time"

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
