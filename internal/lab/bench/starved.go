package bench

import (
	"cmp"
	"context"
	"io"

	"depotledger.example/depot/internal/lab/report"
)

// Starved times the others' edits while one member loses most of its core, for the second half of the load.
// The cluster must be large enough that members relay. That member's own figures are left out throughout.
type Starved struct {
	Setting `embed:""`
}

// Measure runs the benchmark.
func (b Starved) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Pin {
		b.Steal = cmp.Or(b.Steal, 0.9)
	}
	return b.measureOn(ctx, log, layout{oneCore: 1}, func(r *rig) (*report.Sheet, error) {
		last, middle := b.Members-1, r.plan.Warmup+r.plan.Duration/2
		usual, starved := report.Period{From: r.plan.Warmup, To: middle}, report.Period{From: middle, To: r.plan.End()}
		r.stolen, r.profileIn = starved, starved
		r.excuse(last, report.Period{To: starved.To})
		if err := r.drive(ctx); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		sheet := o.Sheet
		add := func(name string, p report.Period) (p99 float64) {
			times, rates := o.spreads.Everywhere(p), report.RatesOf(o.Results[last], p)
			addDelays(sheet, name, times.Millis)
			sheet.Add(name+"_applied", rates.Delivered, "edits a second, by that member")
			sheet.Add(name+"_sent", rates.Sent/1000, "kB/s")
			sheet.Add(name+"_cpu", 100*rates.Cores, "% of a core")
			return times.Millis(0.99)
		}
		before := add("usual", usual)
		sheet.Add("others_p99_over_usual", add("starved", starved)/before, "x").Targets(1.2, 0)
		return sheet, nil
	})
}
