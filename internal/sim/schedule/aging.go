package schedule

import (
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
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

// Reopening returns a schedule of a seed in which an origin's last edits reach only one member, which then
// expires, and their author loses its disk. So the origin is retired without them, and they come later.
func Reopening(seed uint64) *Schedule {
	p := planner{Schedule: Aging(seed), Rand: rand.New(rand.NewPCG(seed, 18))}
	p.Config.Members, p.Config.Retention, p.Length, p.events = 5, 8*time.Second, 100*time.Second, nil
	const author, holder = who(3), who(4)
	at, back := p.between(8*time.Second, 12*time.Second), p.between(70*time.Second, 90*time.Second)
	for other := range author {
		p.cutFor(at, 7*time.Second, author, other)
		p.cutFor(at, back-at, holder, other)
	}
	p.cutFor(at+6*time.Second, back-at, author, holder)
	p.add(at+6500*time.Millisecond, func(s *play) { s.depots[author].wipe() }, "wipe %s", author)
	p.add(at+14*time.Second, func(s *play) { s.depots[author].override() }, "tell %s to answer without %s", author, holder)
	for next := at + 15*time.Second; next < p.Length; next += p.between(time.Second, 4*time.Second) {
		w, keep := oneOf(p.Rand, author, p.anyone()), p.keep()
		p.add(next, func(s *play) { s.depots[w].cutPower(keep, 0) }, "cut the power of %s, keeping %d%%", w, keep)
	}
	for range p.IntN(4) {
		oneOf(p.Rand, faults...)(&p, p.between(back-5*time.Second, p.Length))
	}
	return p.Schedule
}

// noteAging counts what a read meets of retired origins.
func (p *play) noteAging(v visit) {
	r := v.node.Replica()
	clock := r.Clock()
	if len(v.before) > len(clock) {
		p.reached[Swept]++
	}
	for origin, n := range clock {
		if last := r.Origins().Last(origin); 0 < last && last < n {
			p.reached[Reopened] = 1
		}
	}
}

// noteOldContexts counts the ops that name an origin which has left the clock.
func (p *play) noteOldContexts(v visit, w *write) {
	clock := v.node.Replica().Clock()
	for _, op := range w.Ops {
		if slices.ContainsFunc(op.Context.Seen, func(r causal.Range) bool { return v.before.Covers(r.Last()) && clock[r.Origin] == 0 }) {
			p.reached[SweptContext]++
		}
	}
}
