package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/lab/shaper"
	"depotledger.example/depot/internal/replication/protocol"
)

// spareCores is the least that pinning leaves for the load and the links.
const spareCores = 2

// ballastBytes spaces out the lab's own collections. With its small heap it would
// be marking a tenth of the time, and that wait would count as the members'.
const ballastBytes = 512 << 20

// rig is a running, filled cluster, and the means to load it.
type rig struct {
	Setting
	*cluster.Cluster
	layout
	plan    load.Plan
	members []*cluster.Member
	clients []*client.Client
	log     io.Writer
	began   time.Time
	undo    []func() // for close, in reverse

	// subject, if not nil, alone has a core of its own, and is the one that is profiled.
	subject   *cluster.Member
	stolen    report.Period // in which Steal applies, if that is not all the timed load
	profileIn report.Period // if a profile is to leave out the start or the end of the timed load

	depots    []*load.Depot
	excuses   report.Excuses
	busyCores float64 // of the machine, under the timed load
}

// Plan returns the standard workload at this size, with no start time.
func (s Size) Plan(seed uint64) load.Plan {
	if s.Documents {
		s.Values = string(records.Documents)
	}
	return load.Plan{
		Catalog: records.Catalog{Seed: seed, Records: s.Records, Values: records.Values(s.Values)}, Members: s.Members,
		Rate: s.Rate, Skew: s.Skew, Sample: load.SampleFor(s.Rate, s.Sample), Warmup: s.Warmup, Duration: s.Duration,
	}
}

// layout is how a benchmark's cluster departs from equal members that can all reach each other.
type layout struct {
	oneCore int // how many of the last members have one core each
	// newcomer, if not nil, is given the Cores and Env of one more one-core member, which is added later.
	newcomer *cluster.Member
	cast     load.Cast
	origins  int                 // that the cast writes as
	apart    func(a, b int) bool // whether two members, a before b, have no path between them
	absent   int                 // members that are declared too, and never start
	pastRuns int
	unshaped bool // the members are joined directly, and there is no Network
	stalled  bool // the absent members have been away for long, and the stand-ins have edited every record meanwhile
}

// measure sets up a rig whose members have one core each, and runs body on it.
func (s Setting) measure(ctx context.Context, log io.Writer, body func(*rig) (*report.Sheet, error)) (*report.Sheet, error) {
	return s.measureOn(ctx, log, layout{oneCore: s.Members}, body)
}

// measureOn is measure for any layout.
func (s Setting) measureOn(ctx context.Context, log io.Writer, l layout, body func(*rig) (*report.Sheet, error)) (*report.Sheet, error) {
	if s.Seed == 0 {
		s.Seed = rand.Uint64N(1e9) + 1
	}
	r := &rig{Setting: s, layout: l, plan: s.Plan(s.Seed), log: log, began: time.Now()}
	r.plan.Cast = l.cast
	r.excuses.Named = map[string][]report.Period{}
	if err := r.plan.Check(); err != nil {
		return nil, err
	}
	defer r.close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	r.say("seed %d", s.Seed)
	if err := r.found(ctx); err != nil {
		return nil, err
	}
	if err := r.fill(ctx); err != nil {
		return nil, err
	}
	if err := r.castStandIns(ctx); err != nil {
		return nil, err
	}
	if l.apart != nil {
		r.heal()
	}
	if err := r.confine(r.members[s.Members-l.oneCore:]); err != nil {
		return nil, err
	}
	if err := r.start(ctx); err != nil {
		return nil, err
	}
	return body(r)
}

func (r *rig) found(ctx context.Context) error {
	dir, err := os.MkdirTemp(r.Dir, "depot-lab-")
	if err != nil {
		return err
	}
	if r.Dir = dir; r.Keep {
		r.say("the members' folders are in %s", dir)
	} else {
		r.undo = append(r.undo, func() { os.RemoveAll(dir) })
	}
	binary := r.Setting.Depot
	if binary == "" {
		if binary, err = cluster.Build(ctx, dir); err != nil {
			return fmt.Errorf("%w\ntry: run this inside the repository, or give --depot", err)
		}
	}
	flags := []string{"--memory", r.Memory, "--log-limit", r.LogLimit, "--gossip-interval", r.Round.String()}
	fit, err := r.flagsToFit()
	if err != nil {
		return err
	}
	flags = append(flags, fit...)
	config := cluster.Config{Binary: binary, Dir: filepath.Join(dir, "cluster"), Members: r.plan.Members + r.absent, Flags: append(flags, r.Serve...)}
	if !r.unshaped {
		config.Links = &shaper.Links{RoundTrip: r.RoundTrip, BitsPerSecond: int64(r.Mbit * 1e6), Loss: r.Loss / 100, Packets: r.Packets}
	}
	if r.Cluster, err = cluster.Found(ctx, config); err != nil {
		return err
	}
	r.undo = append(r.undo, r.Cluster.Close)
	r.members = r.Cluster.Members()[:r.plan.Members]
	for _, m := range r.members {
		c, err := r.Client(m)
		if err != nil {
			return err
		}
		r.clients, r.undo = append(r.clients, c), append(r.undo, c.Close)
	}
	if m := r.profiled(); m != nil {
		m.Flags = append(m.Flags, "--pprof", m.Pprof.String())
	}
	return nil
}

