package link

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/edge/wire"
)

var noon = time.Unix(1_800_000_000, 0)

func TestARouteProbesOnlyOnceItsParentHasKeptFailing(t *testing.T) {
	var r route
	for i, step := range []struct {
		after         time.Duration
		worked, probe bool
	}{{0, false, false}, {MovePatience - 1, false, false}, {MovePatience, false, true}, {time.Hour, true, false}, {time.Hour + 1, false, false}} {
		var probe bool
		if r, probe = r.pullEnded(step.worked, noon.Add(step.after)); probe != step.probe || r.pause < wire.RetryMin || r.pause > wire.RetryMax {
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
