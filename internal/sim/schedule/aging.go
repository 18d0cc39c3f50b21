package schedule

import (
	"math/rand/v2"
	"time"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// Aging returns a schedule of a seed in which members restart often and retire their origins as
// soon as they can (R17). The other faults come late, so that they meet clocks which leave origins out.
func Aging(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 17))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: oneOf(p.Rand, 2, 3, 3, 4), Round: time.Second, Retention: oneOf(p.Rand, 8*time.Second, 8*time.Second, 168*time.Hour),
			LogLimit: oneOf[int64](p.Rand, wal.LimitMin, wal.LimitMin, 64<<10), Memory: 1 << 20, RetireAfter: 2,
		},
		Load:   Load{Pause: 120 * time.Millisecond, Keys: oneOf(p.Rand, 16, 40), Noise: oneOf(p.Rand, 400, 1200)},
		Length: p.between(60*time.Second, 90*time.Second),
	}
	for at := time.Second; at < p.Length; at += p.between(time.Second, 4*time.Second) {
		w, keep := p.anyone(), p.keep()
		p.add(at, func(s *play) { s.depots[w].cutPower(keep, 0) }, "cut the power of %s, keeping %d%%", w, keep)
	}
	for range 2 + p.IntN(6) {
		fault := oneOf(p.Rand, faults...)
		oneOf(p.Rand, fault, fault, (*planner).partition, (*planner).wipe, (*planner).rollBack)(&p, p.between(15*time.Second, p.Length))
	}
	if w, at := p.anyone(), p.between(5*time.Second, p.Length/2); p.IntN(2) == 0 { // long enough for origins to be swept behind its back
		for other := range who(p.Config.Members) {
			p.cutFor(at, 35*time.Second, w, other)
		}
	}
	return p.Schedule
}
