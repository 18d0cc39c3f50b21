package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// WithFloors returns the schedules of another family, in which nearly every record that is edited twice has a floor.
// Baselines and ticks come every few rounds, one member is away for long, wall clocks are wrong, and members stop cleanly.
func WithFloors(family func(seed uint64) *Schedule) func(seed uint64) *Schedule {
	return func(seed uint64) *Schedule {
		p := planner{Schedule: family(seed), Rand: rand.New(rand.NewPCG(seed, 36))}
		p.Config.GoneMax, p.Config.TickRounds = 1, oneOf(p.Rand, 1, 2, 2, 5)
		p.Config.Members, p.Load.Keys = max(p.Config.Members, oneOf(p.Rand, 3, 4, 5)), min(p.Load.Keys, 16)
		away, at := p.anyone(), p.between(p.Length/4, p.Length/2)
		for other := range who(p.Config.Members) {
			p.cutFor(at, p.Length/3, away, other)
		}
		for range p.IntN(4) {
			p.clockJump(p.between(0, p.Length))
		}
		for range p.IntN(4) { // too little to end the origin
			w, skew := p.anyone(), p.between(0, 3*time.Second)-1500*time.Millisecond
			p.add(p.between(0, p.Length), func(s *play) { s.Members[w].SetWallClock(skew) }, "make the wall clock of %s wrong by %v", w, skew)
		}
		for range p.IntN(3) {
			w := p.anyone()
			p.add(p.between(p.Length/4, p.Length), func(s *play) { s.depots[w].stop(time.Second) }, "stop %s for a second", w)
		}
		return p.Schedule
	}
}

// noteHorizon counts what a read's context has of floors.
func (p *play) noteHorizon(c causal.Context) {
	for path, reached := range map[Path]bool{
		Floor:     c.Horizon.Floor != 0,
		Baseline:  c.Horizon.Baseline.Counter > 0,
		Exception: len(c.Horizon.Exceptions) > 0,
		StampBan:  slices.ContainsFunc(c.Bans, func(b causal.Ban) bool { return len(b.Until) > 0 }),
	} {
		if reached {
			p.reached[path]++
		}
	}
}

// noteOldBaselines counts the ops whose baseline is no longer the one that the member's own contexts name.
func (p *play) noteOldBaselines(r *replica.Replica, w *write) {
	for _, op := range w.Ops {
		if name, named := op.Context.Horizon.Baseline, r.Baselines().Named(); name.Counter > 0 && named != nil && named.Name != name {
			p.reached[OtherBaseline]++
		}
	}
}
