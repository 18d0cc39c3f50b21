package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// Storm has every depot edit one record, through the second half of the timed load.
// With documents, they all increment one counter.
type Storm struct {
	Setting   `embed:""`
	StormRate float64 `default:"200" help:"Edits a second on the one record."`
}

// Measure runs the benchmark.
func (b Storm) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		r.plan.StormRate = b.StormRate
		o, err := r.contend(ctx, load.Storm)
		if err != nil {
			return nil, err
		}
		if r.plan.Values == records.Documents {
			return o.Sheet, r.addCounter(ctx, o)
		}
		addSiblings(o)
		return o.Sheet, r.addResolved(ctx, o)
	})
}

// Zipf skews the updates, through the second half of the timed load.
type Zipf struct {
	Setting `embed:""`
}

// Measure runs the benchmark.
func (b Zipf) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		o, err := r.contend(ctx, load.Zipf)
		return o.Sheet, err
	})
}

// contend sets the sample's p99 under a pattern against its p99 before. The most
// edited record is outside the sample.
func (r *rig) contend(ctx context.Context, pattern load.Pattern) (outcome, error) {
	half := r.plan.Warmup + r.plan.Duration/2
	r.plan.Pattern, r.plan.PatternAt = pattern, half
	if err := r.drive(ctx); err != nil {
		return outcome{}, err
	}
	o, err := r.conclude(ctx)
	if err != nil {
		return outcome{}, err
	}
	normal := o.p99(r.plan.Warmup, half)
	o.Add("everywhere_p99_normal", normal, "ms")
	o.Add("other_keys_p99", o.p99(half, r.plan.End())/normal, "x normal").Targets(2, 0)
	return o, nil
}

// addSiblings tells how many siblings the storm's edits read, in each third of it.
func addSiblings(o outcome) {
	var siblings, reads [3]float64
	most, plan := 0, o.Plan
	for _, r := range o.Results {
		for _, e := range r.Edits {
			if e.Key == plan.StormKey() && e.Due >= plan.PatternAt && !e.Failed {
				third := 3 * (e.Due - plan.PatternAt) / (plan.End() - plan.PatternAt)
				siblings[third] += float64(len(e.Read))
				reads[third]++
				most = max(most, len(e.Read))
			}
		}
	}
	for i, third := range []string{"first", "middle", "last"} {
		o.Add("siblings_"+third+"_third", siblings[i]/reads[i], "in a read, on average")
	}
	o.Add("siblings_max", float64(most), "")
	o.Add("rate_times_latency", plan.StormRate*o.Get("everywhere_p50").Value/1000, "siblings")
}

// addResolved resolves the storm's record, and sets its size against that of a
// record which only one member ever edited. Contexts shrink when their values
// become stable, so this waits for that.
func (r *rig) addResolved(ctx context.Context, o outcome) error {
	r.say("resolving the record")
	stormKey := r.plan.StormKey().String()
	plainKey := "plain" + stormKey[len("plain"):]
	for _, key := range []string{plainKey, stormKey, plainKey} {
		if err := r.overwrite(ctx, 0, key, []byte("resolved")); err != nil {
			return err
		}
	}
	if err := r.settle(ctx); err != nil {
		return err
	}
	reader, began := r.clients[len(r.clients)-1], time.Now()
	for {
		plain, err := sizeOf(ctx, reader, plainKey)
		if err != nil {
			return err
		}
		storm, err := sizeOf(ctx, reader, stormKey)
		if err != nil {
			return err
		}
		if storm.context <= plain.context || time.Since(began) > r.Patience {
			o.Add("resolved_context", storm.context, "bytes").Targets(plain.context, 0)
			o.Add("resolved_record", storm.record, "bytes").Targets(plain.record, 0)
			o.Add("resolved_after", time.Since(began).Seconds(), "s")
			return nil
		}
		time.Sleep(r.Round)
	}
}

type size struct{ context, record float64 }

// sizeOf measures a key that must have one value. Its dot and time are left out,
// since their spelling varies.
func sizeOf(ctx context.Context, c *client.Client, key string) (size, error) {
	item, err := c.Get(ctx, key)
	if err != nil {
		return size{}, err
	}
	if len(item.Siblings) != 1 {
		return size{}, fmt.Errorf("%s has %d values after it was resolved", key, len(item.Siblings))
	}
	item.Siblings[0].Dot, item.Siblings[0].Time = "", time.Time{}
	encoded, err := json.Marshal(item)
	return size{float64(len(item.Context)), float64(len(encoded))}, err
}
