package schedule

import (
	"math/rand/v2"

	"depotledger.example/depot/internal/format"
)

// Upgrading returns a schedule of one of several other kinds, in a cluster that begins at level 3. Its links and disks
// are then those of release 3.0. For three seeds in four, one member is raised at some moment among the faults.
func Upgrading(seed uint64) *Schedule {
	kinds := [...]func(uint64) *Schedule{Random, SlowTransfers, Rotting, Queries, Dictionaries, Faltering, Random}
	s, p := kinds[seed%uint64(len(kinds))](seed), planner{Rand: rand.New(rand.NewPCG(seed, 25))}
	s.Config.Level = format.Previous
	if member := p.IntN(s.Config.Members); seed%4 != 0 {
		s.add(p.between(0, s.Length), func(p *play) {
			if n, up := p.Members[member].Running(); up {
				_ = n.Format().Raise() // its disk may be failing, or lose power
			}
		}, "raise the level of member %d", member+1)
	}
	return s
}
