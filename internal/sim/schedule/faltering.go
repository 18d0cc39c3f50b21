package schedule

import (
	"math/rand/v2"
	"time"
)

// Faltering returns a schedule of one of three kinds, with disks that stop working for a while and lose nothing.
// Nothing has rotted, so no read may be refused as damaged.
func Faltering(seed uint64) *Schedule {
	base := []func(uint64) *Schedule{Random, Random, SlowTransfers, Aging}[seed%4]
	p := planner{Schedule: base(seed), Rand: rand.New(rand.NewPCG(seed, 9))}
	p.Config.ScrubInterval = oneOf(p.Rand, 2*time.Second, time.Hour)
	for range 2 + p.IntN(6) {
		fault := oneOf(p.Rand, (*planner).failReads, (*planner).failReads, (*planner).turnReadOnly, (*planner).turnReadOnly, (*planner).useUpDescriptors)
		fault(&p, p.between(time.Second, p.Length), p.anyone())
	}
	return p.Schedule
}

// These end by timers of their own, since a start or a stop may be waiting for them.

func (p *planner) failReads(at time.Duration, w who) {
	lasting := p.lasting()
	percent := oneOf(p.Rand, 100, 100, 70, 30)
	p.add(at, func(s *play) {
		d := s.depots[w]
		d.falter(lasting)
		time.AfterFunc(lasting, d.Disk.FailReads(func(string, int64) bool { return rand.IntN(100) < percent }))
	}, "fail %d%% of the reads of %s for %v", percent, w, lasting)
}

func (p *planner) useUpDescriptors(at time.Duration, w who) {
	lasting := p.lasting()
	p.add(at, func(s *play) {
		d := s.depots[w]
		d.falter(lasting)
		time.AfterFunc(lasting, d.Disk.UseUpDescriptors())
	}, "leave %s without descriptors for %v", w, lasting)
}

func (p *planner) turnReadOnly(at time.Duration, w who) {
	lasting := p.lasting()
	p.add(at, func(s *play) {
		d := s.depots[w]
		s.raise(&d.mayFail)
		d.Disk.SetReadOnly(true)
		time.AfterFunc(lasting, func() { d.Disk.SetReadOnly(false) })
	}, "make the disk of %s read-only for %v", w, lasting)
}

// falter excuses failed reads for a while.
func (d *depot) falter(lasting time.Duration) {
	if until, known := time.Now().Add(lasting), d.faltersUntil.Load(); known == nil || until.After(*known) {
		d.faltersUntil.Store(&until)
	}
}
