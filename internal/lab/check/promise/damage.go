package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// checkDamage wants `damaged` to be answered only between a flipped bit and the next survey. It may be another
// member's bit, since a state delta carries its sender's holes. A survey finds every member without damage, or
// fails convergence. A flip is made only while there is a good copy, so it excuses no write.
func checkDamage(m *model, v *Verdict) {
	for _, op := range m.Ops {
		if op.Code != "damaged" {
			continue
		}
		since, _ := m.scansAround(op.Member, op.Start)
		if !slices.ContainsFunc(m.Flips, func(f *history.Flip) bool { return since <= f.At && f.At <= op.End }) {
			v.broken("%v\nbut no bit has been flipped since the member was last surveyed", op)
		}
	}
}
