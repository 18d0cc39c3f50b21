// Package cutover rehearses the upgrade of a cluster of real members from release 1.1, under load and with stragglers.
// It says how long they take to agree, and checks that every acknowledged write was made just once.
package cutover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
)

// Options says what to rehearse.
type Options struct {
	Old, New string // the programs
	Dir      string // for the cluster, and must not exist
	Members  int
	// Stragglers of the members are upgraded one at a time, after the rest. Until then they take writes with the old program.
	Stragglers int
	// Spread is the time over which the rest are stopped, and Gap the time from one step to the next.
	Spread, Gap time.Duration
	// Pace is the time between two writes of a member's client.
	Pace time.Duration
	// Round is the gossip interval.
	Round time.Duration
	Out   io.Writer
}

// patience is how long members may take to agree.
const patience = 2 * time.Minute

// Run returns an error if a member fails, or if a write is lost or made twice.
func Run(ctx context.Context, o Options) error {
	if o.Stragglers < 0 || o.Stragglers >= o.Members {
		return errors.New("the stragglers must be fewer than the members")
	}
	flags := []string{"--memory", "64MiB", "--gossip-interval", o.Round.String()}
	c, err := cluster.Found(ctx, cluster.Config{Binary: o.Old, Dir: o.Dir, Members: o.Members, Flags: flags})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Start(ctx); err != nil {
		return err
	}
	r := &rehearsal{Options: o}
	for _, m := range c.Members() {
		// It makes all its writes at one member, and retries each through that member's restart.
		api, err := client.New(m.URL, client.Options{Token: c.Token, RetryFor: 5 * time.Minute})
		if err != nil {
			return err
		}
		defer api.Close()
		r.crews = append(r.crews, &crew{Member: m, api: api})
	}
	work, working := errgroup.WithContext(ctx)
	var done atomic.Bool
	for _, crew := range r.crews {
		work.Go(func() error { return crew.work(working, o.Pace, &done) })
	}
	work.Go(func() error {
		defer done.Store(true)
		return r.upgradeAll(working)
	})
	if err := work.Wait(); err != nil {
		return err
	}
	began := time.Now()
	if err := c.Converge(ctx, c.Members()); err != nil {
		return err
	}
	r.say("once the writes had stopped, all had the same edits in %s", time.Since(began))
	statuses, err := c.Statuses(ctx, c.Members())
	if err != nil {
		return err
	}
	return r.audit(ctx, statuses)
}

type rehearsal struct {
	Options
	crews []*crew
}

func (r *rehearsal) say(format string, args ...any) {
	for i, arg := range args {
		if d, ok := arg.(time.Duration); ok {
			args[i] = d.Round(100 * time.Millisecond)
		}
	}
	fmt.Fprintf(r.Out, format+"\n", args...)
}

func (r *rehearsal) upgradeAll(ctx context.Context) error {
	for from, to := 0, r.Members-r.Stragglers; to <= r.Members; from, to = to, to+1 {
		if err := load.Sleep(ctx, r.Gap); err != nil {
			return err
		}
		began := time.Now()
		restarts, restarting := errgroup.WithContext(ctx)
		for i, crew := range r.crews[from:to] {
			restarts.Go(func() error { return crew.upgrade(restarting, r.Spread*time.Duration(i)/time.Duration(to-from), r.New) })
		}
		if err := restarts.Wait(); err != nil {
			return err
		}
		ready := time.Now()
		if err := r.awaitLastWords(ctx, r.crews[:to]); err != nil {
			return fmt.Errorf("wait until the members agree, which they may lack the processors for: %w", err)
		}
		r.say("%d upgraded in %s; %s later, all %d had all that those had written before", to-from, ready.Sub(began), time.Since(ready), to)
	}
	return nil
}

// awaitLastWords waits until each of some members has the last write that each made with the old program.
func (r *rehearsal) awaitLastWords(ctx context.Context, upgraded []*crew) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// Some at a time: on busy cores, asking a hundred in turn takes longer than their agreeing does.
	const askedAtOnce = 16
	asks, ctx := errgroup.WithContext(ctx)
	asks.SetLimit(askedAtOnce)
	for _, crew := range upgraded {
		asks.Go(func() error { return crew.awaitLastWords(ctx, len(upgraded)) })
	}
	return asks.Wait()
}

func (r *rehearsal) audit(ctx context.Context, statuses []client.Status) error {
	var counted, reread, deltas, resyncs int64
	for i, crew := range r.crews {
		counted, reread = counted+crew.counted, reread+crew.reread
		deltas, resyncs = deltas+statuses[i].Repair.StateDeltas, resyncs+statuses[i].FullResyncs
	}
	for _, at := range r.crews {
		var doc struct{ Count int64 }
		read, err := at.api.GetDoc(ctx, counterKey)
		if err := errors.Join(err, json.Unmarshal(read.Doc, &doc)); err != nil {
			return err
		} else if doc.Count != counted {
			return fmt.Errorf("%s counts %d, and %d increments were acknowledged", at.Name, doc.Count, counted)
		}
		page, err := at.api.ScanPage(ctx, client.Query{Prefix: ownPrefix, PageSize: r.Members})
		if err != nil {
			return err
		}
		for _, crew := range r.crews {
			i := slices.IndexFunc(page.Items, func(item client.Item) bool { return item.Key == ownPrefix+crew.Name })
			if i < 0 || len(page.Items[i].Siblings) != 1 || string(page.Items[i].Siblings[0].Value) != fmt.Sprint(crew.saved) {
				return fmt.Errorf("%s does not show just the last of %s's %d saves", at.Name, crew.Name, crew.saved)
			}
		}
	}
	r.say("every member shows each of %d increments once, and each client's last save alone", counted)
	r.say("%d writes had to read again for a new context; there were %d state deltas, and %d full resyncs", reread, deltas, resyncs)
	return nil
}
