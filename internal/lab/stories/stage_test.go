package stories

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

// patience bounds a whole story. None comes near it unless it is stuck.
const patience = 2 * time.Minute

var depotBinary string

func TestMain(m *testing.M) {
	if flag.Parse(); testing.Short() {
		return // every story starts real processes
	}
	dir, err := os.MkdirTemp("", "depot-stories-")
	if err == nil {
		defer os.RemoveAll(dir)
		depotBinary, err = cluster.Build(context.Background(), dir)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	m.Run()
}

// stage is a running cluster. Its methods fail the test rather than return errors.
type stage struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

// depot is a member, and a client that is pinned to it.
type depot struct {
	*cluster.Member
	*client.Client
}

func newStage(t *testing.T, members int, flags ...string) (*stage, []depot) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	s := &stage{t: t, ctx: ctx}
	var err error
	s.Cluster, err = cluster.Found(ctx, cluster.Config{
		Binary: depotBinary, Dir: filepath.Join(t.TempDir(), "cluster"), Members: members,
		Links: &shaper.Links{RoundTrip: 20 * time.Millisecond},
		Flags: append([]string{"--gossip-interval", "200ms", "--memory", "32MiB"}, flags...),
	})
	s.must(err)
	t.Cleanup(s.close)
	s.must(s.Start(ctx))
	var depots []depot
	for _, m := range s.Members() {
		depots = append(depots, s.pin(m))
	}
	return s, depots
}

func (s *stage) close() {
	for _, m := range s.Members() {
		if s.t.Failed() {
			s.t.Logf("%s %s; its log ends:\n%s", m.Name, m.Fate(), m.LogTail())
		}
	}
	s.Close()
}

func (s *stage) pin(m *cluster.Member) depot {
	c, err := s.Client(m)
	s.must(err)
	s.t.Cleanup(c.Close)
	return depot{m, c}
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// edit replaces all that a depot holds under key.
func (s *stage) edit(at depot, key, value string) {
	s.t.Helper()
	item, err := at.Get(s.ctx, key)
	s.must(err)
	_, err = at.Put(s.ctx, key, []byte(value), item.Context)
	s.must(err)
}

func (s *stage) converge(depots ...depot) {
	s.t.Helper()
	var members []*cluster.Member
	for _, d := range depots {
		members = append(members, d.Member)
	}
	s.must(s.Converge(s.ctx, members))
}

// want checks that each depot holds exactly these values, given in sorted order.
func (s *stage) want(depots []depot, key string, values ...string) {
	s.t.Helper()
	for _, d := range depots {
		item, err := d.Get(s.ctx, key)
		s.must(err)
		var got []string
		for _, value := range item.Values() {
			got = append(got, string(value))
		}
		if slices.Sort(got); !slices.Equal(got, values) {
			s.t.Fatalf("%s holds %q under %s, want %q", d.Name, got, key, values)
		}
	}
}
