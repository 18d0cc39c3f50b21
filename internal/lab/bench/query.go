package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/view/index"
)

// Query is a member with one core and with documents. Under the load it has no index for a phase, builds three, keeps
// them for a phase, and answers queries for a phase. Its neighbour runs inside the lab, and is given the other depots'
// edits ready made. One more member is away, so nothing becomes stable.
type Query struct {
	Setting `embed:""`
	Crews   `embed:""`
	Phase   time.Duration `default:"2m" help:"How long to measure with no index, with three, and with queries."`
	Queries float64       `default:"10" help:"Queries a second, in the last phase."`
	First   int           `default:"1" enum:"1,2,3" help:"How many indexes to build first, in one pass. The others follow in a second."`
}

// About half of the workload's patches name one of these fields.
var queryIndexes = []client.IndexSpec{
	{Name: "by-odometer", Prefix: records.Prefix, Fields: []string{"/odometer"}},
	{Name: "by-status", Prefix: records.Prefix, Fields: []string{"/status"}},
	{Name: "by-depot", Prefix: records.Prefix, Fields: []string{"/depot"}},
}

const (
	// The workload's documents are spread evenly over so many readings of the odometer, and so many depots.
	odometers, depots         = 2_000_000, 600
	pageMatches, countMatches = 100, 1_000_000
	counts                    = 10
	// An answer is wrong if it lacks an edit that the neighbour had been given this long before.
	queryLagMax = 5 * time.Second
	feedEvery   = 2 * time.Millisecond
)

// A queryRun is what one run of Query has seen.
type queryRun struct {
	*rig
	bench  Query
	member *cluster.Member // the real one
	client *client.Client

	mu      sync.Mutex // guards the next five
	patcher *seed.Patcher
	truth   truth
	fed     int // edits
	given   []given
	saves   report.Times

	bare, building, indexed, queried, counting phase

	answers []answer
}

// A given says how many edits the neighbour had been given by some time. That is fewer than were due, if the lab is short of time.
type given struct {
	at    time.Duration
	edits int
}

// A phase is what the real member did in one part of a run.
type phase struct {
	took                  time.Duration
	rate, micros, written float64 // the last two for each edit
	saves                 report.Times
}

// Measure runs the benchmark.
func (b Query) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	b.Documents, b.Members = true, 2
	return b.measureOn(ctx, log, layout{oneCore: 1, absent: 1, unshaped: true}, func(r *rig) (*report.Sheet, error) {
		q := &queryRun{rig: r, bench: b, member: r.members[1], client: r.clients[1], truth: truth{catalog: r.plan.Catalog, strings: map[string]int32{}}}
		neighbour, err := q.takeOver(r.members[0])
		if err != nil {
			return nil, err
		}
		defer neighbour.Close()
		if err := q.load(ctx, neighbour); err != nil {
			return nil, err
		}
		sheet, err := q.figures(ctx)
		if err != nil {
			return nil, err
		} else if err := q.checkAnswers(ctx); err != nil {
			return nil, fmt.Errorf("the run with seed %d was wrong, and has no figures: %w", q.Seed, err)
		}
		return sheet, nil
	})
}

// takeOver stops a member's process, and runs the member in this one. A file in the place of their folder keeps it from building the indexes too.
func (q *queryRun) takeOver(m *cluster.Member) (*node.Node, error) {
	id, err := identity.Load(filepath.Join(m.Dir, "identity"))
	if err = errors.Join(err, m.Stop(), os.WriteFile(filepath.Join(m.DataDir(), index.Dir), nil, 0o600)); err != nil {
		return nil, err
	}
	return node.Start(node.Options{
		Dir: m.DataDir(), Identity: id, PeerListen: m.PeerListen.String(), GossipInterval: q.Round, Retention: node.DefaultRetention,
		LogLimit: 256 << 20, Memory: node.DefaultMemory, MaxSiblings: node.DefaultMaxSiblings, Logger: slog.New(slog.DiscardHandler),
	})
}

