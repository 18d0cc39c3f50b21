package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Opening is a new member that starts under load, while another member is cut off for all of the timed load.
type Opening struct {
	Setting `embed:""`
}

// Measure runs the benchmark.
func (b Opening) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 3 {
		return nil, errors.New("an opening needs at least 3 members, so that a majority is left")
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		var joiner *cluster.Member
		var took time.Duration
		away := len(r.members) - 1
		open := func(ctx context.Context) (err error) {
			if err := r.until(ctx, r.plan.Warmup); err != nil {
				return err
			}
			if joiner, err = r.Add(ctx, r.members[0]); err != nil {
				return err
			}
			r.Network.Isolate(shaper.BlackHole, away)
			r.excuse(away, report.Period{From: r.plan.Warmup, To: r.plan.End()})
			defer time.AfterFunc(r.plan.End()-r.plan.Now(), r.heal).Stop()
			began := time.Now()
			waiting, cancel := context.WithTimeout(ctx, r.Patience)
			defer cancel()
			if err := errors.Join(joiner.Start(waiting), joiner.WaitReady(waiting)); err != nil {
				return fmt.Errorf("wait for the new member to answer: %w", err)
			}
			took = time.Since(began)
			defer r.heal()
			return load.Sleep(ctx, r.plan.End()-r.plan.Now())
		}
		if err := r.drive(ctx, open); err != nil {
			return nil, err
		}
		if err := r.settleAmong(ctx, r.Cluster.Members()); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		o.Add("other_member_away_for", b.Duration.Seconds(), "s")
		o.Add("new_member_answers_after", took.Seconds(), "s")
		return o.Sheet, nil
	})
}
