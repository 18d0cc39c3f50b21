package versus

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

var errStale = errors.New("the record has changed at this node since it was read")

// Load is an open-loop load of edits at random nodes, a tenth of them on the hot records. Its fields are flags.
type Load struct {
	Rate     float64       `default:"300" help:"Edits a second, at all nodes together."`
	Warmup   time.Duration `default:"2s" help:"Load before the timing starts."`
	Duration time.Duration `default:"15s" help:"Timed load."`
	PIDs     []int         `name:"pids" help:"The nodes' processes, for their CPU and memory."`
}

// An edit is one read, and the write that follows it. Its times count from the start of the load.
type edit struct {
	id           records.ID // whose writer is the node
	record       int
	due, acked   time.Duration
	made         ref
	replaced     []sibling
	staleRetries int
}

// A ref names one version of one record.
type ref struct{ key, version string }

// Edit runs a load, and gives figures if every edit reached every node and none was lost.
func (t Trial) Edit(ctx context.Context, l Load) (*report.Sheet, error) {
	edits := t.schedule(l)
	first := slices.IndexFunc(edits, func(e *edit) bool { return e.due >= l.Warmup })
	if first < 0 {
		return nil, errors.New("no edit falls in the timed load")
	}
	feeds, err := openFeeds(ctx, t.Nodes)
	defer feeds.close()
	if err != nil {
		return nil, err
	}
	start := time.Now()
	cpu, resident, err := t.offer(ctx, l, start, edits, first)
	if err != nil {
		return nil, err
	}
	line := newLineage(edits)
	shown, err := feeds.everywhere(ctx, line, start, t.Patience)
	if err == nil {
		err = t.audit(ctx, line)
	}
	if err != nil {
		return nil, fmt.Errorf("the run was wrong, and has no figures: %w", err)
	}
	s := figures(edits[first:], shown[first:], l)
	if len(l.PIDs) > 0 {
		s.Add("cpu_per_edit", float64(cpu.Microseconds())/float64((len(edits)-first)*len(t.Nodes)), "µs at each node")
		s.Add("resident_max", float64(resident)/(1<<20), "MiB")
	}
	return s, nil
}

func (t Trial) schedule(l Load) (edits []*edit) {
	random := rand.New(rand.NewPCG(t.Catalog.Seed, 0))
	serial := rand.IntN(1 << 36) // so that no value of an earlier load is taken for this one's
	for due := time.Duration(0); due < l.Warmup+l.Duration; due += time.Duration(random.ExpFloat64() / l.Rate * float64(time.Second)) {
		e := &edit{id: records.NewID(random.IntN(len(t.Nodes)), serial+len(edits)), record: random.IntN(t.Catalog.Records), due: due}
		if random.IntN(10) == 0 {
			e.record = t.Catalog.Hot(random.Uint64())
		}
		edits = append(edits, e)
	}
	return edits
}

// offer makes each edit when it is due, and returns what the nodes spent from the first timed one on.
func (t Trial) offer(ctx context.Context, l Load, start time.Time, edits []*edit, first int) (cpu time.Duration, resident int64, err error) {
	turns := make([]chan struct{}, len(t.Nodes))
	for i := range turns {
		turns[i] = make(chan struct{}, callsAtOnce)
	}
	var before time.Duration
	crews, ctx := errgroup.WithContext(ctx)
	for i, e := range edits {
		if err = load.Sleep(ctx, e.due-time.Since(start)); err != nil {
			break
		}
		if i == first {
			before, _, _ = usage(l.PIDs) // the next look reports any error
		}
		crews.Go(func() error {
			turns[e.id.Writer()] <- struct{}{}
			defer func() { <-turns[e.id.Writer()]; e.acked = time.Since(start) }()
			return t.make(ctx, e)
		})
	}
	cpu, resident, usageErr := usage(l.PIDs)
	return cpu - before, resident, errors.Join(crews.Wait(), err, usageErr)
}

// make reads the record, and writes a value in place of all its siblings.
func (t Trial) make(ctx context.Context, e *edit) error {
	node, key := t.Nodes[e.id.Writer()], t.Catalog.Key(e.record).String()
	for ; ; e.staleRetries++ {
		it, err := node.read(ctx, key)
		if err != nil {
			return err
		}
		version, err := node.write(ctx, t.change(it, e.record, e.id))
		if !errors.Is(err, errStale) {
			e.made, e.replaced = ref{key, version}, it.siblings
			return err
		}
	}
}

func usage(pids []int) (cpu time.Duration, resident int64, err error) {
	for _, pid := range pids {
		u, err := process.UsageOf(pid)
		if err != nil {
			return 0, 0, err
		}
		cpu, resident = cpu+u.CPU, max(resident, u.Resident)
	}
	return cpu, resident, nil
}

// audit reads the nodes afresh. Each edit must be there, or have been replaced by one that is.
func (t Trial) audit(ctx context.Context, line lineage) error {
	held, err := t.agreed(ctx)
	if err != nil {
		return err
	}
	kept := line.newCover()
	for key, it := range held {
		for _, s := range it.siblings {
			if i, ours := line.index[ref{key, s.version}]; ours && strings.Contains(s.value, `"job":"`+line.edits[i].id.String()+`"`) {
				kept.add(ref{key, s.version}, 0)
			}
		}
	}
	if kept.left > 0 {
		return fmt.Errorf("%d acknowledged edits are gone, though no edit had read them", kept.left)
	}
	return nil
}

func figures(edits []*edit, shown []time.Duration, l Load) *report.Sheet {
	var saves, spreads report.Times
	var merges, retries int
	for i, e := range edits {
		saves, spreads = append(saves, e.acked-e.due), append(spreads, shown[i]-e.due)
		if retries += e.staleRetries; len(e.replaced) > 1 {
			merges++
		}
	}
	late := slices.Sorted(slices.Values(spreads[len(spreads)*3/4:]))
	slices.Sort(saves)
	slices.Sort(spreads)
	s := &report.Sheet{}
	s.Add("edit_rate", float64(len(edits))/l.Duration.Seconds(), "edits/s")
	s.Add("merges", float64(merges), "edits that read siblings")
	s.Add("stale_retries", float64(retries), "")
	s.Add("save_p50", saves.Millis(0.5), "ms")
	s.Add("save_p99", saves.Millis(0.99), "ms")
	s.Add("everywhere_p50", spreads.Millis(0.5), "ms")
	s.Add("everywhere_p99", spreads.Millis(0.99), "ms")
	s.Add("everywhere_p99_last_quarter", report.Times(late).Millis(0.99), "ms") // shows a queue that grows
	return s
}
