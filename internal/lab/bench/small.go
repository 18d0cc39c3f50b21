package bench

import (
	"context"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
)

// Small is the memory of a cluster such as someone first tries: few records, a
// light load, and members with their default flags and all the machine's cores.
type Small struct {
	Setting `embed:""`
}

// Measure runs the benchmark.
func (b Small) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measureOn(ctx, log, layout{}, func(r *rig) (*report.Sheet, error) {
		started, err := r.rest(ctx, min(b.Duration, 3*time.Second))
		if err == nil {
			err = r.drive(ctx)
		}
		if err != nil {
			return nil, err
		}
		loaded, err := process.UsageOf(r.members[0].PID())
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		o.Add("resident_after_load", float64(loaded.Resident)/(1<<20), "MiB")
		o.Add("resident_at_start", started.residentMiB, "MiB").Targets(60, 40)
		return o.Sheet, nil
	})
}

// idleCost is what the first member costs with no edits to carry.
type idleCost struct {
	cpuPercent, residentMiB, sentBytes float64
}

// rest measures the first member through a time without load.
func (r *rig) rest(ctx context.Context, d time.Duration) (idleCost, error) {
	before, err := process.UsageOf(r.members[0].PID())
	sentBefore, _ := r.Network.Bytes(0)
	if err == nil {
		err = load.Sleep(ctx, d)
	}
	if err != nil {
		return idleCost{}, err
	}
	after, err := process.UsageOf(r.members[0].PID())
	sent, _ := r.Network.Bytes(0)
	return idleCost{
		cpuPercent:  100 * float64(after.CPU-before.CPU) / float64(d),
		residentMiB: float64(after.Resident) / (1 << 20),
		sentBytes:   float64(sent-sentBefore) / d.Seconds(),
	}, err
}
