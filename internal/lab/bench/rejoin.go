package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/feeder"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/lab/shaper"
)

// Rejoin times returns at the full rate on four cores, where CatchUp needs twenty. A feeder feeds one member, and the others
// get the stream from that. The last ones go away for Duration. They have a watch and no crews, and the very last has a core of its own.
type Rejoin struct {
	Feed      `embed:""`
	Relays    int           `default:"3" help:"Members that stay, beside the one that is fed."`
	Returning int           `default:"1" help:"Members that go away, and return together."`
	InTurn    bool          `help:"They go away in turn, each before the last is back."`
	Fault     string        `default:"cut" enum:"cut,down,none" help:"How they go away: cut, down or none. With none, --steal applies meanwhile, and otherwise afterwards."`
	After     time.Duration `default:"1m" help:"Load after they return. The stream goes on until they are current, within --patience."`
}

// A rejoiner is one of the members that return.
type rejoiner struct {
	*cluster.Member
	client *client.Client
	away   report.Period
	// These run from its return until it was current.
	took, cpu    time.Duration
	edits, bytes int64
	// unanswered is the longest wait for a query, from its return until the load ended.
	unanswered time.Duration
}

// Measure runs the benchmark.
func (b Rejoin) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	b.Seed = cmp.Or(b.Seed, rand.Uint64N(1e9)+1)
	r := &rig{Setting: b.Setting, plan: b.Plan(b.Seed), log: log, began: time.Now()}
	if b.Returning < 1 || b.Relays < 0 {
		return nil, errors.New("a return needs a member that returns")
	}
	r.layout = layout{absent: b.Relays + b.Returning + 1, stalled: true, cast: load.Cast{Idle: 1, Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	r.plan.Cast = r.cast
	defer r.close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	away := report.Period{From: r.plan.Warmup, To: r.plan.End()}
	r.plan.Duration += b.After
	r.stolen, r.profileIn = away, away
	if b.Fault != "none" { // no catch-up is much quicker than a quarter of the absence
		r.stolen, r.profileIn = report.Period{From: away.To, To: r.plan.End()}, report.Period{From: away.To, To: away.To + b.Duration/4}
	}
	f, rejoiners, err := b.startAll(ctx, r)
	if err != nil {
		return nil, err
	}
	defer f.Close()

	last := rejoiners[len(rejoiners)-1]
	var watched *load.Depot
	scripts := []script{func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.plan.End()+2*r.Patience)
		defer cancel()
		return f.Run(ctx, r.plan, b.Rate-b.OwnRate, r.clients[0])
	}, func(context.Context) (err error) { // its watch outlasts the scripts
		site := r.site(last.Member)
		site.Member = 0 // which makes no edits
		if watched, err = load.Open(ctx, r.plan, site); err == nil {
			r.undo = append(r.undo, func() { watched.Close() })
		}
		return err
	}}
	var peak footprint
	scripts = append(scripts, func(ctx context.Context) error { return peak.raise(ctx, r, r.plan.End()) })
	for i, j := range rejoiners {
		if j.away = away; b.InTurn {
			step := b.Duration / time.Duration(b.Returning+1)
			j.away = report.Period{From: away.From + time.Duration(i)*step, To: away.From + time.Duration(i+2)*step}
		}
		done := f.Prolong()
		scripts = append(scripts, func(ctx context.Context) error {
			defer done()
			return b.play(ctx, r, j, rejoiners)
		})
	}
	if err := r.drive(ctx, scripts...); err != nil {
		return nil, err
	}
	sender, result := r.depots[0].Close(), watched.Close()
	if wrong := slices.Concat(sender.Wrong, result.Wrong); len(wrong) > 0 {
		return nil, errors.New(wrong[0])
	} else if err := f.AwaitLevel(ctx, r.clients[0]); err != nil {
		return nil, err
	}
	shown := feeder.Shown(result, b.Rate-b.OwnRate)
	printCourse(log, result, shown)
	r.say("checking the records")
	for _, j := range rejoiners {
		if err := (&refillRun{rig: r, joiner: j.Member, client: j.client}).compareEnds(ctx); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(f.Audit(ctx, last.client, b.Audit), b.extras().Verify(ctx, last.client, nil, r.plan)); err != nil {
		return nil, err
	}
	sheet := &report.Sheet{}
	if b.Fault == "none" {
		addDelays(sheet, "shown", timesOf(shown).Millis)
	}
	peak.add(sheet, sender, "", away)
	if addReturns(sheet, rejoiners, sender); b.extras().Indexes > 0 {
		sheet.Add("slowest_query", float64(last.unanswered.Milliseconds()), "ms, since the return")
	}
	return sheet, nil
}

