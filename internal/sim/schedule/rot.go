package schedule

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// mendRounds is how long repairs may take once all are level and have found their damage.
const mendRounds = 15

// Rotting returns a schedule of one of three kinds, with disks that break their word beside its other faults.
func Rotting(seed uint64) *Schedule {
	base := []func(uint64) *Schedule{Random, Random, Random, SlowTransfers, UnevenMembers}[seed%5]
	p := planner{Schedule: base(seed), Rand: rand.New(rand.NewPCG(seed, 4))}
	p.Config.ScrubInterval = oneOf(p.Rand, 2*time.Second, 8*time.Second, time.Hour)
	if p.Config.RepairRate != slowRate {
		p.Load.Keys, p.Load.Noise = oneOf(p.Rand, 16, 40), oneOf(p.Rand, 400, 1200, 3000) // so that a table has several blocks
	}
	victims := []who{p.anyone()}
	for range p.IntN(2 * p.Config.Members) {
		victims = append(victims, p.anyone())
	}
	for range 2 + p.IntN(10) {
		fault := oneOf(p.Rand, (*planner).spoil, (*planner).spoil, (*planner).spoil, (*planner).stray, (*planner).hang, (*planner).startFull)
		fault(&p, p.between(time.Second, p.Length), oneOf(p.Rand, victims...))
	}
	return p.Schedule
}

func (p *planner) aPath() string {
	return oneOf(p.Rand, "", "", ".sst", ".sst", ".sst", "/store/", "MANIFEST", "/stage/", "/snapshots/", ".json", "/dictionaries/")
}

// mayRot leaves out what would lose the member's disk altogether, which other faults do:
// one of the two manifests, and the first member's word that its disk is to be trusted.
func (d *depot) mayRot(path string) bool {
	isCopy := strings.Contains(path, "MANIFEST.copy")
	switch {
	case strings.Contains(path, "/"+replica.LogDir+"/"):
		return false
	case strings.Contains(path, "/"+replica.StoreDir+"/MANIFEST"):
		return isCopy == (d.ID%2 == 0)
	}
	return d.ID > 1 || !strings.Contains(path, "standing")
}

// aPlace picks a byte of some file whose path contains text, the larger files more often.
func (d *depot) aPlace(text string) (path string, offset int64) {
	files := slices.DeleteFunc(d.Disk.Files(text), func(f sim.File) bool { return !d.mayRot(f.Path) })
	if len(files) == 0 {
		return "", 0
	}
	f := files[d.play.rand.IntN(1+d.play.rand.IntN(len(files)))]
	d.noteRot(strings.Contains(f.Path, "standing"))
	d.noteSpoilt(f.Path)
	return f.Path, d.play.rand.Int64N(f.Size)
}

func (d *depot) noteRot(ofNodeState bool) {
	d.play.mu.Lock()
	defer d.play.mu.Unlock()
	d.rots, d.play.rotted = d.rots+1, true
	d.doubtful = d.doubtful || ofNodeState
}

func (d *depot) noteSpoilt(path string) {
	if strings.HasSuffix(path, disk.TableSuffix) {
		d.spoiltTables.Add(1)
	}
}

// mayHaveLostSessions reports whether both copies of an incarnation's end may be lost. They are in different tables.
func (d *depot) mayHaveLostSessions() bool { return d.spoiltTables.Load() >= 2 }

func (p *planner) spoil(at time.Duration, w who) {
	text, how, spoil := p.aPath(), "flip a bit", (*sim.Disk).Flip
	if p.IntN(3) == 0 {
		how, spoil = "lose a sector", (*sim.Disk).Unreadable
	}
	p.add(at, func(s *play) {
		path, offset := s.depots[w].aPlace(text)
		s.Note("that is %s at %d", path, offset)
		spoil(s.Members[w].Disk, path, offset)
	}, "%s at %s, in a file with %q", how, w, text)
}

func (p *planner) stray(at time.Duration, w who) {
	text, n, misdirected := p.aPath(), 1+p.IntN(4), p.IntN(2) == 0
	p.add(at, func(s *play) {
		d := s.depots[w]
		nth := sim.Nth(n, func(op sim.Op) bool { return sim.On("write", text)(op) && d.mayRot(op.Path) })
		chosen := func(op sim.Op) bool {
			strikes := nth(op)
			if strikes {
				d.noteSpoilt(op.Path)
			}
			return strikes
		}
		if d.noteRot(d.ID > 1 && strings.Contains("standing.json", text)); misdirected {
			path, offset := d.aPlace("")
			d.Disk.MisdirectWriteAt(chosen, path, offset)
		} else {
			d.Disk.LoseWriteAt(chosen)
		}
	}, "make write %d on %q at %s go astray (into another file: %t)", n, text, w, misdirected)
}

