//go:build linux

// Package demo runs a small cluster to play with: real depot processes, an edge, sample
// records, a little traffic, and links that the user can cut.
//
// The switch for the links is in a front server that the demo puts before each
// depot. A depot itself has no such thing. Close leaves no process or file behind.
package demo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

// Names are the depots' names, in order. There can be no more depots than this.
var Names = []string{"york", "leeds", "crewe", "derby", "toton", "hull", "perth", "bescot", "margam", "eastleigh", "carlisle", "ipswich"}

// Config describes a demo.
type Config struct {
	Binary         string // the depot program
	Depots         int
	Records        int
	EditsPerSecond int
	Port           int // of the first front; the others follow. Any that is taken is replaced by a free one.
}

// A Depot is one member, as the front describes it to the console.
type Depot struct {
	Name string `json:"name"`
	URL  string `json:"url"` // of its front
	Cut  bool   `json:"cut"`
}

// A Demo is a running cluster.
type Demo struct {
	dir     string
	cluster *cluster.Cluster
	edge    *cluster.Edge
	clients []*client.Client
	stop    context.CancelFunc
	workers sync.WaitGroup

	mistakeBegan time.Time // zero if there is no fleet

	mu      sync.Mutex
	depots  []Depot
	edgeCut bool
}

// Start returns once every depot has the sample records.
func Start(ctx context.Context, config Config) (*Demo, error) {
	if config.Depots < 2 || config.Depots > len(Names) {
		return nil, fmt.Errorf("a demo has 2 to %d depots", len(Names))
	}
	dir, err := os.MkdirTemp("", "depot-demo-")
	if err != nil {
		return nil, err
	}
	d := &Demo{dir: dir}
	ctx, d.stop = context.WithCancel(ctx)
	if err := d.start(ctx, config); err != nil {
		d.Close()
		return nil, fmt.Errorf("start the demo: %w", err)
	}
	return d, nil
}

func (d *Demo) start(ctx context.Context, config Config) (err error) {
	d.cluster, err = cluster.Found(ctx, cluster.Config{
		Binary:  config.Binary,
		Dir:     d.Dir(),
		Members: config.Depots,
		Names:   Names,
		Links:   &shaper.Links{RoundTrip: 60 * time.Millisecond},
		Flags:   []string{"--memory", "64MiB", "--log-limit", "64MiB"},
	})
	if err != nil {
		return err
	}
	if err := d.cluster.Start(ctx); err != nil {
		return err
	}
	if err := d.startEdge(ctx); err != nil {
		return err
	}
	for _, m := range d.cluster.Members() {
		c, err := client.New(m.URL, client.Options{Token: d.Token()})
		if err != nil {
			return err
		}
		d.clients = append(d.clients, c)
		if err := d.serveFront(ctx, m, config.Port); err != nil {
			return err
		}
	}
	crews := crews{d.clients, config.Records}
	if err := crews.stock(ctx); err != nil {
		return fmt.Errorf("load the sample records: %w", err)
	}
	if err := d.makeMistake(ctx, config.Records); err != nil {
		return fmt.Errorf("run the bad script: %w", err)
	}
	if err := d.awaitEdge(ctx); err != nil {
		return err
	}
	if config.EditsPerSecond > 0 {
		d.workers.Go(func() { crews.work(ctx, config.EditsPerSecond) })
	}
	return nil
}

// Token returns a token with every right.
func (d *Demo) Token() string { return d.cluster.Token }

// Dir returns the folder that the cluster was founded in.
func (d *Demo) Dir() string { return filepath.Join(d.dir, "cluster") }

// Close stops everything, and deletes the cluster.
func (d *Demo) Close() error {
	d.stop()
	d.workers.Wait()
	for _, c := range d.clients {
		c.Close()
	}
	if d.cluster != nil {
		d.cluster.Close()
	}
	return os.RemoveAll(d.dir)
}
