// Package raise times the raise of a cluster's level among real members, which makes every link afresh.
// It reports how late edits were at the last member, before the raise and around it.
package raise

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
)

// Options says what to time.
type Options struct {
	// Old founds the cluster, so that it is at the lower level. New runs it.
	Old, New string
	Dir      string // for the cluster, and must not exist
	Members  int
	Rate     int           // edits a second, which the members make in turn
	Span     time.Duration // of the load before the raise, and after it
	Round    time.Duration
	Out      io.Writer
}

const (
	prefix = "raise/"
	// patience is how long the members may take to report their release, or to show the last edit.
	patience = 2 * time.Minute
)

// A tally follows each edit to every member.
type tally struct {
	mu       sync.Mutex
	arrivals []int       // by edit, the members that have shown it
	last     []time.Time // and when the latest did
}

// Run returns an error if a member fails, or if an edit does not reach every member.
func Run(ctx context.Context, o Options) error {
	flags := []string{"--memory", "64MiB", "--gossip-interval", o.Round.String()}
	c, err := cluster.Found(ctx, cluster.Config{Binary: o.Old, Dir: o.Dir, Members: o.Members, Flags: flags, Env: []string{"GOMAXPROCS=1"}})
	if err != nil {
		return err
	}
	defer c.Close()
	var depots []*client.Client
	for _, m := range c.Members() {
		depot, err := c.Client(m)
		if m.Install(o.New); err != nil {
			return err
		}
		defer depot.Close()
		depots = append(depots, depot)
	}
	if err := c.Start(ctx); err != nil {
		return err
	} else if err := await(ctx, "every member's release", func() bool {
		s, err := depots[0].Status(ctx)
		return err == nil && len(s.Format.Awaits) == 0
	}); err != nil {
		return err
	}
	edits := 2 * int(o.Span.Seconds()*float64(o.Rate))
	t := &tally{arrivals: make([]int, edits), last: make([]time.Time, edits)}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	t.watchAll(watching, depots)

	began := time.Now()
	due := func(edit int) time.Time { return began.Add(time.Duration(edit) * time.Second / time.Duration(o.Rate)) }
	work, working := errgroup.WithContext(ctx)
	for edit := 0; edit < edits && load.Sleep(working, time.Until(due(edit))) == nil; edit++ {
		if edit == edits/2 {
			work.Go(func() error { return raise(working, depots, o.Out) })
		}
		work.Go(func() error {
			_, err := depots[edit%len(depots)].Put(working, prefix+strconv.Itoa(edit), nil, "")
			return err
		})
	}
	if err := work.Wait(); err != nil {
		return err
	} else if err := await(ctx, "every edit at every member", func() bool { return t.complete(len(depots)) }); err != nil {
		return err
	}
	stop()
	before := edits/2 - int(o.Round.Seconds()*float64(o.Rate)) // the last round's edits may be on their way at the raise
	t.report(o.Out, "before the raise", 0, before, due)
	t.report(o.Out, "from the raise on", before, edits, due)
	return nil
}

// raise raises the first member, and says when the last had followed.
func raise(ctx context.Context, depots []*client.Client, out io.Writer) error {
	began := time.Now()
	level, err := depots[0].Upgrade(ctx)
	for i := 0; err == nil && i < len(depots); i++ {
		err = await(ctx, "the new level", func() bool {
			s, err := depots[i].Status(ctx)
			return err == nil && s.Format.InUse == level
		})
	}
	fmt.Fprintf(out, "%d members, asked in turn, were at level %d within %.1f s\n", len(depots), level, time.Since(began).Seconds())
	return err
}

// watchAll returns once every member is being watched.
func (t *tally) watchAll(ctx context.Context, depots []*client.Client) {
	var ready sync.WaitGroup
	for _, depot := range depots {
		ready.Add(1)
		go func() {
			begun := sync.OnceFunc(ready.Done)
			defer begun()
			for event, err := range depot.Watch(ctx, prefix, client.NoContexts()) {
				if begun(); err == nil && event.Kind == client.Change {
					t.note(event.Item.Key)
				}
			}
		}()
	}
	ready.Wait()
}

func (t *tally) note(key string) {
	edit, _ := strconv.Atoi(strings.TrimPrefix(key, prefix))
	t.mu.Lock()
	defer t.mu.Unlock()
	t.arrivals[edit], t.last[edit] = t.arrivals[edit]+1, time.Now()
}

func (t *tally) complete(members int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Min(t.arrivals) >= members
}

func (t *tally) report(out io.Writer, what string, from, to int, due func(int) time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var took []time.Duration
	for edit := from; edit < to; edit++ {
		took = append(took, t.last[edit].Sub(due(edit)).Round(time.Millisecond))
	}
	slices.Sort(took)
	fmt.Fprintf(out, "%s, %d edits were everywhere in %v at the median, and %v at worst\n", what, len(took), took[len(took)/2], slices.Max(took))
}

func await(ctx context.Context, what string, done func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !done() {
		if err := load.Sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("wait for %s: %w", what, err)
		}
	}
	return nil
}
