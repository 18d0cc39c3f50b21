package mtu

import (
	"testing"
	"time"
)

// The scenes of Public14 have real lines.
func TestOnlyAStallOfLargePacketsMakesALineNarrow(t *testing.T) {
	lost := state{unacknowledged: 1500, retransmissions: 4}
	for name, c := range map[string]struct {
		closed []state
		apart  time.Duration
		narrow bool
	}{
		"a sound call":                     {closed: []state{{acknowledged: 2000, received: 3000}}},
		"only its small tail has arrived":  {closed: []state{{unacknowledged: 1500, retransmissions: 4, gapThere: true}}, narrow: true},
		"only the answer's tail has come":  {closed: []state{{acknowledged: 1500, gapHere: true}}, narrow: true},
		"one loss that is being made good": {closed: []state{{unacknowledged: 1500, retransmissions: 1, gapThere: true}}},
		"a cut as the call began":          {closed: []state{lost}},
		"the same twice running":           {closed: []state{lost, lost}, apart: time.Minute, narrow: true},
		"the same twice in a day":          {closed: []state{lost, lost}, apart: 8 * time.Hour},
		"small packets are lost too":       {closed: []state{{unacknowledged: 5, retransmissions: 4}, {unacknowledged: 5, retransmissions: 4}}},
		"a cut of a busy, lossy link": {closed: []state{
			{acknowledged: 1 << 20, received: 1 << 20, unacknowledged: 9000, retransmissions: 9, gapThere: true, gapHere: true},
		}},
	} {
		var l line
		now := time.Unix(1_800_000_000, 0)
		for _, s := range c.closed {
			if now = now.Add(c.apart); s.stall() != noStall {
				l = l.after(s.stall(), now)
			}
		}
		if l.isNarrow(now) != c.narrow || l.isNarrow(now.Add(smallFor)) {
			t.Errorf("%s: the line is %+v", name, l)
		}
	}
}
