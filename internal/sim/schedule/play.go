package schedule

import (
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/sim/oracle"
	"depotledger.example/depot/internal/storage/disk"
)

// trimRounds is how long trimming may take once all are level: a lease's grace,
// and reports that then cross the cluster.
const trimRounds = 40

// A play is one run of a schedule. One goroutine takes the steps, each at a
// moment when every member is waiting, and starts the clients' calls.
type play struct {
	*sim.Cluster
	schedule *Schedule
	rand     *rand.Rand
	calls    sync.WaitGroup
	ambushes []func(asker, sender *depot)
	nodes    []*node.Node // every run so far
	reverts  *reverts     // nil unless the schedule has them

	mu       sync.Mutex // guards all below, and the depots
	depots   []*depot
	oracle   *oracle.Oracle
	contexts map[string][]causal.Context // all that were ever given out, by key
	chores   []chore
	stable   causal.Clock // the join of every watermark so far
	rotted   bool         // some disk has broken its word
	reached  Tally
}

// Play runs the schedule, fails t if a promise is broken, and returns how often
// each rare path was taken.
func (s *Schedule) Play(t *testing.T) Tally {
	p := &play{
		schedule: s, rand: rand.New(rand.NewPCG(s.Seed, 2)), oracle: oracle.New(),
		contexts: map[string][]causal.Context{}, stable: causal.Clock{}, reached: Tally{},
	}
	if s.reverts {
		p.reverts = &reverts{play: p, sightings: map[string][]sighting{}, made: map[*oracle.Write]making{}}
	}
	sim.Run(t, s.Config, func(c *sim.Cluster) {
		p.Cluster = c
		defer p.calls.Wait()
		if s.Load.Queries {
			p.declareIndexes()
		}
		for _, m := range c.Members {
			p.adopt(m).began()
		}
		p.misbehave()
		p.settle()
		p.countRepairs()
		p.reached[ExactDocument] = p.oracle.ExactDocuments
	})
	return p.reached
}

func (p *play) fail(format string, args ...any) {
	p.Note("FAILED: "+format, args...)
	p.T.Helper()
	p.T.Errorf(format, args...)
}

func (p *play) count(path Path) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reached[path]++
}

func (p *play) step(pause time.Duration) {
	if p.Sleep(max(pause, time.Millisecond)); p.T.Failed() {
		p.T.FailNow()
	}
}

// misbehave plays the faults, while clients come and go.
func (p *play) misbehave() {
	events := p.schedule.events
	for began := time.Now(); time.Since(began) < p.schedule.Length; {
		// Mostly bursts, so that edits overtake one another.
		p.step(time.Duration(p.rand.Float64() * float64(p.schedule.Load.Pause) * oneOf(p.rand, 0.1, 0.1, 0.8, 7)))
		p.watchWatermarks()
		p.watchLocality()
		switch {
		case len(events) > 0 && time.Since(began) >= events[0].at:
			p.Note("%s", events[0].what)
			events[0].do(p)
			events = events[1:]
		case p.spring():
		case slices.ContainsFunc(p.depots, (*depot).tend):
		case p.reverts != nil:
			p.reverts.request(oneOf(p.rand, p.depots...))
		case p.schedule.Load.Documents && p.rand.IntN(8) == 0:
			oneOf(p.rand, p.depots...) // a pause, whose draws keep the schedules of the seeds that are on record
		default:
			p.request(oneOf(p.rand, p.depots...))
		}
	}
}

// spring sets off the next ambush, if some member is staging a state delta.
func (p *play) spring() bool {
	for _, d := range p.depots {
		if len(p.ambushes) == 0 || !d.Up() {
			continue
		}
		if incoming := d.Node().Replica().Transfers().Incoming(); incoming != nil && p.inAmbush(d) {
			p.ambushes[0](d, p.depots[incoming.Sender-1])
			p.ambushes = p.ambushes[1:]
			return true
		}
	}
	return false
}

// inAmbush decides whether to strike now at a member that is staging a state delta.
func (p *play) inAmbush(d *depot) bool {
	if !p.schedule.splits {
		return p.rand.IntN(2) == 0
	}
	var staged replica.IncomingProgress
	if disk.Load(d.Disk.FS(), path.Join(sim.DataDir, replica.IncomingDir, "progress.json"), &staged) != nil || staged.Split.Key == "" {
		return false
	}
	p.count(SplitAmbush)
	return true
}

// watchWatermarks checks R10: no watermark passes what a founder
// that has never expired has, before a power cut or after.
func (p *play) watchWatermarks() {
	var waitedFor []*depot
	for _, d := range p.depots {
		if d.Up() {
			p.stable.Join(d.Watermark())
			if d.founder() && d.disks == 0 && !d.dismissed && !d.EverExpired() {
				waitedFor = append(waitedFor, d)
			}
		}
	}
	if p.reverts != nil {
		return
	}
	for _, d := range waitedFor {
		if r, lacks := d.Node().Replica(), p.stable.Beyond(d.Clock()); len(lacks) > 0 && !d.closedByReads(r) {
			p.fail("a watermark has reached %v, which %s lacks", lacks.Dots(), d)
		}
	}
}

