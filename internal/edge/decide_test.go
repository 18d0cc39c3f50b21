package edge

import (
	"errors"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

var noon = time.Unix(1_800_000_000, 0)

func TestARouteProbesOnlyOnceItsParentHasKeptFailing(t *testing.T) {
	var r route
	for i, step := range []struct {
		after         time.Duration
		worked, probe bool
	}{{0, false, false}, {movePatience - 1, false, false}, {movePatience, false, true}, {time.Hour, true, false}, {time.Hour + 1, false, false}} {
		var probe bool
		if r, probe = r.pullEnded(step.worked, noon.Add(step.after)); probe != step.probe || r.pause < retryMin || r.pause > retryMax {
			t.Errorf("step %d: probe is %t, with %+v", i, probe, r)
		}
	}
}

func TestARouteMovesOnlyWhenItsParentIsToBlame(t *testing.T) {
	for name, c := range map[string]struct {
		probes [][]bool
		want   int
	}{
		"the link is down":              {[][]bool{{false, false, false}}, 1},
		"the link is back":              {[][]bool{{false, false, false}, {true, true, true}}, 1},
		"the link comes and goes":       {[][]bool{{true, true, true}, {false, false, false}, {true, true, true}}, 1},
		"the parent is down":            {[][]bool{{true, false, false}}, 0},
		"the parent is ready and fails": {[][]bool{{true, true, true}, {true, true, true}}, 2},
	} {
		r := route{at: 1}
		for _, ready := range c.probes {
			r = r.probed(ready)
		}
		if r.at != c.want {
			t.Errorf("%s: the edge is at %d, want %d", name, r.at, c.want)
		}
	}
}

func TestWhatIsPushedAfterEachAnswer(t *testing.T) {
	const last = 10
	for name, c := range map[string]struct {
		made      uint64
		err       error
		receipt   uint64
		installed bool
		after     time.Duration
		sent      uint64
		size      int
	}{
		"all are made":             {made: 6, after: time.Second, sent: 6, size: 4},
		"too soon":                 {made: 6, sent: 6},
		"some are held":            {made: 4, after: time.Second, sent: 4, size: 1},
		"a refusal":                {err: &refusal{Status: 403}, after: time.Second, size: 1},
		"no answer":                {err: errors.New("reset"), after: time.Second, size: last},
		"no answer, but a receipt": {err: errors.New("reset"), receipt: 6, after: time.Second, sent: 6, size: 4},
		"an install lacks them":    {made: 6, receipt: 2, installed: true, after: time.Second, sent: 2, size: 1},
		"no receipt comes":         {made: 6, after: receiptWait, size: 1},
		"more than were sent":      {made: 9, after: time.Second, sent: 9, size: 1},
	} {
		d := delivery{}.observed(0, false, noon).answered(6, wire.Pushed{Made: c.made}, c.err, pushGap(600), noon)
		d = d.observed(c.receipt, c.installed, noon.Add(c.after))
		if size := d.size(last, noon.Add(c.after)); d.sent != c.sent || size != c.size {
			t.Errorf("%s: the next push has %d after %d, want %d after %d", name, size, d.sent, c.size, c.sent)
		}
	}
}

func TestTheFreeStreamTakesNoOperationThatWouldWaitForAnother(t *testing.T) {
	const former, parent causal.MemberID = 1, 2
	outbox := streams{10: {home: former, last: 5, made: 3}, 20: {home: parent, last: 5}, 30: {home: parent, last: 5}}
	for want, cases := range map[lane][]causal.Clock{
		{parent, 0, true}:  {{10: 4}, {10: 5, 20: 1, 30: 1}, {30: 1}, {10: 3, 20: 1, 30: 5}},
		{parent, 0, false}: {{}, {10: 3}, {20: 5}, {40: 1}},
	} {
		for _, earlier := range cases {
			if got := outbox.laneFor(earlier, lane{home: parent}, 20); got != want {
				t.Errorf("after %v the lane is %v, want %v", earlier, got, want)
			}
		}
	}
}