// load runs the phases beside the edits.
func (q *queryRun) load(ctx context.Context, neighbour *node.Node) error {
	const neighbourID = 1
	q.patcher = seed.NewPatcher(q.plan.Catalog, neighbourID, q.bench.Depots)
	group, ctx := errgroup.WithContext(ctx)
	loaded, stop := context.WithCancel(ctx)
	q.plan.Start = time.Now()
	for _, endless := range []script{
		q.save,
		func(ctx context.Context) error { return q.feed(ctx, neighbour) },
		func(ctx context.Context) error { return syncOften(ctx, neighbour) },
	} {
		group.Go(func() error {
			if err := endless(loaded); loaded.Err() == nil {
				return err
			}
			return nil
		})
	}
	err := q.phases(ctx)
	stop()
	return errors.Join(group.Wait(), err)
}

// feed gives the neighbour the other depots' edits as they fall due.
func (q *queryRun) feed(ctx context.Context, neighbour *node.Node) error {
	const editsMax = 1000
	for load.Sleep(ctx, feedEvery) == nil {
		var batches [][]byte
		q.mu.Lock()
		q.given = append(q.given, given{q.plan.Now(), q.fed})
		q.patcher.Hear(neighbour.Replica().Clock())
		for due := int(q.plan.Now().Seconds() * q.Rate); q.fed < due && len(batches) < editsMax; q.fed++ {
			record, patch := q.patcher.Draw()
			q.truth.note(q.fed, record, patch)
			batches = append(batches, q.patcher.Make(record, patch))
		}
		q.mu.Unlock()
		if tally, err := neighbour.Replica().Deliver(context.WithoutCancel(ctx), batches); tally.Delivered != len(batches) {
			return errors.Join(fmt.Errorf("the neighbour took %d of %d edits", tally.Delivered, len(batches)), err)
		}
	}
	return nil
}

// syncOften lets the neighbour's edits leave, as its own writers would.
func syncOften(ctx context.Context, neighbour *node.Node) (err error) {
	for log := neighbour.Replica().Log(); err == nil && load.Sleep(ctx, feedEvery) == nil; {
		err = log.Sync(ctx, log.Head())
	}
	return err
}

// save is the real member's crews. Their documents are outside the indexes, so that the truth has one writer.
func (q *queryRun) save(ctx context.Context) error {
	crews, ctx := errgroup.WithContext(ctx)
	for n := 0; ; n++ {
		due := time.Duration(float64(n) / q.bench.OwnRate * float64(time.Second))
		if q.until(ctx, due) != nil {
			return crews.Wait()
		}
		crews.Go(func() error {
			_, err := q.client.Patch(ctx, fmt.Sprint("job/", n), q.plan.Patch(0, records.NewID(1, n)), "")
			took := q.plan.Now() - due
			q.mu.Lock()
			defer q.mu.Unlock()
			q.saves = append(q.saves, took)
			return err
		})
	}
}

func (q *queryRun) phases(ctx context.Context) error {
	wait := func(ctx context.Context) error { return load.Sleep(ctx, q.bench.Phase) }
	profiled := wait
	if q.Profile != "" {
		profiled = func(ctx context.Context) error { return q.member.Profile(ctx, q.bench.Phase, q.Profile) }
	}
	if err := q.until(ctx, q.plan.Warmup); err != nil {
		return err
	}
	for _, step := range []struct {
		what  string
		phase *phase
		do    script
	}{
		{"with no index", &q.bare, wait},
		{"building", &q.building, q.build(queryIndexes[:q.bench.First])},
		{"building the others", new(phase), q.build(queryIndexes[q.bench.First:])},
		{"with three indexes", &q.indexed, profiled},
		{"querying", &q.queried, q.query},
		{"counting", &q.counting, q.count},
	} {
		if err := q.measurePhase(ctx, step.phase, step.do); err != nil {
			return fmt.Errorf("%s: %w", step.what, err)
		}
		q.say("%s: %.0f edits a second, and %.1f µs for each", step.what, step.phase.rate, step.phase.micros)
	}
	return nil
}

func (q *queryRun) progress() (edits int, saves report.Times) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.fed, q.saves
}

