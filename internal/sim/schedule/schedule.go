// Package schedule plays random faults against a simulated cluster while clients
// use it, and holds every answer to the five promises. See docs/testing.md.
//
// A seed fixes the cluster, the faults and the clients' choices. It does not fix
// the order of goroutines within one instant, so a failure may need a few reruns.
package schedule

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/wal"
)

// A Schedule is a cluster, a workload, and what goes wrong when.
type Schedule struct {
	Seed   uint64
	Config sim.Config
	Load   Load
	Length time.Duration // after which faults and writes stop
	events []event
	// clogs says that its slow links can queue more than the bound's worth, which must go when they are mended.
	clogs bool
	// splits says that an ambush waits until the asker has staged some of a record, and not all.
	splits bool
	// reverts says that dots may be used twice, so that writes must be known by their values.
	reverts bool
}

// Load describes what clients do.
type Load struct {
	Pause          time.Duration // between requests, on average
	Keys           int
	Noise, Padding int // the bytes of a value that will not compress, and that will
	// Words is how many a value has besides, in a language that changes every languageLife.
	Words int
	// Wide, unless it is zero, is the most noise in every third value. Half the writes then carry no context.
	Wide int
	// Documents makes three keys in four those of documents.
	// Counters makes nearly all their patches those of counters.
	Documents, Counters bool
	// Queries gives the documents indexes, and makes a fifth of the requests queries.
	Queries bool
}

type event struct {
	at   time.Duration
	what string
	do   func(*play)
}

// Random returns the schedule of a seed.
func Random(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 1))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members:     oneOf(p.Rand, 2, 3, 3, 3, 4, 4, 5),
			Round:       time.Second,
			Retention:   oneOf(p.Rand, 6*time.Second, 12*time.Second, 168*time.Hour, 168*time.Hour),
			LogLimit:    oneOf[int64](p.Rand, wal.LimitMin, wal.LimitMin, 64<<10, 64<<20),
			Memory:      oneOf[int64](p.Rand, 1<<20, 4<<20),
			RepairRate:  oneOf[int64](p.Rand, 16<<10, 128<<10, 0),
			MaxSiblings: oneOf(p.Rand, 4, 0, 0),
		},
		Load:   Load{Pause: 80 * time.Millisecond, Keys: oneOf(p.Rand, 4, 16, 40), Noise: oneOf(p.Rand, 0, 400, 1200)},
		Length: p.between(20*time.Second, 45*time.Second),
	}
	if p.IntN(8) == 0 {
		p.Load.Padding = 12 << 10 // so that a transfer has several parts
	}
	if p.IntN(50) == 0 {
		p.Config.Members = 11 // so that not all are neighbours
	}
	p.plan(faults)
	return p.Schedule
}

// Interrupting returns the schedule of Random. For one seed in four, each member also loses power as it stages its first chunk.
// A transfer there is over in a moment, so that its own ambushes seldom leave one to be resumed.
func Interrupting(seed uint64) *Schedule {
	s := Random(seed)
	if seed%4 == 0 {
		s.add(0, func(p *play) {
			for _, m := range p.Members {
				m.Disk.CutPowerAt(sim.On("create", "/stage/000000.sst"), 0)
			}
		}, "cut the power of each member as it stages its first chunk")
	}
	return s
}

// Shipped returns a schedule of one of three other kinds, with every setting as `depot serve` has it by default.
func Shipped(seed uint64) *Schedule {
	s := [...]func(uint64) *Schedule{Random, Rotting, Faltering}[seed%3](seed)
	s.Config = sim.Config{Members: s.Config.Members, Round: node.DefaultGossipInterval, LogLimit: node.DefaultLogLimit, Memory: node.DefaultMemory}
	return s
}

// Dictionaries returns a schedule of one of three other kinds, whose values teach dictionaries, and then change in kind.
func Dictionaries(seed uint64) *Schedule {
	s := [...]func(uint64) *Schedule{SlowTransfers, Random, Rotting}[seed%3](seed)
	s.Config.SampleBytes, s.Load.Words, s.Load.Noise, s.Load.Padding = 4<<10, 60, s.Load.Noise/4, 0
	return s
}

// Purging returns a schedule of dictionaries or of counters in which a month passes every few rounds. So dictionaries
// are renewed and dropped, origins end, and stores are purged, amid the faults.
func Purging(seed uint64) *Schedule {
	s := [...]func(uint64) *Schedule{Dictionaries, Counters}[seed%2](seed)
	s.Config.MonthRounds = 4 << (seed / 2 % 3)
	return s
}

// slowRate, in bytes a second, just lets the records of SlowTransfers through within the bound.
const slowRate = 12 << 10

// SlowTransfers returns a schedule of a seed in which state deltas are frequent,
// and last for some rounds, so that faults and edits fall in the middle of them.
func SlowTransfers(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 3))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: oneOf(p.Rand, 3, 3, 4), Round: time.Second, Retention: oneOf(p.Rand, 12*time.Second, 168*time.Hour),
			LogLimit: wal.LimitMin, Memory: 4 << 20, RepairRate: slowRate,
		},
		Load:   Load{Pause: 60 * time.Millisecond, Keys: 30, Noise: 600, Padding: 8 << 10},
		Length: 40 * time.Second,
	}
	p.plan(transferFaults)
	return p.Schedule
}

