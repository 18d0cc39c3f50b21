package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Absence plays a long stall of the watermark in proportion. Duration is the normal load before it.
type Absence struct {
	Setting   `embed:""`
	EditsEach float64       `default:"27" help:"Edits for each record during the stall. Hollin makes 27 in 12 hours."`
	Away      int           `default:"1" help:"Members that are cut off in turn, each before the last is back."`
	After     time.Duration `default:"30s" help:"Load after the last is back. It must outlast the catch-up."`
}

// A footprint is the bytes that a member takes.
type footprint struct{ store, folder, resident int64 }

// Measure runs the benchmark.
func (b Absence) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Away < 1 || b.Members < b.Away+2 || b.EditsEach <= 0 {
		return nil, errors.New("an absence needs some edits, a member that goes, and 2 that stay")
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		start, stall := r.plan.End(), time.Duration(b.EditsEach*float64(b.Records)/b.Rate*float64(time.Second))
		r.plan.Duration += stall + b.After
		var before, peak footprint
		scripts := []script{func(ctx context.Context) error {
			return errors.Join(before.raise(ctx, r, start), peak.raise(ctx, r, r.plan.End()))
		}}
		moved, step := make([]int64, b.Away), stall/time.Duration(b.Away+1)
		for i := range moved {
			member, from := b.Members-1-i, start+time.Duration(i)*step
			away := report.Period{From: from, To: from + 2*step}
			r.excuse(member, away)
			scripts = append(scripts, r.during(away, func() { r.Network.Isolate(shaper.BlackHole, member) }, func(ctx context.Context) (err error) {
				// Its paths to those that go later stay cut, and each of those opens its own.
				r.Network.Partition(shaper.Open, []int{member}, slices.Concat(indexes(0, b.Members-b.Away), indexes(member+1, b.Members)))
				moved[i], err = r.bytesToCatchUp(ctx, member)
				return err
			}))
		}
		if err := r.drive(ctx, scripts...); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		before.add(o.Sheet, o.Results[0], "_before", report.Period{From: b.Warmup, To: start})
		peak.add(o.Sheet, o.Results[0], "_in_stall", report.Period{From: start, To: start + stall})
		o.Add("return_bytes_min", float64(slices.Min(moved))/float64(b.Records), "bytes a record")
		o.Add("return_bytes_max", float64(slices.Max(moved))/float64(b.Records), "bytes a record")
		return o.Sheet, nil
	})
}

// bytesToCatchUp returns what a member receives until it has as many edits as the first had a poll earlier.
func (r *rig) bytesToCatchUp(ctx context.Context, member int) (int64, error) {
	_, before := r.Network.Bytes(member)
	for r.plan.Now() < r.plan.End() {
		first, err := r.clients[0].Status(ctx)
		if err := errors.Join(err, load.Sleep(ctx, 2*r.RoundTrip+pollInterval)); err != nil {
			return 0, err
		}
		if status, err := r.clients[member].Status(ctx); err != nil || status.CatchUp == nil && status.EditsTotal >= first.EditsTotal {
			_, after := r.Network.Bytes(member)
			return after - before, err
		}
	}
	return 0, errors.New("the load ended before a member had caught up\ntry: a longer --after")
}

// raise follows the first member until some time in the plan, and keeps the most that it has taken.
func (f *footprint) raise(ctx context.Context, r *rig, end time.Duration) error {
	for r.plan.Now() < end {
		status, err := r.clients[0].Status(ctx)
		usage, usageErr := process.UsageOf(r.members[0].PID())
		*f = footprint{max(f.store, status.StoreBytes), max(f.folder, r.members[0].DataBytes()), max(f.resident, usage.Resident)}
		if err := errors.Join(err, usageErr, load.Sleep(ctx, r.Round)); err != nil {
			return err
		}
	}
	return nil
}

func (f *footprint) add(o *report.Sheet, stayer *load.Result, when string, p report.Period) {
	records := float64(stayer.Plan.Records)
	o.Add("stayer_store"+when, float64(f.store)/records, "bytes a record, at most")
	o.Add("stayer_folder"+when, float64(f.folder)/records, "bytes a record, at most")
	o.Add("stayer_resident"+when, float64(f.resident)/(1<<20), "MiB, at most")
	o.Add("stayer_cpu"+when, 100*report.RatesOf(stayer, p).Cores, "% of a core")
}