func (q *queryRun) measurePhase(ctx context.Context, p *phase, do script) error {
	began := time.Now()
	fedBefore, savesBefore := q.progress()
	before, err := process.UsageOf(q.member.PID())
	if err = errors.Join(err, do(ctx)); err != nil {
		return err
	}
	after, err := process.UsageOf(q.member.PID())
	fed, saves := q.progress()
	p.took, p.saves = time.Since(began), slices.Sorted(slices.Values(saves[len(savesBefore):]))
	edits := float64(max(fed-fedBefore+len(p.saves), 1))
	p.rate, p.micros, p.written = edits/p.took.Seconds(), (after.CPU-before.CPU).Seconds()*1e6/edits, float64(after.DiskWritten-before.DiskWritten)/edits
	return err
}

func (q *queryRun) build(specs []client.IndexSpec) script {
	return func(ctx context.Context) error {
		for _, spec := range specs {
			if _, err := q.client.CreateIndex(ctx, spec); err != nil {
				return err
			}
		}
		for first := true; ; first = false {
			indexes, err := q.client.Indexes(ctx)
			if first {
				q.annotate(indexes)
			}
			if err != nil || !slices.ContainsFunc(indexes, func(i client.Index) bool { return !i.Ready() }) {
				return err
			} else if err := load.Sleep(ctx, q.Round/2); err != nil {
				return err
			}
		}
	}
}