// startAll starts the fed member and then the others, and waits for their indexes.
func (b Rejoin) startAll(ctx context.Context, r *rig) (f *feeder.Feeder, rejoiners []*rejoiner, err error) {
	var others []*cluster.Member
	f, err = b.start(ctx, r, func() error {
		others = r.Cluster.Members()[b.Members:][:b.Relays+b.Returning]
		for _, m := range others {
			if err := seed.Share(r.members[0].DataDir(), m.DataDir()); err != nil {
				return err
			}
			m.Env = append(m.Env, "GOMAXPROCS=1")
		}
		r.subject = others[len(others)-1]
		r.subject.Flags = append(r.subject.Flags, "--pprof", r.subject.Pprof.String())
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	r.undo = append(r.undo, f.Close)
	if err := errors.Join(cluster.StartAll(ctx, others), r.settleAmong(ctx, slices.Concat(others, r.members))); err != nil {
		return nil, nil, err
	}
	for _, m := range others[b.Relays:] {
		c, err := r.Client(m)
		if err != nil {
			return nil, nil, err
		}
		rejoiners, r.undo = append(rejoiners, &rejoiner{Member: m, client: c}), append(r.undo, c.Close)
		if err := b.extras().Verify(ctx, c, nil, r.plan); err != nil {
			return nil, nil, err
		}
	}
	return f, rejoiners, nil
}

// play takes one member away, and times its return until it has as many edits as the fed one had a poll earlier.
func (b Rejoin) play(ctx context.Context, r *rig, j *rejoiner, all []*rejoiner) error {
	var before client.Status
	away, reachable := j.away, indexes(0, all[0].Index)
	for _, other := range all {
		if other != j && (other.away.To <= away.To || other.away.From > away.To) { // one that is still away opens its own paths
			reachable = append(reachable, other.Index)
		}
	}
	leave := func() {
		before, _ = j.client.Status(ctx) // without it, a figure is plainly wrong
		switch b.Fault {
		case "cut":
			r.Network.Isolate(shaper.BlackHole, j.Index)
		case "down":
			j.Kill()
		}
	}
	return r.during(away, leave, func(ctx context.Context) error {
		began, _ := process.UsageOf(j.PID()) // which is nothing if it is down
		_, received := r.Network.Bytes(j.Index)
		r.Network.Partition(shaper.Open, []int{j.Index}, reachable)
		if !j.Running() {
			if err := j.Start(ctx); err != nil {
				return err
			}
		}
		querying, stop := context.WithTimeout(ctx, r.plan.End()-r.plan.Now())
		defer stop()
		var queries sync.WaitGroup
		defer queries.Wait()
		queries.Go(func() { j.unanswered = b.extras().longestUnanswered(querying, j.client, r.plan.Sample.Prefix()) })
		for r.plan.Now() < r.plan.End()+r.Patience {
			fed, err := r.clients[0].Status(ctx)
			if err := errors.Join(err, load.Sleep(ctx, 2*r.RoundTrip+refillPoll)); err != nil {
				return err
			}
			status, err := j.client.Status(ctx)
			if err != nil {
				return err
			} else if status.EditsTotal >= fed.EditsTotal {
				usage, err := process.UsageOf(j.PID())
				_, total := r.Network.Bytes(j.Index)
				j.took, j.cpu, j.edits, j.bytes = r.plan.Now()-away.To, usage.CPU-began.CPU, status.EditsTotal-before.EditsTotal, total-received
				return err
			}
		}
		return fmt.Errorf("the load ended before %s was current\ntry: a longer --after", j.Name)
	})(ctx)
}

func addReturns(sheet *report.Sheet, rejoiners []*rejoiner, sender *load.Result) {
	last := rejoiners[len(rejoiners)-1]
	away := last.away
	slowest := slices.MaxFunc(rejoiners, func(a, b *rejoiner) int { return cmp.Compare(a.took, b.took) })
	sending := report.Period{From: away.To, To: away.To + max(slowest.took, load.ReadingInterval)}
	sheet.Add("sender_save_p99_added", report.SaveTimes(sender, sending).Millis(0.99)-report.SaveTimes(sender, away).Millis(0.99), "ms")
	sheet.Add("taken_in", float64(last.edits)/last.took.Seconds(), "edits a second")
	sheet.Add("wire_bytes_per_edit", float64(last.bytes)/float64(last.edits), "bytes")
	sheet.Add("return_bytes", float64(last.bytes)/float64(sender.Plan.Records), "bytes a record")
	sheet.Add("returning_cpu", 100*last.cpu.Seconds()/last.took.Seconds(), "% of a core")
	sheet.Add("cpu_per_edit", float64(last.cpu.Microseconds())/float64(last.edits), "µs")
	sheet.Add(report.BackToCurrent(away.To-away.From), slowest.took.Seconds(), "s")
	setReturnTargets(sheet)
}
