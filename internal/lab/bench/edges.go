package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

const (
	// keySlices is how many equal parts the workload's prefixes can divide its keys into.
	keySlices = 1 << (2 * records.MaxSampleDigits)
	// relayKey is written at one edge, and awaited at an edge of another parent.
	relayKey = "relay/edit"
)

// Edges is one real member among stand-ins, as the parent of some edges. The load has three parts: Steady with no edge,
// then the edges' first fill, and last Steady with all of them following. The first edge is on a thin line.
// One more edge, of another parent, holds only the key by which edits are timed from edge to edge.
type Edges struct {
	Setting  `embed:""`
	Crews    `embed:""`
	Edges    int           `default:"1" help:"Edges of the real member."`
	Others   int           `default:"0" help:"Edges like those, spread over the other members."`
	Slices   int           `default:"256" help:"How many 1,024ths of the keys each edge holds. Edges overlap only if they must."`
	LineMbit float64       `default:"2" help:"The first edge's Mbit/s, each way."`
	Steady   time.Duration `default:"30s" help:"How long to time the load before the edges start, and at its end."`
	Changed  []int         `default:"1,10,100" help:"After the load, the first edge is away once for each of these, while that percent of its records change; 0 skips that."`
	EdgeDir  string        `type:"existingdir" help:"Where to make the edges' folders, so that their syncs do not delay their parent's (default: beside the members')."`
}

// edgesRun is how one went.
type edgesRun struct {
	Edges
	*rig
	edges    []*cluster.Edge // the thin one first, and the one that only relays last
	prefixes [][]string
	filled   time.Duration
	received int64 // by the first edge, in the last Steady
	relays   report.Times
	held     int // by the first edge, after its last return
}

// Measure runs the benchmark.
func (b Edges) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 2 || b.Edges < 1 || b.Slices < 1 || b.Slices > keySlices || b.Duration <= 2*b.Steady || b.Plan(0).Values == records.Documents {
		return nil, errors.New("this needs 2 members, an edge, 1 to 1,024 slices, plain values, and a --duration of over twice --steady")
	}
	l := layout{oneCore: 1, cast: load.Cast{Real: 1, RealRate: b.OwnRate}, origins: b.Depots}
	return b.measureOn(ctx, log, l, func(r *rig) (*report.Sheet, error) {
		run := &edgesRun{Edges: b, rig: r}
		r.profileIn.From = r.plan.End() - b.Steady
		if err := run.issue(ctx); err != nil {
			return nil, err
		} else if err := r.drive(ctx, run.follow); err != nil {
			return nil, err
		}
		o, err := r.conclude(ctx)
		if err != nil {
			return nil, err
		}
		return o.Sheet, run.sumUp(ctx, o)
	})
}

func (t *edgesRun) parent() int { return len(t.members) - 1 }

// slicePrefixes returns the fewest prefixes of n slices, from the first.
func slicePrefixes(first, n int) (prefixes []string) {
	for size := 0; n > 0; first, n = first+size, n-size {
		digits := records.MaxSampleDigits
		for size = 1; first%(4*size) == 0 && 4*size <= n; size *= 4 {
			digits--
		}
		prefixes = append(prefixes, records.Prefix+strconv.FormatInt(int64(keySlices+first%keySlices), 4)[1:1+digits])
	}
	return prefixes
}

func (t *edgesRun) issue(ctx context.Context) error {
	n, real := t.Edges.Edges+t.Others, t.members[t.parent()]
	t.edges, t.prefixes = make([]*cluster.Edge, n+1), make([][]string, n+1)
	elsewhere, err := os.MkdirTemp(cmp.Or(t.EdgeDir, t.rig.Dir), "depot-edges-")
	if err != nil {
		return err
	} else if !t.rig.Keep {
		t.undo = slices.Insert(t.undo, 0, func() { os.RemoveAll(elsewhere) }) // last, once the edges have been killed
	}
	for i := range t.edges {
		prefixes, parents := slicePrefixes(i*t.Slices, t.Slices), []*cluster.Member{real}
		line := &shaper.Links{RoundTrip: t.rig.RoundTrip}
		switch {
		case i == 0:
			prefixes, parents = append(prefixes, relayKey), append(parents, t.members[0])
		case i == n:
			prefixes, parents = []string{relayKey}, t.members[:1]
		case i < t.Edges.Edges:
			line = nil
		default:
			parents, line = t.members[i%t.parent():][:1], nil
		}
		e, err := t.AddEdge(ctx, fmt.Sprintf("e%04d", i), prefixes, parents, line)
		if err != nil {
			return err
		} else if err := e.MoveTo(ctx, elsewhere); err != nil {
			return err
		}
		e.Env, t.edges[i], t.prefixes[i] = []string{"GOMAXPROCS=1"}, e, prefixes
	}
	t.edges[0].Line.Limit(0, int64(t.LineMbit*1e6))
	return nil
}

// follow starts the edges, and times the last of the load.
func (t *edgesRun) follow(ctx context.Context) error {
	began, last := t.plan.Warmup+t.Steady+load.ReadingInterval, t.plan.End()-t.Steady
	if err := t.until(ctx, began); err != nil {
		return err
	}
	err := eachOf(ctx, len(t.edges), func(ctx context.Context, i int) error {
		err := errors.Join(t.edges[i].Start(ctx), t.edges[i].WaitReady(ctx))
		if i == 0 {
			t.filled = t.plan.Now() - began
		}
		return err
	})
	if t.say("the edges have filled"); err != nil {
		return err
	} else if t.plan.Now() > last {
		return fmt.Errorf("the edges took %s to fill\ntry: a longer --duration", t.plan.Now()-began)
	} else if err := t.until(ctx, last); err != nil {
		return err
	}
	_, before := t.edges[0].Line.Bytes(0)
	err = t.relay(ctx)
	_, after := t.edges[0].Line.Bytes(0)
	t.received = (after - before) * int64(t.Steady) / int64(t.plan.Now()-last)
	return err
}

