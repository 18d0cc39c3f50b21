package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Split cuts the cluster in two for all of the timed load, and then heals it.
// The figures of latency are for the half with the busiest depot, since the other may make
// too few edits to sample. That one counts as away.
type Split struct {
	Setting `embed:""`
}

// Measure runs the benchmark.
func (b Split) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		stay, leave := indexes(0, (b.Members+1)/2), indexes((b.Members+1)/2, b.Members)
		if slices.Contains(leave, r.plan.Busiest()) {
			stay, leave = leave, stay
		}
		err := r.drive(ctx, func(ctx context.Context) error {
			err := r.until(ctx, r.plan.Warmup)
			r.Network.Partition(shaper.BlackHole, stay, leave)
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, i := range leave {
			r.excuse(i, report.Period{From: r.plan.Warmup, To: r.plan.Now()})
		}
		merge, err := r.merge(ctx)
		if err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		o.Figures = append(o.Figures, merge.Figures...)
		return o.Sheet, nil
	})
}

// merge opens every link, and measures how the replicas become identical.
func (r *rig) merge(ctx context.Context) (*report.Sheet, error) {
	before, err := r.Statuses(ctx, r.members)
	if err != nil {
		return nil, err
	}
	r.say("healing")
	r.Network.Heal()
	began := time.Now()
	if err := r.settle(ctx); err != nil {
		return nil, err
	}
	took := time.Since(began)
	after, err := r.Statuses(ctx, r.members)
	var busiest, replayed, merged int64
	for i, now := range after {
		then := before[i]
		busiest = max(busiest, now.PeerBytesSent-then.PeerBytesSent, now.PeerBytesReceived-then.PeerBytesReceived)
		if now.Repair.DeltaRecordsReceived > then.Repair.DeltaRecordsReceived {
			merged++
		} else {
			replayed++
		}
	}
	var transfer time.Duration
	if r.Mbit > 0 {
		transfer = time.Duration(float64(busiest) * 8 / r.Mbit * float64(time.Microsecond))
	}
	s := &report.Sheet{}
	s.Add("healed_by_state_delta", float64(merged), "members")
	s.Add("healed_by_replay_alone", float64(replayed), "members")
	s.Add("identical_after", took.Seconds(), "s")
	s.Add("transfer_time", transfer.Seconds(), "s on the busiest link")
	s.Add("rounds_beyond_transfer", float64(took-transfer)/float64(r.Round), "rounds").Promise(20)
	return s, err
}

// Kill kills some members at one moment, halfway through the timed load, and
// starts them again after it.
type Kill struct {
	Setting `embed:""`
	Percent float64 `default:"10" help:"Percent of the members to kill."`
}

// Measure runs the benchmark.
func (b Kill) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	victims := max(1, int(float64(b.Members)*b.Percent/100))
	if victims > b.Members-2 {
		return nil, fmt.Errorf("killing %d of %d members leaves too few to measure", victims, b.Members)
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		var killed time.Duration
		err := r.drive(ctx, func(ctx context.Context) error {
			if err := r.until(ctx, r.plan.Warmup+r.plan.Duration/2); err != nil {
				return err
			}
			r.say("killing %d members", victims)
			killed = r.plan.Now()
			cluster.KillAll(r.members[:victims])
			if err := r.until(ctx, r.plan.End()); err != nil {
				return err
			}
			return cluster.StartAll(ctx, r.members[:victims])
		})
		if err != nil {
			return nil, err
		}
		for i := range victims {
			r.excuse(i, report.Period{From: killed, To: r.plan.End()})
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		addRecovery(o, killed, b.Round)
		return o.Sheet, nil
	})
}

// addRecovery goes through the rounds from the kill on, and the one before it,
// whose edits were still spreading. Normal is within twice the p99 before that.
func addRecovery(o outcome, killed, round time.Duration) {
	normal := o.p99(o.Plan.Warmup, killed-round)
	var worst, rounds float64
	for from := killed - round; from < o.Plan.End(); from += round {
		p99 := o.p99(from, from+round)
		if p99 > worst {
			worst = p99
		}
		if p99 > 2*normal {
			rounds = float64(from+round-killed) / float64(round)
		}
	}
	o.Add("everywhere_p99_normal", normal, "ms")
	o.Add("survivors_p99_worst_round", worst, "ms").Targets(3000, 1000)
	o.Add("normal_again_after", rounds, "rounds").Targets(10, 0)
}
