package mtu

import (
	"testing"
	"time"
)

// The scenes of Public14 have real lines.
func TestWhatEachStallShows(t *testing.T) {
	for name, c := range map[string]struct {
		state
		want stall
	}{
		"a sound call":                     {state{acknowledged: 2000, received: 3000}, noStall},
		"only its small tail has arrived":  {state{unacknowledged: 1500, retransmissions: 4, gapThere: true}, overtaken},
		"only the answer's tail has come":  {state{acknowledged: 1500, gapHere: true}, overtaken},
		"one loss that is being made good": {state{unacknowledged: 1500, retransmissions: 1, gapThere: true}, noStall},
		"nothing has arrived":              {state{unacknowledged: 1500, retransmissions: 4}, unanswered},
		"nothing has come back":            {state{acknowledged: 1500}, unanswered},
		"small packets are lost too":       {state{unacknowledged: 5, retransmissions: 4}, noStall},
		"a cut of a busy, lossy link": {
			state{acknowledged: 1 << 20, received: 1 << 20, unacknowledged: 9000, retransmissions: 9, gapThere: true, gapHere: true}, noStall,
		},
	} {
		if got := c.stall(); got != c.want {
			t.Errorf("%s: the stall is %d, want %d", name, got, c.want)
		}
	}
}

func TestALineIsCalledNarrowOnlyOnceSmallPacketsHaveOutdoneLargeOnes(t *testing.T) {
	var l line
	now := time.Unix(1_800_000_000, 0)
	for i, step := range []struct {
		after                     time.Duration
		how                       stall
		smallWorks, small, narrow bool
	}{
		{how: unanswered, small: true},
		{after: trialFor, how: unanswered}, // the peer hangs, so the trial was in vain
		{after: trialEvery, how: unanswered, small: true},
		{after: trialFor, how: unanswered, smallWorks: true, small: true, narrow: true},
		{after: time.Second, how: unanswered, small: true, narrow: true}, // a call that had begun before
		{after: smallFor, how: unanswered, small: true},
		{after: trialFor, how: overtaken, small: true, narrow: true},
	} {
		now = now.Add(step.after)
		if l = l.stalled(step.how, step.smallWorks, now); l.callsSmall(now) != step.small || l.narrow != step.narrow {
			t.Fatalf("step %d: the line is %+v", i, l)
		}
	}
}
