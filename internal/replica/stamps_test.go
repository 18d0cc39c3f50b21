package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// twoLives returns two replicas that go on from one moment of a member, in what their sessions take for one incarnation.
func twoLives(t *testing.T) (first, second *depot, translate func(Session) Session) {
	d := newDepot(t, 1)
	d.put("common", "x", causal.Context{})
	d.opts.Resumed = d.Origin()
	first, second = d.on(d.files.Crash(0, 0)), d.on(d.files.Crash(0, 0))
	second.opts.Resumed = 0
	incarnation := second.Incarnation()
	return first, second, func(s Session) Session {
		s.Origin = incarnation
		return s
	}
}