// flagsToFit returns what makes the members cheap enough for this machine. Their defaults suit
// a core each, and hundreds that share a few would spend them all on waking for frames.
func (r *rig) flagsToFit() ([]string, error) {
	const membersPerCoreMax, crowdedNeighbours, crowdedLinger = 12, 8, "200ms"
	fewer, err := r.fewerNeighbours()
	if err != nil {
		return nil, err
	}
	if r.plan.Members > membersPerCoreMax*runtime.NumCPU() {
		if fewer == 0 || fewer > crowdedNeighbours {
			fewer = crowdedNeighbours
		}
		r.say("the machine has cores for only %d neighbours each, and a linger of %s", fewer, crowdedLinger)
		return []string{"--neighbours", strconv.Itoa(fewer), "--linger", crowdedLinger}, nil
	}
	if fewer > 0 {
		r.say("the lab has descriptors for only %d neighbours each, which is fewer than members would choose", fewer)
		return []string{"--neighbours", strconv.Itoa(fewer)}, nil
	}
	return nil, nil
}

// fewerNeighbours returns how many neighbours the shaper has room for, or zero if it has for the usual number.
func (r *rig) fewerNeighbours() (int, error) {
	const bridges = 2 // for each member, on average, while some are cut off
	var founders protocol.Members
	for id := range causal.MemberID(r.plan.Members + r.absent) {
		founders = append(founders, id+1)
	}
	usual := min(len(protocol.DefaultTuning(0, 0).Neighbours(1, founders)), r.plan.Members-1)
	room, err := shaper.LinksEach(r.plan.Members)
	if err != nil || room-bridges >= usual {
		return 0, err
	}
	return max(2, (room-bridges)/2*2), nil
}

func (r *rig) fill(ctx context.Context) error {
	r.say("giving %d members %d records each", len(r.members), r.Records)
	first := r.members[0].DataDir()
	if err := seed.Write(ctx, first, r.plan.Catalog, seed.Past{Runs: r.pastRuns, Members: r.plan.Members, Absence: r.absence()}); err != nil {
		return err
	}
	return r.each(ctx, func(_ context.Context, i int) error { return seed.Share(first, r.members[i].DataDir()) })
}

// start starts the members, and waits until each has a neighbour.
func (r *rig) start(ctx context.Context) error {
	r.say("starting them")
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	if err := cluster.StartAll(ctx, r.members); err != nil {
		return err
	}
	return r.each(ctx, func(ctx context.Context, i int) error {
		defer r.clients[i].Close() // the load needs the descriptors
		for {
			status, err := r.clients[i].Status(ctx)
			if err != nil {
				return fmt.Errorf("wait for %s to find a neighbour: %w", r.members[i].Name, err)
			}
			if status.Neighbours > 0 {
				return nil
			}
			time.Sleep(r.Round / 10)
		}
	})
}

// confine gives members one core each: a core of their own where there are
// enough, and otherwise one running thread.
func (r *rig) confine(members []*cluster.Member) error {
	cores, err := process.Cores()
	if err != nil {
		return err
	}
	if r.subject != nil {
		members = []*cluster.Member{r.subject}
	} else if r.newcomer != nil {
		members = append(slices.Clone(members), r.newcomer)
	}
	// The core that serves every member's disk is not a whole one, so the load gets it.
	process.SortByDiskInterrupts(cores)
	spare := len(cores) - len(members)
	pinned := r.Pin && spare >= spareCores
	for i, m := range members {
		if m.Env = append(m.Env, "GOMAXPROCS=1"); pinned {
			m.Cores = []int{cores[spare+i]}
		}
	}
	if !pinned {
		r.say("no member has a core of its own")
		return nil
	}
	r.undo = append(r.undo, func() { _ = process.PinSelf(cores) }) // it worked a moment ago
	return process.PinSelf(cores[:spare])
}

func (r *rig) close() {
	for _, undo := range slices.Backward(r.undo) {
		undo()
	}
}

func (r *rig) say(format string, args ...any) {
	fmt.Fprintf(r.log, "[%6.1fs] %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// indexes returns the members from first until just before end.
func indexes(first, end int) (list []int) {
	for i := first; i < end; i++ {
		list = append(list, i)
	}
	return list
}
