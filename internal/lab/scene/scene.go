// Package scene plays the clients that compete with a member's crews: many watches, full scans, bulk writes, a hot
// record and a flood of calls. Each scene checks its own answers, and adds its figures to the run's.
package scene

import (
	"context"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/report"
)

// A Scene is what goes on beside the crews.
type Scene interface {
	// Play goes on until the timed load ends.
	Play(context.Context) error
	// Conclude is called once the replicas are equal.
	Conclude(context.Context, Outcome) error
}

// A Stage is where and when a scene is played.
type Stage struct {
	Plan    *load.Plan // of the crews' load; its Start must be set before Play
	Played  report.Period
	Cluster *cluster.Cluster
	Member  *cluster.Member // the one that is measured
	Client  *client.Client  // of that member
	Cleanup func(func())    // registers what to call when the run ends, even by an error
}

// An Outcome is a verified run of the crews' load.
type Outcome struct {
	*report.Sheet
	Result  *load.Result // of the measured member
	Spreads report.Spreads
}

func (s *Stage) playing(ctx context.Context) bool {
	return ctx.Err() == nil && s.Plan.Now() < s.Plan.End()
}

// atOnce calls do with each number under n, all at the same time.
func atOnce(ctx context.Context, n int, do func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}
