package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Split cuts some members off for all of the timed load, and then heals the cluster while the load goes on.
// The figures of latency are for the side with the busiest depot, since the other may make
// too few edits to sample. That one counts as away.
type Split struct {
	Setting `embed:""`
	After   time.Duration `default:"90s" help:"How long the load goes on after the heal."`
	Away    int           `help:"How many members are cut off (default: half)."`
	Alone   bool          `help:"Each of them works alone."`
	Trunk   float64       `placeholder:"MBIT" help:"They reach the others by one shared line of so many Mbit/s."`
}

// Measure runs the benchmark.
func (b Split) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.After < 2*load.ReadingInterval {
		return nil, errors.New("the load must go on for at least 2 s after the heal")
	} else if b.Away < 0 || b.Away >= b.Members {
		return nil, fmt.Errorf("%d of %d members cannot be away", b.Away, b.Members)
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		stay, leave := b.sides(r.plan.Busiest())
		split := report.Period{From: r.plan.Warmup, To: r.plan.End()}
		r.plan = r.plan.Then(load.Recovery, r.plan.Rate, b.After)
		r.profileIn = report.Period{From: split.To, To: split.To + b.After/3}
		var trunk *shaper.Trunk
		err := r.drive(ctx, func(ctx context.Context) error {
			err := r.until(ctx, split.From)
			r.Network.Partition(shaper.BlackHole, stay, leave)
			for i := 0; i < len(leave) && b.Alone; i++ {
				r.Network.Isolate(shaper.BlackHole, leave[i])
			}
			if err == nil {
				err = r.until(ctx, split.To)
			}
			r.say("healing")
			trunk = r.Network.ShareTrunk(leave, int64(b.Trunk*1e6))
			r.Network.Heal()
			split.To = r.plan.Now()
			return err
		})
		if err != nil {
			return nil, err
		}
		healed := report.Period{From: split.To, To: r.plan.End()}
		for _, i := range leave {
			r.excuse(i, report.Period{From: split.From, To: healed.To})
		}
		if err := r.settle(ctx); err != nil {
			return nil, err
		}
		identical := r.plan.Now() - r.plan.End()
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		r.addHealing(o, healed)
		_, p99 := o.spreads.WorstSpell(healed)
		o.Add("linked_p99_worst_spell", p99, "ms").Targets(1000, 300)
		in, out := trunk.Bytes()
		o.Add("across_the_cut", float64(in+out)/1e6, "MB since the heal")
		o.Add("identical_after_the_load", float64(identical)/float64(r.Round), "rounds").Promise(healingRounds)
		return o.Sheet, nil
	})
}

// sides returns the members that stay, of which the busiest is one, and those that leave.
func (b Split) sides(busiest int) (stay, leave []int) {
	all := slices.Insert(slices.Delete(indexes(0, b.Members), busiest, busiest+1), 0, busiest)
	staying := b.Members - cmp.Or(b.Away, b.Members/2)
	return all[:staying], all[staying:]
}

// healingRounds is the bound on a repair, beyond the time that its bytes need.
const healingRounds = 20

// addHealing adds how the members became live again in the period after a heal. A member is live while it lacks
// less than a second of the load, by its clock.
func (r *rig) addHealing(o outcome, after report.Period) {
	const liveWithin = 60 // seconds
	first, stays := o.Backlog().Live(after)
	healing := report.Period{From: after.From, To: after.From + min(first.At(1), after.Length())}
	var busiest, merged float64
	for _, result := range o.Results {
		rates := report.RatesOf(result, healing)
		busiest = max(busiest, max(rates.Sent, rates.Received)*healing.Length().Seconds())
		if report.RatesOf(result, after).DeltaRecords > 0 {
			merged++
		}
	}
	var transfer float64
	if r.Mbit > 0 {
		transfer = busiest * 8 / 1e6 / r.Mbit
	}
	o.Add("healed_by_state_delta", merged, "members")
	o.Add("healed_by_replay_alone", float64(len(o.Results))-merged, "members")
	o.Add("live_after", first.Millis(1)/1000, "s")
	o.Add("transfer_time", transfer, "s on the busiest link")
	o.Add("rounds_beyond_transfer", (first.Millis(1)/1000-transfer)/r.Round.Seconds(), "rounds").Promise(healingRounds)
	o.Add("stays_live_after", stays.Millis(1)/1000, "s").Promise(liveWithin)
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
