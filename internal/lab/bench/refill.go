package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// refillPoll is how often the new member is asked how far it has come.
const refillPoll = 100 * time.Millisecond

// Refill is a new, empty member that copies every record from its only neighbour, under load.
// Each of the two has one core. Duration is the normal load before it starts.
type Refill struct {
	Setting `embed:""`
	Crews   `embed:""`
	After   time.Duration `default:"2m" help:"Load after it starts. It must outlast the refill."`
}

// refillRun is how one went.
type refillRun struct {
	*rig
	joiner *cluster.Member
	client *client.Client
	// The joiner started, was first and last seen receiving records, and was current.
	started, firstPart, lastPart, current milestone
	// folder is the most that the joiner's has taken.
	folder int64
}

// A milestone is the joiner at one time.
type milestone struct {
	at, cpu  time.Duration
	received int64
}

// Measure runs the benchmark.
func (b Refill) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 2 || b.Mbit <= 0 {
		return nil, errors.New("a refill needs at least 2 members, and a line with a limit")
	}
	l := layout{oneCore: 1, newcomer: new(cluster.Member), cast: load.Cast{Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	return b.measureOn(ctx, log, l, func(r *rig) (*report.Sheet, error) {
		run, start := &refillRun{rig: r}, r.plan.End()
		r.plan.Duration += b.After
		if err := r.drive(ctx, func(ctx context.Context) error { return run.play(ctx, start) }); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		if err := run.checkJoiner(ctx, o.Results[0].Final); err != nil {
			return nil, err
		}
		normal, sending := run.addFigures(o.Sheet, o.Results[run.sender()])
		o.Add("everywhere_p99_normal", o.p99(normal.From, normal.To), "ms")
		o.Add("everywhere_p99_sending", o.p99(sending.From, sending.To), "ms")
		return o.Sheet, nil
	})
}

func (r *refillRun) sender() int { return len(r.members) - 1 }

func (r *refillRun) play(ctx context.Context, start time.Duration) (err error) {
	if err := r.until(ctx, start); err != nil {
		return err
	}
	if r.joiner, err = r.Add(ctx, r.members[r.sender()]); err != nil {
		return err
	}
	r.Network.Partition(shaper.Reset, []int{r.joiner.Index}, indexes(0, r.sender()))
	return r.startJoiner(ctx, r.plan.End())
}

// startJoiner returns once the joiner is current, which must be by some time in the plan.
func (r *refillRun) startJoiner(ctx context.Context, by time.Duration) (err error) {
	r.joiner.Cores, r.joiner.Env = r.newcomer.Cores, append(r.joiner.Env, r.newcomer.Env...)
	r.joiner.Flags = append(r.joiner.Flags, "--pprof", r.joiner.Pprof.String())
	if r.client, err = r.Client(r.joiner); err != nil {
		return err
	}
	r.undo = append(r.undo, r.client.Close)
	r.started.at = r.plan.Now()
	if err := r.joiner.Start(ctx); err != nil {
		return err
	}
	profiled := make(chan error, 1)
	go func() { profiled <- r.profileJoiner(ctx) }()
	return errors.Join(r.awaitCurrent(ctx, by), <-profiled)
}

// profileJoiner saves the joiner's profile beside the one that --profile names.
func (r *refillRun) profileJoiner(ctx context.Context) error {
	if r.Profile == "" {
		return nil
	}
	return r.joiner.Profile(ctx, min(r.plan.End()-r.plan.Now(), time.Minute), r.Profile+".joiner")
}

// awaitCurrent waits until the joiner has as many edits as its sender had at the poll before.
func (r *refillRun) awaitCurrent(ctx context.Context, by time.Duration) error {
	for r.plan.Now() < by {
		sender, err := r.clients[r.sender()].Status(ctx)
		if err := errors.Join(err, load.Sleep(ctx, refillPoll)); err != nil {
			return err
		}
		status, err := r.client.Status(ctx)
		usage, usageErr := process.UsageOf(r.joiner.PID())
		if err := errors.Join(err, usageErr); err != nil {
			return err
		}
		now := milestone{at: r.plan.Now(), cpu: usage.CPU}
		_, now.received = r.Network.Bytes(r.joiner.Index)
		r.folder = max(r.folder, r.joiner.DataBytes())
		switch up := status.CatchUp; {
		case up != nil && up.Kind != "replay" && r.firstPart.at == 0:
			r.firstPart = now
		case up != nil && up.Kind != "replay":
			r.lastPart = now
		case up == nil && status.EditsTotal >= sender.EditsTotal:
			r.current = now
			return nil
		}
	}
	return errors.New("the load ended before the new member was current\ntry: a longer --after")
}

// checkJoiner compares the joiner's records with those of a replica that has been audited.
func (r *refillRun) checkJoiner(ctx context.Context, want load.Final) error {
	if err := r.settleAmong(ctx, r.Cluster.Members()); err != nil {
		return err
	}
	got, _, err := load.FinalOf(ctx, r.client, r.plan.Values)
	if err == nil && got.Contents != want.Contents {
		return fmt.Errorf("the run with seed %d was wrong: the new member's %d records differ from the others' %d", r.Seed, got.Keys, want.Keys)
	}
	return err
}

func (r *refillRun) addFigures(o *report.Sheet, sender *load.Result) (normal, sending report.Period) {
	onLine := func(bytes int64) float64 { return float64(bytes) * 8 / (r.Mbit * 1e6) }
	took := (r.current.at - r.started.at).Seconds()
	o.Add("refill", took, "s")
	o.Add("refill_bytes", float64(r.current.received)/1e6, "MB")
	o.Add("refill_folder", float64(r.folder)/float64(r.Records), "bytes a record, at most")
	o.Add("refill_over_line_time", took/onLine(r.current.received), "x").Targets(1.2, 0)
	if copying := (r.lastPart.at - r.firstPart.at).Seconds(); copying > 0 {
		o.Add("refill_before_copy", (r.firstPart.at - r.started.at).Seconds(), "s")
		o.Add("refill_after_copy", (r.current.at - r.lastPart.at).Seconds(), "s")
		o.Add("copy_line_unused", 100*(1-onLine(r.lastPart.received-r.firstPart.received)/copying), "%").Targets(20, 0)
		o.Add("copy_receiver_cpu", 100*(r.lastPart.cpu-r.firstPart.cpu).Seconds()/copying, "% of a core")
	}
	normal = report.Period{From: r.plan.Warmup, To: r.started.at}
	sending = report.Period{From: r.started.at, To: max(cmp.Or(r.lastPart.at, r.current.at), r.started.at+load.ReadingInterval)}
	usual := report.SaveTimes(sender, normal).Millis(0.99)
	o.Add("sender_cpu_normal", 100*report.RatesOf(sender, normal).Cores, "% of a core")
	o.Add("sender_cpu_sending", 100*report.RatesOf(sender, sending).Cores, "% of a core")
	o.Add("sender_save_p99_normal", usual, "ms")
	o.Add("sender_save_p99_added", report.SaveTimes(sender, sending).Millis(0.99)-usual, "ms").Targets(20, 0)
	return normal, sending
}
