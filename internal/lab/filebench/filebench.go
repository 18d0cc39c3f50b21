// Package filebench measures what docs/performance.md says of files, on real processes.
package filebench

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
	"depotledger.example/depot/internal/signal"
)

// photoBytes is the size of a usual file.
const photoBytes = 3_000_000

// A Bench says what to run, and where.
type Bench struct {
	Binary, Dir string
	Out         io.Writer
}

// A yard is a running cluster. Its first two members, or its only one, keep every file.
type yard struct {
	*cluster.Cluster
	clients []*client.Client
}

func (b Bench) start(ctx context.Context, members int, links *shaper.Links) (*yard, error) {
	c, err := cluster.Found(ctx, cluster.Config{Binary: b.Binary, Dir: b.Dir, Members: members, Links: links})
	if err != nil {
		return nil, err
	}
	y := &yard{Cluster: c}
	if err = c.Start(ctx); err == nil {
		err = y.declare(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return y, nil
}

func (y *yard) declare(ctx context.Context) error {
	keepers := client.Keepers{Name: "all"}
	for i, m := range y.Members() {
		depot, err := client.New(m.URL, client.Options{Token: y.Token})
		if err != nil {
			return err
		} else if y.clients = append(y.clients, depot); i < 2 {
			keepers.Members = append(keepers.Members, m.Name)
		}
	}
	_, err := y.clients[len(y.clients)-1].PutKeepers(ctx, keepers)
	signal.Sleep(ctx, 3*time.Second) // for that to spread, and the links to settle
	return err
}

// await polls a member's status until it satisfies done.
func await(ctx context.Context, depot *client.Client, done func(client.Status) bool) error {
	for signal.Sleep(ctx, 20*time.Millisecond) {
		if status, err := depot.Status(ctx); err != nil || done(status) {
			return err
		}
	}
	return ctx.Err()
}

func allSent(s client.Status) bool { return s.UnsentFiles == 0 }

// noise returns bytes that nothing can compress.
func noise(size int64) io.Reader {
	var seed [32]byte
	rand.Read(seed[:])
	return io.LimitReader(mathrand.NewChaCha8(seed), size)
}

// times are some samples.
type times []time.Duration

func (t times) at(percent int) time.Duration {
	if len(t) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(t))[min(len(t)*percent/100, len(t)-1)].Round(100 * time.Microsecond)
}

func (t times) String() string {
	return fmt.Sprintf("p50 %v, p99 %v, worst %v, of %d", t.at(50), t.at(99), t.at(100), len(t))
}
