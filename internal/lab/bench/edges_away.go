package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
)

// away stops the first edge, changes its records, and has it return at another parent, which can no more resume than one
// whose log has rolled. What the changed records need is their share of a fill from nothing, with no load.
func (t *edgesRun) away(ctx context.Context, o outcome) error {
	edge, bytesEach := t.edges[0], make([]float64, len(t.Changed))
	edge.Line.Limit(0, 0) // only bytes are counted, so the line need not be slow
	var resident float64
	for i, percent := range t.Changed {
		t.say("changing %d%% of the records of %s while it is away", percent, edge.Name)
		if err := edge.Stop(); err != nil {
			return err
		}
		changed, err := t.rewrite(ctx, percent)
		if err != nil {
			return err
		}
		edge.Prefer(1-i%2, 2-i%2)
		returned, err := t.bytesUntilCurrent(ctx)
		usage, usageErr := process.UsageOf(edge.PID())
		if err := errors.Join(err, usageErr); err != nil {
			return err
		}
		bytesEach[i], resident = returned/float64(changed), max(resident, float64(usage.PeakResident)/(1<<20))
	}
	if err := edge.Wipe(); err != nil {
		return err
	}
	filled, err := t.bytesUntilCurrent(ctx)
	o.Add("edge_resident_on_return", resident, "MiB").Targets(128, 0)
	o.Add("edge_bytes_per_record", filled/float64(t.held), "bytes")
	for i, percent := range t.Changed {
		o.Add(fmt.Sprint("edge_return_over_changed_", percent), bytesEach[i]/(filled/float64(t.held)), "x in bytes, both ways").Targets(1.3, 0)
	}
	return err
}

// rewrite gives some of the first edge's records a new version, and returns how many. It deletes a few more, which are taken to need no bytes.
func (t *edgesRun) rewrite(ctx context.Context, percent int) (changed int, _ error) {
	const deleteEvery = 20
	depot := t.clients[0]
	for _, prefix := range t.prefixes[0] {
		for q, more := (client.Query{Prefix: prefix, PageSize: 1000}), true; more; {
			page, err := depot.ScanPage(ctx, q)
			if err != nil {
				return 0, err
			}
			group, ctx := errgroup.WithContext(ctx) // a batch's versions would share their origin and time, and so compress better
			group.SetLimit(2 * callsAtOnce)
			for _, item := range page.Items {
				switch {
				case rand.N(100) >= percent:
				case rand.N(deleteEvery) == 0:
					group.Go(func() error {
						_, err := depot.Delete(ctx, item.Key, item.Context)
						return err
					})
				default:
					changed++
					group.Go(func() error {
						_, err := depot.Put(ctx, item.Key, item.Siblings[0].Value, item.Context)
						return err
					})
				}
			}
			if err := group.Wait(); err != nil {
				return 0, err
			}
			q.After, more = page.Next, page.Next != ""
		}
	}
	return changed, nil
}

// bytesUntilCurrent starts the first edge, and counts its line until it shows the latest edit.
func (t *edgesRun) bytesUntilCurrent(ctx context.Context) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, t.rig.Patience)
	defer cancel()
	edge, latest := t.edges[0], t.plan.Now().String()
	sent, received := edge.Line.Bytes(0)
	c, err := edge.Client()
	if err := errors.Join(err, t.overwrite(ctx, 0, relayKey, []byte(latest)), t.settle(ctx), edge.Start(ctx), edge.WaitReady(ctx)); err != nil {
		return 0, err
	}
	defer c.Close()
	for shown := false; !shown; {
		item, err := c.Get(ctx, relayKey)
		if err = errors.Join(err, load.Sleep(ctx, 100*time.Millisecond)); err != nil {
			return 0, err
		}
		shown = len(item.Siblings) == 1 && string(item.Siblings[0].Value) == latest
	}
	sentAfter, receivedAfter := edge.Line.Bytes(0)
	t.held, err = t.verify(ctx, 0)
	return float64(sentAfter - sent + receivedAfter - received), err
}
