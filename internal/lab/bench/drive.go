package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/report"
)

const (
	// leadTime is for the watches to connect before the first edit.
	leadTime = 1500 * time.Millisecond
	// callsAtOnce bounds the lab's calls when it asks every member something.
	callsAtOnce = 32
)

// script is something done beside the load.
type script func(ctx context.Context) error

// drive runs the plan at every depot, and the scripts beside it.
func (r *rig) drive(ctx context.Context, scripts ...script) error {
	r.schedule()
	for _, m := range r.members {
		d, err := load.Open(ctx, r.plan, r.site(m))
		if err != nil {
			return err
		}
		r.depots, r.undo = append(r.depots, d), append(r.undo, func() { d.Close() })
		scripts = append(scripts, d.Work)
	}
	return r.together(ctx, scripts)
}

func (r *rig) schedule() {
	r.plan.Start = time.Now().Add(leadTime)
	r.say("making %g edits a second for %s", r.plan.Rate, r.plan.End())
}

func (r *rig) site(m *cluster.Member) load.Site {
	site := load.Site{Member: m.Index, URL: m.URL, Token: r.Token, PID: m.PID}
	if !r.unshaped {
		site.Bytes = func() (int64, int64) { return r.Network.Bytes(m.Index) }
	}
	return site
}

// together runs scripts at once, with those that every run has.
func (r *rig) together(ctx context.Context, scripts []script) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, s := range append(scripts, r.weighMachine, r.profile, r.steal) {
		group.Go(func() error { return s(ctx) })
	}
	return group.Wait()
}

// until waits for a time in the plan.
func (r *rig) until(ctx context.Context, t time.Duration) error {
	return load.Sleep(ctx, t-r.plan.Now())
}

// weighMachine finds how many of the machine's cores the timed load kept busy.
func (r *rig) weighMachine(ctx context.Context) error {
	var busy [2]time.Duration
	for i, t := range []time.Duration{r.plan.Warmup, r.plan.End()} {
		err := r.until(ctx, t)
		if err == nil {
			busy[i], err = process.MachineCPU()
		}
		if err != nil {
			return err
		}
	}
	r.busyCores = float64(busy[1]-busy[0]) / float64(r.plan.Duration)
	return nil
}

// excuse notes that a member was put out of reach for a period.
func (r *rig) excuse(member int, p report.Period) {
	name := r.members[member].Name
	r.excuses.Named[name] = append(r.excuses.Named[name], p)
}

// outcome is a run that has been verified.
type outcome struct {
	*report.Run
	*report.Sheet
	spreads report.Spreads
}

// conclude waits for the replicas to become equal, and checks all that they hold.
func (r *rig) conclude(ctx context.Context) (outcome, error) {
	if err := r.settle(ctx); err != nil {
		return outcome{}, err
	}
	if err := load.Sleep(ctx, 2*load.ReadingInterval); err != nil { // for the last sightings and readings
		return outcome{}, err
	}
	r.say("checking every replica")
	results := make([]*load.Result, len(r.members))
	for i := range results {
		results[i] = r.depots[i].Close()
	}
	if err := r.digestAll(ctx, results); err != nil {
		return outcome{}, err
	}
	founder, err := load.AuditAll(ctx, r.clients, results)
	if err != nil {
		return outcome{}, err
	}
	return r.judge(results, founder)
}

// digestAll gives each result its replica's contents, all at one clock. The members' own baselines
// and ticks may still move that, once in 60 rounds at most, so it has a few tries.
func (r *rig) digestAll(ctx context.Context, results []*load.Result) error {
	for range 3 {
		var moved atomic.Bool
		err := r.each(ctx, func(ctx context.Context, i int) (err error) {
			var steady bool
			if results[i].Final, steady, err = load.FinalOf(ctx, r.clients[i], r.plan.Values); !steady {
				moved.Store(true)
			}
			return err
		})
		differs := func(other *load.Result) bool { return other.Final.Clock != results[0].Final.Clock }
		if err != nil || !moved.Load() && !slices.ContainsFunc(results, differs) {
			return err
		} else if err := r.settle(ctx); err != nil {
			return err
		}
	}
	return errors.New("the members went on delivering edits after all load had stopped")
}

// judge verifies results, and works out the figures that every run has.
func (r *rig) judge(results []*load.Result, founder load.Ledger) (outcome, error) {
	run, err := report.NewRun(results, r.excuses)
	if err != nil {
		return outcome{}, err
	}
	run.Founder = founder
	if _, err := run.Verify(); err != nil {
		return outcome{}, fmt.Errorf("the run with seed %d was wrong, and has no figures:\n%w", r.Seed, err)
	}
	r.say("nothing was lost, and the replicas are equal")
	o := outcome{Run: run, spreads: run.Spreads()}
	run.PrintTimeline(r.log, o.spreads)
	run.PrintSlowest(r.log, o.spreads)
	o.Sheet = run.Sheet(o.spreads)
	o.Note("links", "%s round trip, %g Mbit/s, %g%% loss", r.RoundTrip, r.Mbit, r.Loss)
	o.Note("folders", "%s", filepath.Dir(r.Dir))
	if delayed := r.Network.Delayed(); delayed > 0 {
		o.Add("calls_delayed_by_the_lab", float64(delayed), "for want of descriptors")
	}
	o.Add("machine_load", r.busyCores, "cores busy")
	return o, nil
}

// p99 returns the p99 edit-to-everywhere of the edits due in a period, in milliseconds.
func (o outcome) p99(from, to time.Duration) float64 {
	return o.spreads.Everywhere(report.Period{From: from, To: to}).Millis(0.99)
}

// each calls do for every member, several at a time.
func (r *rig) each(ctx context.Context, do func(ctx context.Context, member int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(callsAtOnce)
	for i := range r.members {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

// settle waits until every member is ready, and has delivered the same edits.
func (r *rig) settle(ctx context.Context) error { return r.settleAmong(ctx, r.members) }

func (r *rig) settleAmong(ctx context.Context, members []*cluster.Member) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return r.Converge(ctx, members)
}

// overwrite replaces all that a member holds under a key.
func (r *rig) overwrite(ctx context.Context, member int, key string, value []byte) error {
	item, err := r.clients[member].Get(ctx, key)
	if err == nil {
		_, err = r.clients[member].Put(ctx, key, value, item.Context)
	}
	return err
}