// These two end by timers of their own, since a start or a stop may be waiting for them.

func (p *planner) hang(at time.Duration, w who) {
	text, lasting := oneOf(p.Rand, "", "/log/", ".sst", "MANIFEST", "/stage/", "standing"), p.lasting()
	p.add(at, func(s *play) { time.AfterFunc(lasting, s.Members[w].Disk.HangSyncs(text)) }, "hang the syncs of %q at %s for %v", text, w, lasting)
}

func (p *planner) startFull(at time.Duration, w who) {
	keep, lasting := p.keep(), p.lasting()
	p.add(at, func(s *play) {
		d := s.depots[w]
		d.cutPower(keep, 0)
		d.Disk.SetCapacity(d.Disk.Used())
		time.AfterFunc(lasting, func() { d.Disk.SetCapacity(sim.Roomy) })
		d.mustStart(true)
	}, "start %s again on a disk that stays full for %v", w, lasting)
}

// watchLocality checks that holes spread only as the last way. A member whose disk has kept its word refuses
// only keys of which another has said that it has no good copy, while that one held edits which this member lacked.
func (p *play) watchLocality() {
	if !p.rotted {
		return
	}
	for _, sender := range p.depots {
		if !sender.Up() || len(sender.Node().Damaged()) == 0 || !hasNoGoodCopy(sender.Member) {
			continue
		}
		holes := sender.Node().Damaged()
		if sender.rots == 0 {
			holes = store.Intersect(holes, sender.mayRefuse)
		}
		for _, d := range p.depots {
			if !d.Up() || len(d.Node().Replica().Origins().With(d.Clock()).Lacking(sender.Clock())) > 0 || !d.Node().Ready() {
				d.mayRefuse = store.Union(slices.Concat(d.mayRefuse, holes))
			}
		}
	}
	for _, d := range p.depots {
		if d.rots == 0 && d.Up() && len(store.Subtract(d.Node().Damaged(), d.mayRefuse)) > 0 {
			p.fail("%s refuses %q for another member's damage", d, d.Node().Damaged())
		}
	}
}

func holds(ranges []store.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r store.Range) bool { return r.Holds(key) })
}

// mend has every member look for damage, and reports whether all of it is repaired. A member that
// still has some must say that there is no good copy, and be right. All that can be read is then audited, and salvaged.
func (p *play) mend(members []*sim.Member) bool {
	p.scrub(members)
	damaged := func(m *sim.Member) bool { return len(m.Node().Damaged()) > 0 }
	for began := time.Now(); slices.ContainsFunc(members, damaged); p.step(p.Config.Round / 4) {
		if time.Since(began) < mendRounds*p.Config.Round {
			continue
		}
		for _, m := range members {
			for _, keys := range m.Node().Damaged() {
				if !hasNoGoodCopy(m) || p.couldRebuild(m, keys.From, members) {
					p.fail("%s has not repaired %q, and has a good copy in reach or does not say so\n%s", m, keys, p.Cluster)
				}
			}
		}
		p.count(NoGoodCopy)
		p.audit(slices.DeleteFunc(slices.Clone(members), func(m *sim.Member) bool { return !m.Node().Ready() }))
		if p.reverts == nil {
			p.salvage(members)
		}
		return false
	}
	return true
}

func hasNoGoodCopy(m *sim.Member) bool { return says(m, "no_good_copy") }

// couldRebuild reports whether m's log has all of its edits that the members which can read a key lack.
// A member counts only if m has its edits, or could get them from it by a state delta.
func (p *play) couldRebuild(m *sim.Member, key string, members []*sim.Member) bool {
	have := causal.Clock{}
	for _, other := range members {
		damaged := other.Node().Damaged()
		if !holds(damaged, key) && (len(damaged) == 0 && other.Node().Ready() || m.Clock().CoversAll(other.Clock())) {
			have.Join(other.Clock())
		}
	}
	log := m.Node().Replica().Log()
	for entries, err := range log.Pass(log.Oldest) {
		p.Must(err)
		for _, e := range entries {
			if !e.Hole() && e.First.Counter == have[e.First.Origin]+1 {
				have.Raise(e.Last())
			}
		}
	}
	return len(have) > 0 && have.CoversAll(m.Clock())
}

func (p *play) scrub(members []*sim.Member) {
	for _, m := range members {
		m.Node().Scrub()
	}
	p.Await("the scrubs to end", mendRounds, func() bool {
		return !slices.ContainsFunc(members, func(m *sim.Member) bool { return m.Status().Scrub.Running })
	})
}