// settle ends every fault, and demands convergence, for some seeds with the load still on, and then trimming.
func (p *play) settle() {
	p.Note("faults stop")
	p.noteExpiries()
	p.Heal()
	for i, a := range p.Members {
		a.Disk.Mend()
		for _, b := range p.Members[:i] {
			p.Net.Shape(a, b, sim.Delay, 0)
		}
	}
	if p.schedule.clogs {
		p.Note("bytes that had up to %v to wait are let go", p.Net.Unclog())
	}
	p.calls.Wait()
	members := p.revive()
	if p.reverts != nil {
		p.reverts.salvage(members)
	}
	began, repaired := time.Now(), p.repairBytes()
	load := p.afterload(members)
	for withheld := time.Duration(0); load.goesOn() || !p.converged(members); {
		p.step(p.Config.Round / 4)
		p.watchLocality()
		if p.vouch(members) {
			began = time.Now()
		}
		transfers := time.Duration(p.repairBytes()-repaired) * time.Second / time.Duration(p.Config.RepairRate)
		// A transfer that is made over and over must not buy itself more time.
		if time.Since(began) > sim.ConvergeRounds*p.Config.Round+min(transfers, sim.ConvergeRounds*p.Config.Round) {
			// Edits leave a member with a hole only once its repair has got nowhere, at each hop.
			if slices.ContainsFunc(members, hasNoGoodCopy) {
				withheld = time.Duration(len(members)) * sim.ConvergeRounds * p.Config.Round
			}
			if time.Since(began) < withheld {
				continue
			}
			p.T.Fatalf("no convergence in %d rounds and %v for transfers:\n%s", sim.ConvergeRounds, transfers, p.Cluster)
		}
	}
	p.reached[slowestConvergence] = int(time.Since(began) / p.Config.Round)
	if p.rotted && !p.mend(members) {
		return
	}
	p.audit(members)
	p.Await("trimming to catch up", trimRounds, func() bool {
		return p.converged(members) && !slices.ContainsFunc(members, func(m *sim.Member) bool {
			r := m.Node().Replica()
			return !r.Watermark().CoversAll(r.Clock()) || r.Tombstones() > 0
		})
	})
	p.audit(members)
	for _, m := range members {
		p.checkTrimmed(m)
		if p.reverts == nil && p.depots[m.ID-1].disks == 0 && says(m, "writes_in_escrow") { // W24 allows it a disk that went back
			p.fail("%s says writes_in_escrow, and no machine has been reverted", m)
		}
		p.checkConflicts(m)
		if p.schedule.Load.Queries {
			p.checkIndexes(m)
		}
	}
}

// vouch gives the operator's word, once, to a member whose disk was put back, if no other can judge its last edits.
// That is so when all had those by state deltas. It reports whether it did.
func (p *play) vouch(members []*sim.Member) bool {
	for _, m := range members {
		if p.reverts != nil || p.depots[m.ID-1].disks == 0 || len(m.Options.NotResumed) > 0 || !says(m, "edits_in_doubt") {
			continue
		}
		unknownToAll := func(h causal.Head) bool {
			findings := map[causal.Finding]bool{}
			for _, other := range members {
				if heads := other.Node().Replica().Heads(); other.Clock()[h.Origin] > h.Counter {
					findings[max(heads.Judge(h), heads.JudgeByLog([]causal.Head{h}, 0)[h])] = true
				}
			}
			return len(findings) == 1 && findings[causal.Unknown]
		}
		if slices.ContainsFunc(m.Node().Replica().Heads().Of(m.Clock().OfMember(m.ID)), unknownToAll) {
			p.count(Vouched)
			m.Vouch()
			p.depots[m.ID-1].began()
			return true
		}
	}
	return false
}

// converged reports whether the members are level, and will stay so: one that
// another has expired has a resync still to come, though it may not know yet.
func (p *play) converged(members []*sim.Member) bool {
	return p.Level(members...) && !slices.ContainsFunc(members, func(m *sim.Member) bool { return len(m.Status().Expired) > 0 })
}

// revive gets every member running on a sound disk, and returns those that
// belong to the cluster.
func (p *play) revive() (members []*sim.Member) {
	for _, d := range p.depots {
		if p.step(0); d.Up() && d.Node().Replica().Failure() != nil {
			d.stop(0)
		}
		if !d.Up() && d.admitted() {
			p.Must(d.start())
		}
		if d.ID == 1 { // an admission whose answer was given up on may be on its disk, and not yet in its roster
			_, err := d.Node().Replica().Membership().CurrentRoster(p.T.Context())
			p.Must(err)
		}
	}
	for _, d := range p.depots {
		// The first member makes every removal. But with both its copies damaged, it lacks that one until it is repaired.
		knows := func(m *sim.Member) bool {
			return (m == p.Members[0] || len(p.Members[0].Node().Damaged()) > 0) && m.Node().Replica().Roster().Removed(d.ID)
		}
		if d.Up() && !slices.ContainsFunc(p.Up(), knows) {
			members = append(members, d.Member)
		}
	}
	return members
}

// audit reads everything at every member. They are level, and each has kept
// what it acknowledged, so every such write is now everywhere.
func (p *play) audit(members []*sim.Member) {
	if p.reverts != nil {
		p.reverts.audit(members)
		return
	}
	for _, m := range members {
		d := p.depots[m.ID-1]
		p.step(0)
		p.scan(d.visit(true), false)
		if p.schedule.Load.Documents {
			p.scan(d.visit(true), true)
		}
		for i := range p.schedule.Load.Keys {
			p.step(0)
			p.get(d.visit(true), p.keyName(i))
		}
	}
	p.step(0)
}

// checkTrimmed looks for tombstones that never got into the trimming queue.
func (p *play) checkTrimmed(m *sim.Member) {
	for i := range p.schedule.Load.Keys {
		if item := m.Get(p.keyName(i)); p.hasTombstone(item) {
			p.fail("%s has finished trimming, and still has a tombstone for %s: %v\n%s", m, item.Key, item.Context, p.Cluster)
		}
	}
}
