package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// CrewsFirst times the crews of a one-core member while something else wants all of that core, or of its line.
// The first third of the timed load shows their usual times, and the scene is played in the rest.
type CrewsFirst struct {
	Setting `embed:""`
	Scene   string `arg:"" enum:"watches,readers,batches,peers,calls" help:"What goes on beside the crews: one of ${enum}."`

	OwnRate     float64       `default:"300" help:"How much of --rate is the measured member's crews."`
	Stream      float64       `default:"25000" help:"More edits a second, in batches at the first member. Not in the scenes batches and calls."`
	Watches     int           `default:"5000" help:"In the scene watches."`
	Readers     []string      `default:"scan,scan,scan,scan,export,backup,verify,query" enum:"scan,export,backup,verify,query" help:"In the scene readers: any of ${enum}. Queries need --documents."`
	Hold        time.Duration `default:"4s" help:"In the scene peers: for how long the stream is dammed, each time, before it comes at once."`
	Connections int           `default:"20000" help:"In the scene calls."`
}

// A scene is what goes on beside the crews. It checks its own answers.
type scene interface {
	// play goes on until the timed load ends.
	play(context.Context) error
	// conclude is called once the replicas are equal.
	conclude(context.Context, outcome) error
}

// A stage is the rig that a scene is played on.
type stage struct {
	*rig
	bench    CrewsFirst
	measured int // the member
	member   *cluster.Member
	client   *client.Client
	played   report.Period
}

// Measure runs the benchmark.
func (b CrewsFirst) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measureOn(ctx, log, layout{oneCore: 1, cast: load.Cast{Real: 1, RealRate: b.OwnRate}}, func(r *rig) (*report.Sheet, error) {
		last, usual := b.Members-1, report.Period{From: b.Warmup, To: b.Warmup + b.Duration/3}
		s := &stage{r, b, last, r.members[last], r.clients[last], report.Period{From: usual.To, To: r.plan.End()}}
		beside, stream := s.scenes()
		var syncs report.Times
		err := r.drive(ctx, stream.play, func(ctx context.Context) (err error) {
			syncs, err = r.bareSyncs(ctx)
			return err
		}, func(ctx context.Context) error {
			return errors.Join(r.until(ctx, usual.To), beside.play(ctx))
		})
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		result := o.Results[last]
		before, during := report.SaveTimes(result, usual).Millis(0.99), report.SaveTimes(result, s.played)
		o.Add("resident", float64(result.PeakResident)/(1<<20), "MiB").Targets(1536, 0)
		o.Add("core_usual", 100*report.RatesOf(result, usual).Cores, "%")
		o.Add("core_beside", 100*report.RatesOf(result, s.played).Cores, "%")
		o.Add("bare_fsync_p99", syncs.Millis(0.99), "ms")
		o.Add("crew_failed", float64(result.Failed), "edits")
		o.Add("crew_p99_usual", before, "ms to read and save")
		o.Add("crew_p50_beside", during.Millis(0.5), "ms")
		o.Add("crew_p99_beside", during.Millis(0.99), "ms").Targets(before+20, 0)
		return o.Sheet, errors.Join(stream.conclude(ctx, o), beside.conclude(ctx, o))
	})
}

// scenes returns the chosen scene, and the stream of other depots' edits that goes with it.
func (s *stage) scenes() (beside scene, stream *batches) {
	stream = &batches{stage: s, name: "stream", size: 100, rate: s.bench.Stream}
	if slices.Contains([]string{"batches", "calls"}, s.bench.Scene) {
		stream.rate = 0
	}
	return map[string]scene{
		"watches": &watches{stage: s},
		"readers": &readers{stage: s},
		"batches": &batches{stage: s, name: "bulk", at: s.measured, size: 1000, rate: flatOut},
		"peers":   &dam{stage: s},
		"calls":   &flood{stage: s},
	}[s.bench.Scene], stream
}

func (s *stage) playing(ctx context.Context) bool {
	return ctx.Err() == nil && s.plan.Now() < s.plan.End()
}

// atOnce calls do with each number under n, all at the same time.
func atOnce(ctx context.Context, n int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// A dam holds up the member's links, and then lets all that has gathered in them come at once.
// That is more than its core can apply, which a few cores cannot otherwise send it.
type dam struct {
	*stage
	lag float64 // the most seconds that the member has reported
}

func (d *dam) play(ctx context.Context) (err error) {
	d.excuse(d.measured, d.played)
	for at, hold := d.played.From, d.bench.Hold; at+2*hold <= d.played.To && err == nil; at += 2 * hold {
		d.Network.Isolate(shaper.BlackHole, d.measured)
		err = d.until(ctx, at+hold)
		for d.heal(); err == nil && d.plan.Now() < at+2*hold; err = load.Sleep(ctx, d.Round/4) {
			status, err := d.client.Status(ctx)
			if err != nil {
				return err
			}
			d.lag = max(d.lag, status.PropagationLagSeconds)
		}
	}
	return err
}

func (d *dam) conclude(_ context.Context, o outcome) error {
	var most int64
	for _, reading := range o.Results[d.measured].Readings {
		most = max(most, reading.Delivered)
	}
	o.Add("lag_reported", d.lag, "s")
	o.Add("delivered_most", float64(most)/load.ReadingInterval.Seconds(), "edits in a second")
	return nil
}
