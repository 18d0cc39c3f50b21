package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Wide is many members on one machine, a few of them cut off.
type Wide struct {
	Setting `embed:""`
	Away    int           `default:"6" help:"Members that are cut off all through the load, and go on editing."`
	Idle    time.Duration `default:"20s" help:"How long to count idle traffic, after as long a rest; 0 skips it."`
	// Restarts shows what old origins cost when idle; that gain was not measured. It is off since it lengthens the run. Turn it on after a change
	// to clocks or reports. See journal/retiring-origins.md.
	Restarts int `default:"0" help:"Then restart members this many times in all, each time with an edit, and count idle traffic again."`
}

// Measure runs the benchmark.
func (b Wide) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Away < 0 || b.Away > b.Members-2 {
		return nil, fmt.Errorf("%d of %d members cannot be away", b.Away, b.Members)
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		b.cutOff(r)
		if err := r.drive(ctx); err != nil {
			return nil, err
		}
		if err := r.settleAmong(ctx, r.members[b.Away:]); err != nil {
			return nil, err
		}
		for i := range b.Away {
			r.excuse(i, report.Period{To: r.plan.Now()})
		}
		r.Network.Heal()
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		o.Get("resident_max").Targets(80, 0)
		o.Get("uplink_max_over_mean").Targets(2, 0)
		if b.Idle > 0 {
			err = b.addIdle(ctx, r, o.Sheet)
		}
		return o.Sheet, err
	})
}

func (b Wide) cutOff(r *rig) {
	for i := range b.Away {
		r.Network.Isolate(shaper.BlackHole, i)
	}
}

func (b Wide) addIdle(ctx context.Context, r *rig, sheet *report.Sheet) error {
	fresh, err := b.idleTraffic(ctx, r)
	sheet.Add("idle_traffic", fresh, "kB/s sent by each member").Targets(5, 0)
	if err != nil || b.Restarts == 0 {
		return err
	}
	if err := b.restart(ctx, r); err != nil {
		return err
	}
	aged, err := b.idleTraffic(ctx, r)
	sheet.Add("restarts", float64(b.Restarts), "")
	sheet.Add("idle_traffic_after_restarts", aged, "kB/s sent by each member").Targets(5, 0)
	return err
}

// idleTraffic returns the mean kB/s that a reachable member sends with no edits
// to carry. Some members are away meanwhile, as some always are.
func (b Wide) idleTraffic(ctx context.Context, r *rig) (float64, error) {
	r.say("counting idle traffic")
	if err := load.Sleep(ctx, b.Idle/2); err != nil { // what all have can become stable first
		return 0, err
	}
	b.cutOff(r)
	defer r.Network.Heal()
	var sent [2]int64
	for i, wait := range []time.Duration{b.Idle / 2, b.Idle} {
		if err := load.Sleep(ctx, wait); err != nil {
			return 0, err
		}
		for _, m := range r.members[b.Away:] {
			n, _ := r.Network.Bytes(m.Index)
			sent[i] += n
		}
	}
	return float64(sent[1]-sent[0]) / 1000 / b.Idle.Seconds() / float64(b.Members-b.Away), nil
}

// restart ages the cluster: each run of a member leaves an origin in every clock.
func (b Wide) restart(ctx context.Context, r *rig) error {
	r.say("restarting members %d times", b.Restarts)
	for left := b.Restarts; left > 0; left -= b.Members {
		err := r.each(ctx, func(ctx context.Context, i int) error {
			if i >= left {
				return nil
			}
			if err := r.members[i].Restart(ctx); err != nil {
				return err
			}
			return r.overwrite(ctx, i, "restarted/"+r.members[i].Name, nil)
		})
		if err != nil {
			return err
		}
	}
	return r.settle(ctx)
}
