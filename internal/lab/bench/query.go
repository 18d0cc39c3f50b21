package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// Query is the depot of [Depot], with documents. Under the load it has no index for a phase, builds one and then
// two more, keeps them for a phase, and answers queries for a phase. The load must last for all that.
type Query struct {
	Setting `embed:""`
	Crews   `embed:""`
	Phase   time.Duration `default:"2m" help:"How long to measure with no index, with three, and with queries."`
	Queries float64       `default:"10" help:"Queries a second, in the last phase."`
}

// About half of the workload's patches name one of these fields.
var queryIndexes = []client.IndexSpec{
	{Name: "by-odometer", Prefix: records.Prefix, Fields: []string{"/odometer"}},
	{Name: "by-status", Prefix: records.Prefix, Fields: []string{"/status"}},
	{Name: "by-depot", Prefix: records.Prefix, Fields: []string{"/depot"}},
}

const (
	// The workload's documents are spread evenly over so many readings of the odometer, and so many depots.
	odometers, depots         = 2_000_000, 600
	pageMatches, countMatches = 100, 1_000_000
	counts                    = 5
)

// A queryRun is what one run of Query has seen.
type queryRun struct {
	*rig
	bench  Query
	client *client.Client // of the real member

	bare, first, indexed, queried, counted report.Period
	pages, counts                          report.Times
	matches                                int64 // in the last count
}

// Measure runs the benchmark.
func (b Query) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	b.Documents = true
	last := b.Members - 1
	l := layout{
		oneCore: 1, absent: 1, cast: load.Cast{Idle: 1, Real: 1, RealRate: b.OwnRate}, origins: b.Depots,
		apart: func(first, second int) bool { return first == 0 && second != last },
	}
	return b.measureOn(ctx, log, l, func(r *rig) (*report.Sheet, error) {
		q := &queryRun{rig: r, bench: b, client: r.clients[last]}
		if err := r.drive(ctx, q.script); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		indexes, err := q.client.Indexes(ctx)
		if err = errors.Join(err, q.compareWithScans(ctx)); err != nil {
			return nil, err
		}
		q.addFigures(o, o.Results[last], indexes)
		return o.Sheet, nil
	})
}

func (q *queryRun) script(ctx context.Context) error {
	wait := func(ctx context.Context) error { return load.Sleep(ctx, q.bench.Phase) }
	if err := q.until(ctx, q.plan.Warmup); err != nil {
		return err
	}
	for _, step := range []struct {
		what   string
		period *report.Period
		do     script
	}{
		{"with no index", &q.bare, wait},
		{"building one index", &q.first, q.build(queryIndexes[:1])},
		{"building two more", new(report.Period), q.build(queryIndexes[1:])},
		{"with three indexes", &q.indexed, wait},
		{"querying", &q.queried, q.query},
		{"counting", &q.counted, q.count},
	} {
		q.say("%s", step.what)
		step.period.From = q.plan.Now()
		if err := step.do(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.what, err)
		} else if step.period.To = q.plan.Now(); step.period.To > q.plan.End() {
			return fmt.Errorf("the load ended while %s\ntry: a longer --duration", step.what)
		}
	}
	return nil
}

func (q *queryRun) build(specs []client.IndexSpec) script {
	return func(ctx context.Context) error {
		for _, spec := range specs {
			if _, err := q.client.CreateIndex(ctx, spec); err != nil {
				return err
			}
		}
		for {
			indexes, err := q.client.Indexes(ctx)
			if err != nil || !slices.ContainsFunc(indexes, func(i client.Index) bool { return !i.Ready() }) {
				return err
			} else if err := load.Sleep(ctx, q.Round/2); err != nil {
				return err
			}
		}
	}
}

// query asks for pages by an equality and by a range in turn. Times count from when each was due.
func (q *queryRun) query(ctx context.Context) error {
	random := rand.New(rand.NewPCG(q.Seed, 42))
	for n := range int(q.bench.Phase.Seconds() * q.bench.Queries) {
		due := q.queried.From + time.Duration(float64(n)/q.bench.Queries*float64(time.Second))
		depot, least := fmt.Sprintf("d%03d", random.IntN(depots)), random.IntN(odometers/2)
		field, condition, matches := "depot", any(depot), func(v json.RawMessage) bool { return string(v) == strconv.Quote(depot) }
		if n%2 == 1 {
			field, condition = "odometer", client.Is{"$gte": least}
			matches = func(v json.RawMessage) bool { km, _ := strconv.Atoi(string(v)); return km >= least }
		}
		if err := q.until(ctx, due); err != nil {
			return err
		}
		page, err := q.client.QueryPage(ctx, client.Search{Prefix: records.Prefix, Where: client.Where{"/" + field: condition}, PageSize: pageMatches})
		if err != nil {
			return err
		}
		q.pages = append(q.pages, q.plan.Now()-due)
		short := len(page.Items) < pageMatches && q.Records > 2*depots*pageMatches
		if short || slices.ContainsFunc(page.Items, func(d client.Document) bool { return !slices.ContainsFunc(valuesOf(d, field), matches) }) {
			return fmt.Errorf("the %s %v gives %d documents, or some that do not match", field, condition, len(page.Items))
		}
	}
	return nil
}

