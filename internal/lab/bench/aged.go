package bench

import (
	"context"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

// Aged runs a new cluster, and then one whose members have been restarted for
// years: every past run has left an origin, and all are stable.
type Aged struct {
	Setting `embed:""`
	Runs    int           `default:"1000000" help:"Past runs of all the members together."`
	Idle    time.Duration `default:"20s" help:"How long to measure the idle cluster, after as long a rest."`
}

// Measure runs the benchmark.
func (b Aged) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	young, youngIdle, err := b.run(ctx, log, 0)
	if err != nil {
		return nil, err
	}
	s, idle, err := b.run(ctx, log, b.Runs)
	if err != nil {
		return nil, err
	}
	const within = 1.1
	s.Add("past_runs", float64(b.Runs), "")
	for _, name := range []string{"save_p99", "everywhere_p99", "member_cpu_mean"} {
		s.Add(name+"_over_new", s.Get(name).Value/young.Get(name).Value, "x").Targets(within, 0)
	}
	s.Add("resident_over_new", idle.residentMiB/youngIdle.residentMiB, "x").Targets(within, 0)
	s.Add("idle_traffic_over_new", idle.sentBytes/youngIdle.sentBytes, "x").Targets(within, 0)
	// Idle CPU is too near zero for a ratio to mean much.
	s.Add("idle_cpu_new", youngIdle.cpuPercent, "% of a core")
	s.Add("idle_cpu_aged", idle.cpuPercent, "% of a core")
	return s, nil
}

func (b Aged) run(ctx context.Context, log io.Writer, pastRuns int) (s *report.Sheet, idle idleCost, err error) {
	s, err = b.measureOn(ctx, log, layout{oneCore: b.Members, pastRuns: pastRuns}, func(r *rig) (*report.Sheet, error) {
		r.say("resting, with %d past runs", pastRuns)
		if err = load.Sleep(ctx, b.Idle); err == nil {
			idle, err = r.rest(ctx, b.Idle)
		}
		if err == nil {
			err = r.drive(ctx)
		}
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		return o.Sheet, err
	})
	return s, idle, err
}
