package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/feeder"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/roster"
)

// Feed is Depot with one process: package feeder plays every member but the last. So it needs three cores, and reaches any rate.
// It has no line, and its origins never write concurrently with each other.
type Feed struct {
	Depot         `embed:""`
	feeder.Stream `embed:""`
	// Audit saves the half minute that a million records take to check. It is off since a figure counts only if every value was right.
	// Turn it on between two profiles.
	Audit   records.Sample `default:"0" help:"Check one record in 4 to this power at the end."`
	Index   bool           `help:"Keep an index at every member. The values must be documents."`
	Indexes int            `default:"0" enum:"0,1,2,3" help:"Keep so many instead."`
	Archive string         `default:"none" enum:"none,self,other" help:"Declare the member an archive of every key, or another, which never gives a receipt."`
}

func (b Feed) extras() Extras {
	if b.Index {
		return Extras{Indexes: max(b.Indexes, 1)}
	}
	return Extras{Indexes: b.Indexes}
}

// Measure runs the benchmark.
func (b Feed) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	b.Seed = cmp.Or(b.Seed, rand.Uint64N(1e9)+1)
	b.Warmup = max(b.Warmup, time.Duration(b.Settle*float64(b.Records)/max(b.Rate, 1))*time.Second)
	r := &rig{Setting: b.Setting, plan: b.Plan(b.Seed), log: log, began: time.Now()}
	r.layout = layout{absent: 1, unshaped: true, stalled: true, cast: load.Cast{Idle: 1, Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	r.plan.Cast = r.cast
	defer r.close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	f, err := b.start(ctx, r, func() error { return nil })
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := b.declareArchive(ctx, r, f); err != nil {
		return nil, err
	}
	var syncs report.Times
	err = r.drive(ctx, func(ctx context.Context) (err error) {
		syncs, err = r.bareSyncs(ctx)
		return err
	}, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.plan.End()+r.Patience)
		defer cancel()
		return f.Run(ctx, r.plan, b.Rate-b.OwnRate, r.clients[0])
	})
	if err != nil {
		return nil, err
	}
	result, member := r.depots[0].Close(), r.members[0]
	if len(result.Wrong) > 0 {
		return nil, errors.New(result.Wrong[0])
	}
	if err := f.AwaitLevel(ctx, r.clients[0]); err != nil {
		return nil, err
	}
	folder, killed := member.DataBytes(), time.Now()
	if err := errors.Join(member.Restart(ctx), member.WaitReady(ctx)); err != nil {
		return nil, err
	}
	ready := time.Since(killed)
	r.say("checking the records")
	if err := errors.Join(f.Audit(ctx, r.clients[0], b.Audit), b.extras().Verify(ctx, r.clients[0], nil, r.plan)); err != nil {
		return nil, err
	}
	shown := feeder.Shown(result, b.Rate-b.OwnRate)
	printCourse(log, result, shown)
	sheet := &report.Sheet{}
	sheet.Add("bare_fsync_max", syncs.Millis(1), "ms")
	sheet.Add("failed_edits", float64(result.Failed), "of its crews")
	addDelays(sheet, "save", timesOf(result.Saves).Millis)
	addDelays(sheet, "shown", timesOf(shown).Millis)
	addDelays(sheet, "relayed", func(q float64) float64 { return report.Quantile(q, f.Relays()) })
	sheet.Add("save_p99_over_fsync", report.Quantile(0.99, result.Save)-syncs.Millis(0.99), "ms").Targets(20, 5)
	sheet.Add("ready_after_kill", ready.Seconds(), "s").Targets(30, 0)
	sheet.Add("data_folder", float64(folder)/(1<<30), "GiB")
	addCosts(sheet, result)
	return sheet, nil
}

func (b Feed) declareArchive(ctx context.Context, r *rig, f *feeder.Feeder) error {
	if b.Archive == "none" {
		return nil
	}
	name := f.Real.Name
	if b.Archive == "other" {
		name = filepath.Base(f.Dirs[0])
	}
	_, err := r.clients[0].SetArchives(ctx, client.Archives{Members: []string{name}})
	return err
}

