package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/seed"
)

// Return is Feed, in which the member that has been away starts once Duration has passed, and catches up over a shaped line.
// It has missed 12 hours, and so needs a state delta of every record. With Fresh it has missed only the load so far.
type Return struct {
	Feed  `embed:""`
	Empty bool          `help:"It returns with no records."`
	After time.Duration `default:"2m" help:"Load after it starts. The stream goes on until it is current, within --patience."`
}

// Measure runs the benchmark.
func (b Return) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Mbit <= 0 {
		return nil, errors.New("a return needs a line with a limit")
	}
	b.Seed = cmp.Or(b.Seed, rand.Uint64N(1e9)+1)
	r := &rig{Setting: b.Setting, plan: b.Plan(b.Seed), log: log, began: time.Now()}
	r.layout = layout{absent: 1, stalled: true, newcomer: new(cluster.Member), cast: load.Cast{Idle: 1, Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	r.plan.Cast = r.cast
	defer r.close()
	defer runtime.KeepAlive(make([]byte, ballastBytes))
	run, start := &refillRun{rig: r}, r.plan.End()
	r.plan.Duration += b.After
	f, err := b.start(ctx, r, func() error {
		if run.joiner = r.Cluster.Members()[b.Members]; b.Empty {
			return nil
		}
		return seed.Write(ctx, run.joiner.DataDir(), r.plan.Catalog, seed.Past{Indexed: records.IndexedFields[:b.extras().Indexes]})
	})
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var stalled, sending footprint
	var unanswered time.Duration
	done := f.Prolong()
	err = r.drive(ctx, func(ctx context.Context) error {
		defer done()
		if err := r.until(ctx, start); err != nil {
			return err
		}
		if err := run.startJoiner(ctx, r.plan.End()+r.Patience); err != nil || b.Empty {
			return err
		}
		querying, stop := context.WithTimeout(ctx, r.plan.End()-r.plan.Now())
		defer stop()
		unanswered = b.extras().longestUnanswered(querying, run.client, r.plan.Sample.Prefix())
		return nil
	}, func(ctx context.Context) error {
		return errors.Join(stalled.raise(ctx, r, start), sending.raise(ctx, r, r.plan.End()))
	}, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.plan.End()+2*r.Patience)
		defer cancel()
		return f.Run(ctx, r.plan, b.Rate-b.OwnRate, r.clients[0])
	})
	if err != nil {
		return nil, err
	}
	result := r.depots[0].Close()
	if len(result.Wrong) > 0 {
		return nil, errors.New(result.Wrong[0])
	} else if err := f.AwaitLevel(ctx, r.clients[0]); err != nil {
		return nil, err
	}
	r.say("checking the records")
	if err := errors.Join(run.compareEnds(ctx), f.Audit(ctx, run.client, b.Audit)); err != nil {
		return nil, err
	} else if err := b.extras().Verify(ctx, run.client, nil, r.plan); err != nil {
		return nil, err
	}
	sheet := &report.Sheet{}
	stalled.add(sheet, result, "_in_stall", report.Period{From: b.Warmup, To: start})
	sending.add(sheet, result, "_after", report.Period{From: start, To: r.plan.End()})
	if run.addFigures(sheet, result); b.extras().Indexes > 0 && !b.Empty {
		sheet.Add("slowest_query", float64(unanswered.Milliseconds()), "ms, since it was current")
	}
	return sheet, nil
}

// compareEnds checks that the joiner holds just what its sender does.
func (r *refillRun) compareEnds(ctx context.Context) error {
	if err := r.settleAmong(ctx, []*cluster.Member{r.members[0], r.joiner}); err != nil {
		return err
	}
	var finals [2]load.Final
	ends := []*client.Client{r.clients[0], r.client}
	err := eachOf(ctx, len(ends), func(ctx context.Context, i int) (err error) {
		finals[i], _, err = load.FinalOf(ctx, ends[i], r.plan.Values)
		return err
	})
	if err == nil && finals[0].Contents != finals[1].Contents {
		return fmt.Errorf("the run with seed %d was wrong: the %d records that were copied differ from the sender's %d", r.Seed, finals[1].Keys, finals[0].Keys)
	}
	return err
}
