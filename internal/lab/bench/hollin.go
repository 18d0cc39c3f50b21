package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
	"depotledger.example/depot/internal/lab/shaper"
)

// Hollin rehearses on one machine the run across many. Each depot's part runs
// alone and leaves a file, and the figures come from the files. Through the
// second quarter of the timed load one member is cut off and one is dead, and
// nobody tells the report.
type Hollin struct {
	Setting `embed:""`
	Extras  `embed:""`
	Quiet   time.Duration `default:"5s" help:"How long a replica's clock must stand at the end of the audit."`
}

// Measure runs the benchmark.
func (b Hollin) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Members < 4 {
		return nil, fmt.Errorf("with two of %d members away, too few are left to measure", b.Members)
	} else if err := b.Check(b.Members, b.Plan(0).Values); err != nil {
		return nil, err
	}
	return b.measure(ctx, log, func(r *rig) (*report.Sheet, error) {
		edges, err := b.startExtras(ctx, r)
		if err != nil {
			return nil, err
		}
		r.excuses.OwnWord = true
		r.schedule()
		ctx, cancel := context.WithDeadline(ctx, r.plan.Start.Add(r.plan.End()+r.Patience))
		defer cancel()
		results := make([]*load.Result, b.Members)
		scripts := []script{r.trouble}
		for _, m := range r.members {
			scripts = append(scripts, func(ctx context.Context) (err error) {
				results[m.Index], err = b.part(ctx, r, m)
				return err
			})
		}
		if err := r.together(ctx, scripts); err != nil {
			return nil, err
		}
		if err := r.digestAll(ctx, results); err != nil { // each was audited at a moment of its own
			return nil, err
		}
		if err := r.each(ctx, func(ctx context.Context, i int) error { return b.Verify(ctx, r.clients[i], edges[i], r.plan) }); err != nil {
			return nil, err
		}
		o, err := r.judge(results, load.Ledger{})
		if err != nil {
			return nil, err
		}
		setHollinTargets(o.Sheet, b.Rate)
		return o.Sheet, nil
	})
}

// startExtras declares the index and fills the edges. It returns each member's edge, or nil.
func (b Hollin) startExtras(ctx context.Context, r *rig) ([]*cluster.Edge, error) {
	edges := make([]*cluster.Edge, b.Members)
	for i := range b.Edges {
		e, err := r.AddEdge(ctx, fmt.Sprintf("e%03d", i), []string{EdgePrefix(i)}, r.members[i:i+1], nil)
		if err != nil {
			return nil, err
		} else if err := errors.Join(e.Start(ctx), e.WaitReady(ctx)); err != nil {
			return nil, err
		}
		edges[i] = e
	}
	return edges, b.Declare(ctx, r.clients[0])
}

// hollinRate is the load at which Hollin's targets hold. Above it, only latency has one.
const hollinRate = 25_000

// setHollinTargets marks the figures of a rehearsal.
func setHollinTargets(s *report.Sheet, rate float64) {
	if rate > hollinRate {
		s.Get("everywhere_p99").Targets(500, 300)
		return
	}
	s.Get("everywhere_p99").Targets(300, 200)
	s.Get("everywhere_p99_worst_10s").Targets(1000, 500)
	setReturnTargets(s)
}

func setReturnTargets(s *report.Sheet) {
	for name, target := range map[string]struct{ must, aim float64 }{
		report.BackToCurrent(20 * time.Second):  {10, 6},
		report.BackToCurrent(90 * time.Second):  {30, 27},
		report.BackToCurrent(300 * time.Second): {100, 90},
		"offline_edits_everywhere":              {10, 3},
	} {
		if f := s.Find(name); f != nil {
			f.Targets(target.must, target.aim)
		}
	}
}

func (b Hollin) part(ctx context.Context, r *rig, m *cluster.Member) (*load.Result, error) {
	site := r.site(m)
	site.Bytes = nil
	result, err := load.RunAlone(ctx, r.plan, site, load.Waits{Quiet: b.Quiet, Patience: r.Patience})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.Name, err)
	}
	path := filepath.Join(r.Dir, m.Name+load.FileSuffix)
	if err := result.WriteFile(path); err != nil {
		return nil, err
	}
	return load.ReadFile(path)
}

func (r *rig) trouble(ctx context.Context) error {
	if err := r.until(ctx, r.plan.Warmup+r.plan.Duration/4); err != nil {
		return err
	}
	r.say("cutting off %s, and killing %s", r.members[0].Name, r.members[1].Name)
	r.Network.Isolate(shaper.Reset, 0)
	r.members[1].Kill()
	if err := r.until(ctx, r.plan.Warmup+r.plan.Duration/2); err != nil {
		return err
	}
	r.Network.Heal()
	return r.members[1].Start(ctx)
}
