package schedule

import (
	"math/rand/v2"
	"time"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// UnevenMembers returns a schedule of a seed in which members differ: some cannot be called,
// some have slow links, and some have other settings. The first and the last outlast the faults.
func UnevenMembers(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 8))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: oneOf(p.Rand, 2, 3, 3, 4, 5), Round: time.Second, Retention: oneOf(p.Rand, 8*time.Second, 168*time.Hour, 168*time.Hour),
			LogLimit: oneOf[int64](p.Rand, wal.LimitMin, wal.LimitMin, 64<<20), Memory: 1 << 20,
		},
		Load:   Load{Pause: 80 * time.Millisecond, Keys: oneOf(p.Rand, 16, 40), Noise: oneOf(p.Rand, 400, 1200)},
		Length: p.between(30*time.Second, 60*time.Second),
		clogs:  true,
	}
	p.uncallable(p.between(time.Millisecond, p.Length/2))
	p.plan(linkFaults)
	return p.Schedule
}

// uncallable puts a member behind NAT for good, which breaks its connections. The first
// member can always be called, so the rest stay connected.
func (p *planner) uncallable(at time.Duration) {
	w := p.notFirst()
	p.add(at, func(s *play) {
		s.Net.SetUncallable(s.Members[w], true)
		for _, other := range s.Members {
			s.Net.Reset(s.Members[w], other)
		}
	}, "make %s uncallable", w)
}

func (p *planner) slowMember(at time.Duration) {
	w, rate := p.anyone(), oneOf(p.Rand, 2<<10, 16<<10)
	for other := range who(p.Config.Members) {
		if other != w && p.IntN(4) > 0 {
			p.shapePair(at, w, other, p.between(0, 200*time.Millisecond), rate)
		}
	}
}

// otherSettings restarts a member with settings of its own. Only one member's retention
// differs, so it must expire nobody that the others' would not.
func (p *planner) otherSettings(at time.Duration) {
	w, logLimit, linger := p.anyone(), oneOf[int64](p.Rand, wal.LimitMin, 64<<20), oneOf(p.Rand, 0, 200*time.Millisecond)
	retention := p.Config.Retention
	if int(w) == int(p.Seed)%p.Config.Members {
		retention = oneOf(p.Rand, 3*time.Second, 1000*time.Hour)
	}
	p.add(at, func(s *play) {
		opts := &s.Members[w].Options
		opts.Retention, opts.LogLimit, opts.Linger = retention, logLimit, linger
		s.depots[w].stop(0)
	}, "restart %s with a retention of %v, a log of %d and a linger of %v", w, retention, logLimit, linger)
}