// Sides returns a schedule of a seed in which a split outlasts the logs, and leaves enough members on one side or both
// to share a state delta. The other faults fall around its heal.
func Sides(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 67))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: oneOf(p.Rand, 6, 8), Round: time.Second, Retention: oneOf(p.Rand, 20*time.Second, 168*time.Hour),
			LogLimit: wal.LimitMin, Memory: 4 << 20, RepairRate: 4 * slowRate,
		},
		Load:   Load{Pause: 150 * time.Millisecond, Keys: 30, Noise: 600, Padding: 8 << 10},
		Length: 40 * time.Second,
	}
	const split, heal = 6 * time.Second, 20 * time.Second
	order, few := p.Perm(p.Config.Members), oneOf(p.Rand, 1, 2, p.Config.Members-4)
	for _, a := range order[:few] {
		for _, b := range order[few:] {
			p.cutFor(split, heal-split, who(a), who(b))
		}
	}
	switch seed % 4 {
	case 1:
		p.Load.Documents, p.Load.Queries = true, true
	case 2: // origins end on both sides, and are retired
		p.Load.Documents, p.Load.Counters, p.Load.Keys, p.Config.RetireAfter = true, true, 8, 2
		for range 12 {
			w := p.anyone()
			p.add(p.between(0, heal/2), func(s *play) { s.depots[w].cutPower(100, 0) }, "cut the power of %s", w)
		}
	case 3:
		p.Load.Keys, p.Load.Wide, p.Load.Pause, p.Config.RepairRate = 6, 50<<10, 300*time.Millisecond, 1<<20
	}
	for range p.IntN(6) {
		oneOf(p.Rand, slices.Concat(faults, transferFaults)...)(&p, p.between(heal-time.Second, heal+8*time.Second))
	}
	return p.Schedule
}

// WideRecords returns a schedule of a seed in which large values pile up under a few keys,
// so that records are stored, read and sent in pieces (R19).
func WideRecords(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 19))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: 3, Round: time.Second, Retention: oneOf(p.Rand, 12*time.Second, 168*time.Hour),
			LogLimit: oneOf[int64](p.Rand, wal.LimitMin, wal.LimitMin, 64<<20), Memory: 2 << 20, RepairRate: 1 << 20,
		},
		Load:   Load{Pause: 100 * time.Millisecond, Keys: 3, Noise: 1500, Wide: 100 << 10},
		Length: 30 * time.Second,
	}
	p.plan(slices.Concat(faults, transferFaults))
	return p.Schedule
}

// SplitRecords returns a schedule of a seed in which such records are slow to send, and ambushes wait until one is split across chunks.
// Members soon expire, so that many of the transfers are full resyncs.
func SplitRecords(seed uint64) *Schedule {
	p := planner{Rand: rand.New(rand.NewPCG(seed, 1919))}
	p.Schedule = &Schedule{
		Seed: seed,
		Config: sim.Config{
			Members: 3, Round: time.Second, Retention: oneOf(p.Rand, 6*time.Second, 12*time.Second),
			LogLimit: wal.LimitMin, Memory: 2 << 20, RepairRate: 512 << 10,
		},
		Load:   Load{Pause: 100 * time.Millisecond, Keys: 6, Noise: 200, Wide: 140 << 10},
		Length: 30 * time.Second,
		splits: true,
	}
	p.plan(append(slices.Clip(transferFaults), (*planner).outage, (*planner).outage))
	for range 4 {
		p.ambush(p.between(0, p.Length))
	}
	return p.Schedule
}

// RottingWideRecords returns the schedule of Rotting with such records, which are then repaired in pieces too.
func RottingWideRecords(seed uint64) *Schedule {
	s := Rotting(seed)
	s.Load, s.Config.RepairRate, s.Config.MaxSiblings = WideRecords(seed).Load, 1<<20, 0
	return s
}

// Outage returns a schedule in which one of three members is cut off for a long
// time, and loses power in the middle of it, while clients go on at all three.
func Outage(length, round time.Duration, logLimit int64) *Schedule {
	s := &Schedule{
		Config: sim.Config{Members: 3, Round: round, Retention: 168 * time.Hour, LogLimit: logLimit},
		Load:   Load{Pause: length / 2000, Keys: 100, Noise: 400},
		Length: length + length/10,
	}
	s.add(length/10, func(p *play) { p.Partition(p.Members[2]) }, "cut c off")
	s.add(length/2, func(p *play) { p.Members[2].PowerCut() }, "cut the power of c")
	return s
}

func (s *Schedule) add(at time.Duration, do func(*play), format string, args ...any) {
	if at < s.Length {
		s.events = append(s.events, event{at, fmt.Sprintf(format, args...), do})
		slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	}
}

func (s *Schedule) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "seed %d: %+v %+v\n", s.Seed, s.Config, s.Load)
	for _, e := range s.events {
		fmt.Fprintf(&b, "%9.3f %s\n", e.at.Seconds(), e.what)
	}
	fmt.Fprintf(&b, "%9.3f faults and writes stop", s.Length.Seconds())
	return b.String()
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }
