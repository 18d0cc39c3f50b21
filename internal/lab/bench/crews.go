package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/scene"
	"depotledger.example/depot/internal/lab/shaper"
)

// CrewsFirst times the crews of a one-core member while something else wants all of that core, or of its line.
// The first third of the timed load shows their usual times, and the scene is played in the rest.
type CrewsFirst struct {
	Setting `embed:""`
	Scene   string `arg:"" enum:"watches,readers,batches,peers,calls,hot" help:"What goes on beside the crews: one of ${enum}."`

	OwnRate     float64       `default:"300" help:"How much of --rate is the measured member's crews."`
	Stream      float64       `default:"25000" help:"More edits a second, in batches at the first member. Not in the scenes batches, calls and hot."`
	Watches     int           `default:"5000" help:"In the scene watches."`
	Readers     []string      `default:"scan,scan,scan,scan,export,backup,verify,query" enum:"scan,export,backup,verify,query" help:"In the scene readers: any of ${enum}. Queries need --documents."`
	Hold        time.Duration `default:"4s" help:"In the scene peers: for how long the stream is dammed, each time, before it comes at once."`
	Connections int           `default:"20000" help:"In the scene calls."`
	Factor      float64       `default:"3" help:"In the scene calls: how many times its capacity the member is offered."`
	GiveUp      time.Duration `default:"30s" help:"In the scene calls: when a client gives up a call, and its connection. The Go client's default."`
}

// Measure runs the benchmark.
func (b CrewsFirst) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measureOn(ctx, log, layout{oneCore: 1, cast: load.Cast{Real: 1, RealRate: b.OwnRate}}, func(r *rig) (*report.Sheet, error) {
		last, usual := b.Members-1, report.Period{From: b.Warmup, To: b.Warmup + b.Duration/3}
		s := &scene.Stage{
			Plan: &r.plan, Played: report.Period{From: usual.To, To: r.plan.End()}, Cluster: r.Cluster, Member: r.members[last], Client: r.clients[last],
			Cleanup: func(undo func()) { r.undo = append(r.undo, undo) },
		}
		beside, stream := b.scenes(r, s)
		var syncs report.Times
		err := r.drive(ctx, stream.Play, func(ctx context.Context) (err error) {
			syncs, err = r.bareSyncs(ctx)
			return err
		}, func(ctx context.Context) error {
			return errors.Join(r.until(ctx, usual.To), beside.Play(ctx))
		})
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		result := o.Results[last]
		before, during := report.SaveTimes(result, usual).Millis(0.99), report.SaveTimes(result, s.Played)
		o.Add("resident", float64(result.PeakResident)/(1<<20), "MiB").Targets(1536, 0)
		o.Add("core_usual", 100*report.RatesOf(result, usual).Cores, "%")
		o.Add("core_beside", 100*report.RatesOf(result, s.Played).Cores, "%")
		o.Add("bare_fsync_p99", syncs.Millis(0.99), "ms")
		o.Add("crew_failed", float64(result.Failed), "edits")
		o.Add("crew_p99_usual", before, "ms to read and save")
		o.Add("crew_p50_beside", during.Millis(0.5), "ms")
		o.Add("crew_p99_beside", during.Millis(0.99), "ms").Targets(before+20, 0)
		end := scene.Outcome{Sheet: o.Sheet, Result: result, Spreads: o.spreads}
		return o.Sheet, errors.Join(stream.Conclude(ctx, end), beside.Conclude(ctx, end))
	})
}

// scenes returns the chosen scene, and the stream of other depots' edits that goes with it.
func (b CrewsFirst) scenes(r *rig, s *scene.Stage) (beside scene.Scene, stream *scene.Batches) {
	stream = &scene.Batches{Stage: s, Name: "stream", To: r.clients[0], Size: 100, Rate: b.Stream}
	if slices.Contains([]string{"batches", "calls", "hot"}, b.Scene) {
		stream.Rate = 0
	}
	return map[string]scene.Scene{
		"watches": &scene.Watches{Stage: s, Count: b.Watches},
		"readers": &scene.Readers{Stage: s, Kinds: b.Readers, Documents: b.Documents},
		"batches": &scene.Batches{Stage: s, Name: "bulk", To: s.Client, Size: 1000, Rate: scene.FlatOut},
		"peers":   &dam{Stage: s, rig: r, hold: b.Hold},
		"hot":     &scene.Hot{Stage: s, ClusterDir: r.Dir + "/cluster"},
		"calls": &scene.Flood{
			Stage: s, Connections: b.Connections, Factor: b.Factor, Patience: b.GiveUp, ClusterDir: r.Dir + "/cluster",
		},
	}[b.Scene], stream
}

// A dam holds up the member's links, and then lets all that has gathered in them come at once.
// That is more than its core can apply, which a few cores cannot otherwise send it.
type dam struct {
	*scene.Stage
	rig  *rig
	hold time.Duration
	lag  float64 // the most seconds that the member has reported
}

func (d *dam) Play(ctx context.Context) (err error) {
	r := d.rig
	r.excuse(d.Member.Index, d.Played)
	for at, hold := d.Played.From, d.hold; at+2*hold <= d.Played.To && err == nil; at += 2 * hold {
		r.Network.Isolate(shaper.BlackHole, d.Member.Index)
		err = r.until(ctx, at+hold)
		for r.heal(); err == nil && r.plan.Now() < at+2*hold; err = load.Sleep(ctx, r.Round/4) {
			status, err := d.Client.Status(ctx)
			if err != nil {
				return err
			}
			d.lag = max(d.lag, status.PropagationLagSeconds)
		}
	}
	return err
}

func (d *dam) Conclude(_ context.Context, o scene.Outcome) error {
	var most int64
	for _, reading := range o.Result.Readings {
		most = max(most, reading.Delivered)
	}
	o.Add("lag_reported", d.lag, "s")
	o.Add("delivered_most", float64(most)/load.ReadingInterval.Seconds(), "edits in a second")
	return nil
}