// valuesOf returns all those of a field, even in a conflict.
func valuesOf(d client.Document, field string) (values []json.RawMessage) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(d.Doc, &fields) == nil && fields[field] != nil {
		values = append(values, fields[field])
	}
	for _, c := range d.Conflicts {
		for _, v := range c.Values {
			if c.Path == "/"+field {
				values = append(values, v.Value)
			}
		}
	}
	return values
}

// count counts ranges that have about countMatches documents each, or a half of all.
func (q *queryRun) count(ctx context.Context) (err error) {
	width := min(odometers*countMatches/q.Records, odometers/2)
	for n := 0; n < counts && err == nil; n++ {
		began, least := time.Now(), n*(odometers-width)/counts
		q.matches, err = q.client.Count(ctx, client.Search{Prefix: records.Prefix, Where: client.Where{"/odometer": client.Is{"$gte": least, "$lt": least + width}}})
		q.counts = append(q.counts, time.Since(began))
	}
	return err
}

// compareWithScans groups about a million of the documents by each index, and by a scan.
func (q *queryRun) compareWithScans(ctx context.Context) error {
	prefix := load.SampleFor(float64(q.Records), countMatches).Prefix()
	for _, spec := range queryIndexes {
		indexed, err := q.client.Groups(ctx, client.Search{Prefix: prefix, Index: spec.Name}, spec.Fields[0])
		if err = errors.Join(err, q.client.DeleteIndex(ctx, spec.Name)); err != nil {
			return err
		}
		scanned, err := q.client.Groups(ctx, client.Search{Prefix: prefix, Scan: true}, spec.Fields[0])
		if err != nil {
			return err
		} else if !reflect.DeepEqual(indexed, scanned) {
			return fmt.Errorf("the run with seed %d was wrong: the groups of %s differ from a scan's", q.Seed, spec.Name)
		}
	}
	return nil
}

func (q *queryRun) addFigures(o outcome, measured *load.Result, indexes []client.Index) {
	perEdit := func(p report.Period) (micros, written float64) {
		rates := report.RatesOf(measured, p)
		edits := rates.Delivered + q.bench.OwnRate
		return rates.Cores / edits * 1e6, rates.DiskBytes / edits
	}
	bareMicros, bareWritten := perEdit(q.bare)
	micros, written := perEdit(q.indexed)
	o.Add("cpu_per_edit_bare", bareMicros, "µs")
	o.Add("cpu_per_edit_of_indexes", micros-bareMicros, "µs more, with three").Targets(5, 0)
	o.Add("written_per_edit_bare", bareWritten, "bytes")
	o.Add("written_per_edit_of_indexes", written-bareWritten, "bytes more")
	for _, index := range indexes {
		o.Add("disk_of_"+index.Fields[0][1:], float64(index.Bytes)/float64(q.Records), "bytes a document")
	}
	o.Add("resident", float64(measured.PeakResident)/(1<<20), "MiB").Targets(1536, 0)
	for i, p := range []report.Period{q.bare, q.first, q.indexed, q.queried, q.counted} {
		var saves report.Times
		for _, save := range measured.Saves {
			if p.Holds(save.Due) {
				saves = append(saves, save.Took)
			}
		}
		slices.Sort(saves)
		o.Add("save_p99_"+[]string{"bare", "building", "indexed", "queried", "counting"}[i], saves.Millis(0.99), "ms")
	}
	slices.Sort(q.counts)
	slices.Sort(q.pages)
	o.Add("build_one", (q.first.To-q.first.From).Seconds(), "s").Targets(900, 0)
	o.Add("count_median", q.counts.Millis(0.5), fmt.Sprintf("ms, for %d matches", q.matches))
	o.Add("count_max", q.counts.Millis(1), "ms").Targets(1000, 0)
	o.Add("query_p50", q.pages.Millis(0.5), "ms")
	o.Add("query_p99", q.pages.Millis(0.99), "ms").Targets(20, 0)
}