// annotate has the other depots' edits carry terms for some indexes.
func (q *queryRun) annotate(indexes []client.Index) {
	var declarations []index.Declaration
	for _, ix := range indexes {
		declarations = append(declarations, index.Declaration(ix.IndexSpec))
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.patcher.Annotate(declarations)
}

// keep notes an answer that has just come, to be checked once the load has ended. It needs mu.
func (q *queryRun) keep(a answer, asked time.Duration) {
	a.window = window{0, q.fed}
	if n := sort.Search(len(q.given), func(i int) bool { return q.given[i].at > asked-queryLagMax }); n > 0 {
		a.window = window{q.given[n-1].edits, q.fed}
	}
	q.answers = append(q.answers, a)
}

// query asks for pages by an equality and by a range in turn, forwards and then backwards. Times count from when each was due.
func (q *queryRun) query(ctx context.Context) error {
	random, began := rand.New(rand.NewPCG(q.Seed, 42)), q.plan.Now()
	for n := range int(q.bench.Phase.Seconds() * q.bench.Queries) {
		due := began + time.Duration(float64(n)/q.bench.Queries*float64(time.Second))
		a, depot := answer{field: depotField, reverse: n%4 >= 2}, fmt.Sprintf("d%03d", random.IntN(depots))
		where := client.Where{"/depot": depot}
		if n%2 == 1 {
			a.field, a.from = odometerField, random.Int32N(odometers/2)
			a.to = a.from + odometers/2
			where = client.Where{"/odometer": client.Is{"$gte": a.from, "$lt": a.to}}
		}
		if err := q.until(ctx, due); err != nil {
			return err
		}
		page, err := q.client.QueryPage(ctx, client.Search{Prefix: records.Prefix, Where: where, PageSize: pageMatches, Reverse: a.reverse})
		if err != nil {
			return err
		}
		a.took = q.plan.Now() - due
		q.mu.Lock()
		if a.field == depotField {
			a.from = q.truth.valueOf([]byte(strconv.Quote(depot)))
			a.to = a.from + 1
		}
		for _, d := range page.Items {
			a.page = append(a.page, q.truth.matchOf(d, a.field))
		}
		q.keep(a, due)
		q.mu.Unlock()
	}
	return nil
}

// count counts ranges that have about countMatches documents each, or a half of all.
func (q *queryRun) count(ctx context.Context) (err error) {
	width := min(odometers*countMatches/q.Records, odometers/2)
	for n := 0; n < counts && err == nil; n++ {
		began, least := q.plan.Now(), n*(odometers-width)/counts
		a := answer{field: odometerField, from: int32(least), to: int32(least + width), counted: true}
		a.count, err = q.client.Count(ctx, client.Search{Prefix: records.Prefix, Where: client.Where{"/odometer": client.Is{"$gte": a.from, "$lt": a.to}}})
		a.took = q.plan.Now() - began
		q.mu.Lock()
		q.keep(a, began)
		q.mu.Unlock()
	}
	return err
}

// checkAnswers compares every answer with the truth, then every group of each index, and then some of those with a scan.
func (q *queryRun) checkAnswers(ctx context.Context) error {
	q.say("checking %d answers", len(q.answers))
	ended := q.plan.Now()
	q.truth.seed()
	for _, a := range q.answers {
		if err := q.truth.check(a); err != nil {
			return err
		}
	}
	if err := q.until(ctx, ended+queryLagMax); err != nil {
		return err
	}
	sample := load.SampleFor(float64(q.Records), countMatches).Prefix()
	for field, spec := range queryIndexes {
		all, err := q.client.Groups(ctx, client.Search{Prefix: records.Prefix, Index: spec.Name}, spec.Fields[0])
		if err != nil {
			return err
		} else if err := q.truth.checkGroups(field, all); err != nil {
			return err
		}
		indexed, err := q.client.Groups(ctx, client.Search{Prefix: sample, Index: spec.Name}, spec.Fields[0])
		if err = errors.Join(err, q.client.DeleteIndex(ctx, spec.Name)); err != nil {
			return err
		}
		scanned, err := q.client.Groups(ctx, client.Search{Prefix: sample, Scan: true}, spec.Fields[0])
		if err != nil {
			return err
		} else if !reflect.DeepEqual(indexed, scanned) {
			return fmt.Errorf("the groups of %s differ from a scan's", spec.Name)
		}
	}
	return nil
}

// times returns those of the answers of one kind, in order.
func (q *queryRun) times(counted, reverse bool) (times report.Times) {
	for _, a := range q.answers {
		if a.counted == counted && a.reverse == reverse {
			times = append(times, a.took)
		}
	}
	slices.Sort(times)
	return times
}

func (q *queryRun) figures(ctx context.Context) (*report.Sheet, error) {
	indexes, err := q.client.Indexes(ctx)
	usage, usageErr := process.UsageOf(q.member.PID())
	s := new(report.Sheet)
	s.Note("seed", "%d", q.Seed)
	s.Note("machine", "%s", process.Machine())
	s.Add("edits", min(q.building.rate, q.indexed.rate, q.queried.rate), "a second, in the slowest phase")
	s.Add("cpu_per_edit_bare", q.bare.micros, "µs")
	s.Add("cpu_per_edit_of_indexes", q.indexed.micros-q.bare.micros, "µs more, with three").Targets(5, 0)
	s.Add("written_per_edit_bare", q.bare.written, "bytes")
	s.Add("written_per_edit_of_indexes", q.indexed.written-q.bare.written, "bytes more")
	for _, index := range indexes {
		s.Add("disk_of_"+index.Fields[0][1:], float64(index.Bytes)/float64(q.Records), "bytes a document")
	}
	s.Add("resident", float64(usage.PeakResident)/(1<<20), "MiB").Targets(1536, 0)
	for i, p := range []phase{q.bare, q.building, q.indexed, q.queried, q.counting} {
		s.Add("save_p99_"+[]string{"bare", "building", "indexed", "queried", "counting"}[i], p.saves.Millis(0.99), "ms")
	}
	s.Add("save_max_queried", q.queried.saves.Millis(1), "ms")
	s.Add("build_"+[]string{1: "one", "two", "three"}[q.bench.First], q.building.took.Seconds(), "s").Targets(900, 0)
	counts := q.times(true, false)
	s.Add("count_median", counts.Millis(0.5), fmt.Sprintf("ms, for %d matches", q.answers[len(q.answers)-1].count))
	s.Add("count_max", counts.Millis(1), "ms").Targets(1000, 0)
	for _, name := range []string{"backwards", "query"} {
		pages := q.times(false, name == "backwards")
		s.Add(name+"_p50", pages.Millis(0.5), "ms")
		s.Add(name+"_max", pages.Millis(1), "ms")
		s.Add(name+"_p99", pages.Millis(0.99), "ms").Targets(20, 0)
	}
	return s, errors.Join(err, usageErr)
}
