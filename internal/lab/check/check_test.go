package check

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/lab/cluster"
)

// A brief run with the real binary. The long one is `depot-lab check`.
func TestRealProcessesKeepThePromises(t *testing.T) {
	keepPromises(t, build(t), "")
}

func TestTwoReleasesKeepThePromisesThroughAnUpgrade(t *testing.T) {
	binary := build(t)
	newer, err := cluster.BuildNext(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	keepPromises(t, binary, newer)
}

func keepPromises(t *testing.T, binary, newer string) {
	dir, err := os.MkdirTemp("", "depot-check-") // not t.TempDir, which would take the evidence with it
	if err != nil {
		t.Fatal(err)
	}
	run := Local{
		Load: Load{
			Seed: 1, Duration: 30 * time.Second, Rate: 500, Settle: 2 * time.Minute, Progress: t.Output(),
			Rerun: "go test ./internal/lab/check -count=1 -run " + t.Name(),
		},
		Binary: binary, Newer: newer, Dir: dir, Members: 8,
		Phase: 15 * time.Second, GossipInterval: 250 * time.Millisecond, Retention: 4 * time.Second, LogLimit: "16KiB",
	}
	if err := errors.Join(run.Run(t.Context()), Judge(filepath.Join(dir, RecordName), nil, t.Output())); err != nil {
		t.Fatalf("%v\nthe record and the members' logs are in %s", err, dir)
	}
	if err := os.RemoveAll(dir); err != nil {
		t.Error(err)
	}
}

func TestADiskDestroyedFromOutsideMustBeDeclared(t *testing.T) {
	binary, ctx := build(t), t.Context()
	c, err := cluster.Found(ctx, cluster.Config{Binary: binary, Dir: filepath.Join(t.TempDir(), "cluster"), Members: 3})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if err := c.Start(ctx); err != nil {
		t.Fatal(err)
	}
	run := Remote{
		Load:  Load{Seed: 1, Duration: 10 * time.Second, Rate: 200, Settle: 2 * time.Minute, Progress: t.Output()},
		Token: c.Token, Record: filepath.Join(t.TempDir(), RecordName),
	}
	for _, member := range c.Members() {
		run.URLs = append(run.URLs, member.URL)
	}
	victim, replaced := c.Members()[0], make(chan error, 1)
	time.AfterFunc(run.Duration/2, func() { replaced <- errors.Join(victim.Wipe(), victim.Start(ctx)) })
	if err := errors.Join(run.Run(ctx), <-replaced); err != nil {
		t.Fatal(err)
	}

	if err := Judge(run.Record, []string{victim.Name}, t.Output()); err != nil {
		t.Error(err)
	}
	if err := Judge(run.Record, nil, io.Discard); err == nil || !strings.Contains(err.Error(), "sessions") {
		t.Errorf("with the loss undeclared, got %v, want sessions to be broken", err)
	}
}

func build(t *testing.T) string {
	if testing.Short() {
		t.Skip("starts a cluster of real processes")
	}
	t.Parallel()
	binary, err := cluster.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return binary
}