// addDelays goes far into the tail, since an edit waits for the slowest of hundreds of members.
func addDelays(sheet *report.Sheet, name string, millis func(quantile float64) float64) {
	sheet.Add(name+"_p50", millis(0.5), "ms")
	sheet.Add(name+"_p99", millis(0.99), "ms")
	sheet.Add(name+"_p999", millis(0.999), "ms")
	sheet.Add(name+"_max", millis(1), "ms")
}

func timesOf(timings []load.Timing) (times report.Times) {
	for _, t := range timings {
		times = append(times, t.Took)
	}
	slices.Sort(times)
	return times
}

// slowestIn returns the milliseconds of the slowest edit that was due in a period.
func slowestIn(period report.Period, timings []load.Timing) (millis int64) {
	for _, t := range timings {
		if period.Holds(t.Due) {
			millis = max(millis, t.Took.Milliseconds())
		}
	}
	return millis
}

// printCourse shows whether the member held its rate throughout, and its store stopped growing.
func printCourse(w io.Writer, r *load.Result, shown []load.Timing) {
	const rows = 20
	fmt.Fprintln(w, "  from  edits/s  cpu %  store MiB  slowest save ms  slowest shown ms")
	step := max(r.Plan.Duration/rows, 2*load.ReadingInterval).Round(load.ReadingInterval)
	for from := r.Plan.Warmup; from < r.Plan.End(); from += step {
		period := report.Period{From: from, To: min(from+step, r.Plan.End())}
		var store int64
		for _, reading := range r.Readings {
			if period.Holds(reading.At) {
				store = reading.StoreMiB
			}
		}
		rates := report.RatesOf(r, period)
		fmt.Fprintf(w, "%6s %8.0f %6.0f %10d %16d %17d\n", from, rates.Delivered, 100*rates.Cores, store, slowestIn(period, r.Saves), slowestIn(period, shown))
	}
}

// start leaves the rig with its last member alone, running and linked to a feeder. It calls prepare before any member runs.
func (b Feed) start(ctx context.Context, r *rig, prepare func() error) (*feeder.Feeder, error) {
	if err := errors.Join(r.plan.Check(), b.extras().Check(b.Members, r.plan.Values)); err != nil {
		return nil, err
	} else if b.Audit < 0 || b.Audit > records.MaxSampleDigits {
		return nil, fmt.Errorf("--audit must be from 0 to %d", records.MaxSampleDigits)
	} else if err := r.found(ctx); err != nil {
		return nil, err
	}
	last := b.Members - 1
	member, origins := r.members[last], r.absence()
	config := feeder.Config{
		Stream: b.Stream, Real: roster.Member{ID: causal.MemberID(b.Members), Name: member.Name, Address: member.PeerListen.String()},
		Catalog: r.plan.Catalog, Seeded: new(seed.Contents), Origins: make([][]causal.Origin, r.plan.StandIns()),
	}
	for _, m := range r.members[:last] {
		config.Dirs = append(config.Dirs, m.Dir)
	}
	for _, o := range origins {
		writer := int(o.Member()) - 1 - r.cast.Idle
		config.Origins[writer] = append(config.Origins[writer], o)
	}
	if r.members, r.clients = r.members[last:], r.clients[last:]; b.Fresh {
		origins = nil
	}
	r.say("seed %d; giving the member %d records", b.Seed, b.Records)
	past := seed.Past{Absence: origins, Indexed: records.IndexedFields[:b.extras().Indexes]}
	if err := config.Seeded.Write(ctx, member.DataDir(), r.plan.Catalog, past); err != nil {
		return nil, err
	} else if err := prepare(); err != nil {
		return nil, err
	} else if err := r.confine(r.members); err != nil {
		return nil, err
	} else if err := errors.Join(member.Start(ctx), member.WaitReady(ctx)); err != nil {
		return nil, err
	}
	r.say("the member is process %d", member.PID())
	f, err := feeder.Start(ctx, config)
	if err != nil {
		return nil, err
	} else if err := b.extras().Verify(ctx, r.clients[0], nil, r.plan); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