// relay writes at the first edge, and waits until the last shows that, until the load ends.
func (t *edgesRun) relay(ctx context.Context) error {
	from, err := t.edges[0].Client()
	to, toErr := t.edges[len(t.edges)-1].Client()
	if err := errors.Join(err, toErr); err != nil {
		return err
	}
	defer from.Close()
	defer to.Close()
	var written client.Result
	for t.plan.Now() < t.plan.End() {
		began := t.plan.Now()
		if written, err = from.Put(ctx, relayKey, []byte(began.String()), written.Context); err != nil {
			return err
		}
		for shown := false; !shown; {
			item, err := to.Get(ctx, relayKey)
			if err = errors.Join(err, load.Sleep(ctx, 10*time.Millisecond)); err != nil {
				return err
			} else if len(item.Siblings) > 1 || t.plan.Now()-began > t.rig.Patience {
				return fmt.Errorf("after a chain of writes, the other edge shows %v", item.Siblings)
			}
			shown = len(item.Siblings) == 1 && string(item.Siblings[0].Value) == began.String()
		}
		t.relays = append(t.relays, t.plan.Now()-began)
		if err := load.Sleep(ctx, rand.N(250*time.Millisecond)); err != nil { // so as not to keep step with the parents' commits
			return err
		}
	}
	return nil
}

func (t *edgesRun) sumUp(ctx context.Context, o outcome) error {
	if slices.ContainsFunc(o.Results, func(r *load.Result) bool { return r.Failed > 0 }) {
		return errors.New("some edits failed, so the edges had fewer changes than the figures would assume\ntry: more cores, or a lower --rate")
	}
	t.say("checking every edge")
	held := make([]int, len(t.edges))
	err := eachOf(ctx, len(t.edges), func(ctx context.Context, i int) (err error) {
		held[i], err = t.verify(ctx, i)
		return err
	})
	usage, usageErr := process.UsageOf(t.edges[0].PID())
	status, statusErr := t.clients[t.parent()].Status(ctx)
	contexts, contextErr := t.contextBytes(ctx, t.parent())
	if err := errors.Join(err, usageErr, statusErr, contextErr); err != nil {
		return err
	}
	o.Add("parent_context", contexts, "characters, on average")
	o.Add("parent_watermark_age", status.WatermarkAgeSeconds, "s")
	measured := o.Results[t.parent()]
	part := func(name string, from, length time.Duration) (percent float64) {
		var saves report.Times
		for _, s := range measured.Saves {
			if s.Due >= from && s.Due < from+length {
				saves = append(saves, s.Took)
			}
		}
		slices.Sort(saves)
		percent = 100 * report.RatesOf(measured, report.Period{From: from, To: from + length}).Cores
		o.Add("parent_save_p99_"+name, saves.Millis(0.99), "ms")
		o.Add("parent_cpu_"+name, percent, "% of a core")
		return percent
	}
	without := part("without_edges", t.plan.Warmup, t.Steady)
	part("filling_edges", t.plan.Warmup+t.Steady+load.ReadingInterval, t.filled)
	with := part("with_edges", t.plan.End()-t.Steady, t.Steady)
	o.Add("parent_cpu_for_edges", with-without, "% of a core").Targets(map[int]float64{10: 8, 50: 30}[t.Edges.Edges], 0)
	changes := t.plan.Rate * float64(t.Slices) / keySlices
	slices.Sort(t.relays)
	o.Add("edge_records", float64(held[0]), "records")
	o.Add("edge_changes", changes, "a second")
	o.Add("edge_first_fill", t.filled.Seconds(), "s").Targets(480, 0)
	o.Add("edge_bytes_per_change", float64(t.received)/(changes*t.Steady.Seconds()), "bytes").Targets(130, 0)
	o.Add("edge_to_edge_p99", t.relays.Millis(0.99), fmt.Sprint("ms, of ", len(t.relays))).Targets(2000, 0)
	o.Add("edge_resident", float64(usage.PeakResident)/(1<<20), "MiB").Targets(128, 0)
	if slices.Contains(t.Changed, 0) {
		return nil
	}
	return t.away(ctx, o)
}

// verify checks that an edge has just its parent's values, and returns how many records those are.
func (t *edgesRun) verify(ctx context.Context, i int) (held int, _ error) {
	edge, err := t.edges[i].Client()
	if err != nil {
		return 0, err
	}
	defer edge.Close()
	sameValue := func(a, b client.Sibling) bool { return string(a.Value) == string(b.Value) && a.Time.Equal(b.Time) }
	same := func(a, b client.Item) bool {
		return a.Key == b.Key && slices.EqualFunc(a.Siblings, b.Siblings, sameValue)
	}
	for _, prefix := range t.prefixes[i] {
		for q, more := (client.Query{Prefix: prefix, PageSize: 1000}), true; more; {
			want, err := t.clients[t.parent()].ScanPage(ctx, q)
			got, edgeErr := edge.ScanPage(ctx, q)
			if err := errors.Join(err, edgeErr); err != nil {
				return 0, err
			} else if !slices.EqualFunc(got.Items, want.Items, same) {
				return 0, fmt.Errorf("%s differs from its parent under %q, after %q", t.edges[i].Name, prefix, q.After)
			}
			held, q.After, more = held+len(want.Items), want.Next, want.Next != ""
		}
	}
	return held, nil
}
