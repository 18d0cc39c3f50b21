// Package fleet predicts how fast edits spread. It runs hundreds of real protocol cores in
// one goroutine, over a model of their processors, disks and links, and a seed replays
// exactly. Edits are only counted, so it says nothing about right answers: package sim does.
// journal/tuning-by-simulation.md describes the model, and how close it comes to real machines.
package fleet

import (
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

const (
	// settle is the time for links and routes to form, before the first edit.
	settle = 2 * time.Second
	// starvedSlowness is that of a member with a tenth of a core.
	starvedSlowness = 10
)

// z99 is the 99th percentile of the standard normal distribution.
const z99 = 2.326

// epoch is when every run begins, for the cores. All other times count from it.
var epoch = time.Unix(1_800_000_000, 0)

// A fleet is one run.
type fleet struct {
	Setting
	tuning   protocol.Tuning
	now      time.Duration
	agenda   agenda
	rand     *rand.Rand
	ids      protocol.Members
	members  []*member
	crews    crews
	meter    meter
	recovery recovery
	trace    tracer
}

// A tracer is told of every event that a core takes, and of what the core has decided.
type tracer func(at time.Duration, member causal.MemberID, e protocol.Event, decided protocol.Ready)

// Run plays a setting to its end, with every member tuned alike.
func Run(s Setting, tuning protocol.Tuning) (Result, error) { return runTraced(s, tuning, nil) }

func runTraced(s Setting, tuning protocol.Tuning, trace tracer) (Result, error) {
	if err := s.check(); err != nil {
		return Result{}, err
	} else if min(tuning.Round, tuning.LingerMin, tuning.LingerMax, tuning.HedgeTick) <= 0 || tuning.FramesMax <= 0 {
		return Result{}, errors.New("the round, the lingers, the hedge's tick and the frames a second must be above zero")
	}
	if s.Split+s.TroubleFor == 0 && !s.Restart {
		s.LoadOn = 0
	}
	s, tuning = s.scaled(tuning)
	f := &fleet{Setting: s, tuning: tuning, trace: trace, rand: rand.New(rand.NewPCG(s.Seed, 0))}
	f.crews, f.meter, f.recovery = newCrews(f), meter{f: f}, recovery{f: f}
	slowness, stolen := f.factors(s.Slowest), f.factors(s.StolenSkew)
	for i := range s.Members {
		f.ids = append(f.ids, idOf(i))
		f.members = append(f.members, newMember(f, i, newMachine(f, slowness[i], s.Stolen*stolen[i])))
	}
	f.layLines()
	for _, m := range f.members {
		f.at(time.Duration(f.rand.Int64N(int64(tuning.Round))), m.start)
	}
	f.at(settle, f.crews.begin)
	f.at(f.timedFrom(), f.meter.begin)
	f.at(f.timedUntil(), f.meter.end)
	f.planFaults()
	for f.agenda.events[0].at <= f.timedUntil()+f.Drain || f.meter.awaitsAgreement() || f.LoadOn > 0 && !f.recovery.done {
		e := f.agenda.next()
		f.now = e.at
		e.do()
	}
	return f.meter.finish(), nil
}

func (f *fleet) timedFrom() time.Duration  { return settle + f.Warmup }
func (f *fleet) timedUntil() time.Duration { return f.timedFrom() + f.Duration }
func (f *fleet) healedAt() time.Duration   { return f.timedUntil() + max(f.Split, f.TroubleFor) }
func (f *fleet) time() time.Time           { return epoch.Add(f.now) }

// planFaults deals the faults out among the members, at most one to each.
func (f *fleet) planFaults() {
	order := f.rand.Perm(f.Members)
	deal := func(n int, begin, lasts time.Duration, leave, comeBack func(*member)) {
		for _, i := range order[:n] {
			f.members[i].faulty = true
			f.at(begin, func() { leave(f.members[i]) })
			if lasts != never {
				f.at(begin+lasts, func() { comeBack(f.members[i]) })
			}
		}
		order = order[n:]
	}
	deal(f.Away, 0, never, func(m *member) { m.cutOff(-1 - m.index) }, nil)
	cut := 0
	deal(f.Cut, f.timedFrom()+f.CutAt, f.CutFor, func(m *member) { m.cutOff(1 + cut/f.Together); cut++ }, (*member).heal)
	deal(f.Kill, f.timedFrom()+f.KillAt, f.KillFor, (*member).kill, (*member).restart)
	deal(f.Starved, 0, never, func(m *member) {
		m.starved, m.machine.slowness = true, m.machine.slowness*starvedSlowness
	}, nil)
	f.planTrouble(order)
}

// A member has one origin, and both are known here by its index.
func idOf(index int) causal.MemberID   { return causal.MemberID(index + 1) }
func indexOf(id causal.MemberID) int   { return int(id) - 1 }
func originOf(index int) causal.Origin { return causal.NewOrigin(idOf(index), 0) }

// factors deals out the quantiles of a log-normal distribution among the members, as the lab does. Their median is 1.
func (f *fleet) factors(highest float64) (factors []float64) {
	quantile := func(rank int) float64 { return math.Erfinv((2*float64(rank)+1)/float64(f.Members) - 1) }
	for _, rank := range f.rand.Perm(f.Members) {
		factors = append(factors, math.Pow(highest, quantile(rank)/quantile(f.Members-1)))
	}
	return factors
}

// exponential draws the time until the next of some events that come by chance.
func (f *fleet) exponential(mean time.Duration) time.Duration {
	return scale(mean, f.rand.ExpFloat64())
}

// logNormal draws a time, given its median and its 99th percentile.
func (f *fleet) logNormal(median, p99 time.Duration) time.Duration {
	return scale(median, math.Pow(float64(p99)/float64(median), f.rand.NormFloat64()/z99))
}

func scale(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
