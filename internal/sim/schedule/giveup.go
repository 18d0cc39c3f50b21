package schedule

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/sim"
)

// A reading is what one member could read of a plain key before a salvage.
type reading struct {
	clock  causal.Clock
	values map[causal.Dot]string
}

// salvage plays the operator's procedure for holes that have no good copy. All members must then agree and refuse
// nothing. Each value that one could read, and that none had removed, must be shown or listed, and none that some
// member had removed may be shown.
func (p *play) salvage(members []*sim.Member) {
	before, all := p.readPlainKeys(members)
	for _, m := range p.Up() {
		if !slices.Contains(members, m) {
			_ = m.Stop() // it has been removed
		}
	}
	damaged := func(m *sim.Member) bool { return len(m.Node().Damaged()) > 0 }
	ready := slices.DeleteFunc(slices.Clone(members), func(m *sim.Member) bool { return !m.Node().Ready() })
	var got *sim.Salvaged
	if i := slices.IndexFunc(ready, func(m *sim.Member) bool { return !damaged(m) }); i >= 0 {
		got = p.Salvage(ready[i], slices.DeleteFunc(slices.Clone(members), func(m *sim.Member) bool { return !damaged(m) })...)
	} else {
		candidates := slices.Concat(ready, members)
		got = p.GiveUp(candidates[slices.IndexFunc(candidates, damaged)])
	}
	for key, readings := range before {
		shown := members[0].Values(key)
		for _, r := range readings {
			for dot, value := range r.values {
				removed := slices.ContainsFunc(readings, func(other reading) bool {
					_, holds := other.values[dot]
					return !holds && other.clock.Covers(dot)
				})
				if removed && slices.Contains(shown, value) {
					p.fail("the salvage has brought back %s of %s", dot, key)
				}
				kept := slices.Contains(shown, value) || slices.Contains(got.Values(key), value)
				if !kept && !p.oracle.Replaced(dot, all) {
					p.fail("the salvage has neither kept nor listed %s of %s", dot, key)
				}
			}
		}
	}
}

// readPlainKeys also returns the join of the members' clocks.
func (p *play) readPlainKeys(members []*sim.Member) (readings map[string][]reading, all causal.Clock) {
	readings, all = map[string][]reading{}, causal.Clock{}
	for _, m := range members {
		r := m.Node().Replica()
		clock, err := r.Damage().Clock()
		p.Must(err)
		all.Join(clock)
		for i := range p.schedule.Load.Keys {
			key := p.keyName(i)
			if document.IsKey(key) || holds(m.Node().Damaged(), key) {
				continue
			}
			item, _, err := r.Get(p.T.Context(), key)
			if err == nil {
				item, err = item.Whole()
			}
			p.Must(err)
			values := map[causal.Dot]string{}
			for _, v := range item.Siblings {
				if !v.Tombstone {
					values[v.Dot] = string(v.Value)
				}
			}
			readings[key] = append(readings[key], reading{clock, values})
		}
	}
	return readings, all
}
