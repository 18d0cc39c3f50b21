// Package check puts real depot processes under load and faults, records all that their clients send and get
// back, and judges the record against each promise. It was written from the promises and the public documents
// alone, and imports nothing of the store. See docs/check.md.
package check

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/lab/check/fault"
	"depotledger.example/depot/internal/lab/check/history"
	"depotledger.example/depot/internal/lab/check/traffic"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/shaper"
)

// RecordName is the record's file in the folder of a local run.
const RecordName = "record.jsonl.gz"

// roundTrip is long enough for a client that carries a context to outrun the edits that it saw.
const roundTrip = 10 * time.Millisecond

// Load is what the two kinds of run have in common.
type Load struct {
	Seed     uint64
	Duration time.Duration
	Rate     int              // requests a second
	Settle   time.Duration    // how long to wait for the members to agree
	Authors  []traffic.Author // whose tokens make the writes, if there are any
	Rerun    string           // the command that repeats the run, for the report
	Progress io.Writer
}

// Local is a run on this machine, with faults drawn from the seed.
type Local struct {
	Load
	Binary  string
	Dir     string // for the record and the members' folders; the caller removes it
	Members int
	// Phase is how long load and faults last before the cluster is healed and surveyed.
	Phase          time.Duration
	GossipInterval time.Duration
	Retention      time.Duration
	LogLimit       string
	// LinkBitsPerSecond, if set, makes transfers last long enough for faults to interrupt them.
	LinkBitsPerSecond int64
	Flips             bool // adds flipped bits to the faults
	// Uncallable is how many members can only call out, from start to end, as from behind NAT.
	Uncallable int
	// Newer, if set, is a later release than Binary. Members go back and forth between the two for the
	// first third of the phases, and then finalize the upgrade, all under the same load and faults.
	Newer string
}

// Run records a run in Dir. If it fails part of the way, the record is still whole as far as it goes.
func (l Local) Run(ctx context.Context) error {
	c, err := cluster.Found(ctx, cluster.Config{
		Binary: l.Binary, Dir: filepath.Join(l.Dir, "cluster"), Members: l.Members,
		Links: &shaper.Links{RoundTrip: roundTrip, BitsPerSecond: l.LinkBitsPerSecond},
		Flags: []string{
			"--gossip-interval", l.GossipInterval.String(), "--retention", l.Retention.String(),
			"--log-limit", l.LogLimit, "--memory", "128MiB",
		},
	})
	if err != nil {
		return err
	}
	defer c.Close()
	for i := range l.Uncallable {
		c.Network.BarCalls([]shaper.State{shaper.BlackHole, shaper.Reset}[i%2], 2*i)
	}
	if err := c.Start(ctx); err != nil {
		return err
	}
	for _, name := range []string{"fitter", "j.patel", "Søren Ødegård"} {
		author := traffic.Author{Name: name}
		for rights, token := range map[string]*string{"write": &author.Token, "read,write": &author.ReadingToken} {
			text, err := c.Depot(ctx, "token", "create", "--cluster", filepath.Dir(c.AdminDir()), "--name", name, "--rights", rights)
			if err != nil {
				return err
			}
			*token = strings.TrimSpace(string(text))
		}
		l.Authors = append(l.Authors, author)
	}
	var members []traffic.Member
	for _, m := range c.Members() {
		members = append(members, traffic.Member{Name: m.Name, URL: m.URL})
	}
	header := history.Header{LinkBitsPerSecond: l.LinkBitsPerSecond}
	return l.record(filepath.Join(l.Dir, RecordName), header, members, c.Token, func(t *traffic.Traffic, record *history.Recorder) error {
		return l.phases(ctx, c, t, fault.NewInjector(c, record, t.WhileCopied))
	})
}

func (l Local) phases(ctx context.Context, c *cluster.Cluster, t *traffic.Traffic, injector *fault.Injector) error {
	planner := fault.NewPlanner(l.Seed, l.Members, l.Retention)
	if l.Flips {
		planner.AddFlips()
	}
	var upgrade *fault.Upgrade
	if l.Newer != "" {
		upgrade = injector.Upgrade(c, l.Newer, l.Seed)
	}
	for done := time.Duration(0); done < l.Duration; {
		length := min(l.Phase, l.Duration-done)
		plan := planner.Next(length)
		if upgrade != nil {
			upgrade.AddTo(plan, length, done >= l.Duration/3 || done+length == l.Duration)
		}
		if err := torment(ctx, t, injector, plan, length); err != nil {
			return err
		}
		done += length
		survey := l.survey(ctx, t, done, traffic.Settling{Interval: l.GossipInterval, Scrub: l.Flips})
		injector.Surveyed(survey.Start)
		if err := errors.Join(ctx.Err(), injector.Casualties()); err != nil || !survey.Agreed {
			return err
		}
		if upgrade != nil {
			if err := upgrade.Verify(ctx, done == l.Duration); err != nil {
				return err
			}
		}
	}
	return nil
}

// torment stops the load before it heals the faults, so that the bound is timed from a cluster in disarray.
func torment(ctx context.Context, t *traffic.Traffic, injector *fault.Injector, plan fault.Plan, length time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	heal := make(chan struct{})
	group.Go(func() error { return injector.Inflict(ctx, plan, heal) })
	runFor(ctx, t, length)
	close(heal)
	return group.Wait()
}

// Remote is a run on members that someone else has started, and subjects to faults.
type Remote struct {
	Load
	URLs   []string
	Token  string
	Record string
	// Destroyed names members that need not answer at the end.
	Destroyed []string
}

// Run records the load, waits for the members to settle, and records what they hold.
func (r Remote) Run(ctx context.Context) error {
	members, err := traffic.Identify(ctx, r.URLs, r.Token)
	if err != nil {
		return fmt.Errorf("every member must be up at the start: %w", err)
	}
	return r.record(r.Record, history.Header{}, members, r.Token, func(t *traffic.Traffic, _ *history.Recorder) error {
		runFor(ctx, t, r.Duration)
		fmt.Fprintf(r.Progress, "the load has stopped: end all faults, and the members have %v to settle\n", r.Settle)
		r.survey(ctx, t, r.Duration, traffic.Settling{Optional: r.Destroyed})
		return ctx.Err()
	})
}

func (l Load) record(path string, header history.Header, members []traffic.Member, token string,
	drive func(*traffic.Traffic, *history.Recorder) error,
) error {
	header.Seed, header.Rerun = l.Seed, l.Rerun
	for _, member := range members {
		header.Members = append(header.Members, member.Name)
	}
	record, err := history.Create(path, header)
	if err != nil {
		return err
	}
	fmt.Fprintf(l.Progress, "seed %d: %v of load on %d members, recorded in %s\n", l.Seed, l.Duration, len(members), path)
	t := traffic.Start(traffic.Config{Members: members, Token: token, Authors: l.Authors, Seed: l.Seed, Rate: l.Rate, Duration: l.Duration}, record)
	err = drive(t, record)
	t.Close()
	return errors.Join(err, record.Close())
}

func (l Load) survey(ctx context.Context, t *traffic.Traffic, done time.Duration, settling traffic.Settling) *history.Survey {
	settling.Timeout = l.Settle
	survey := t.Survey(ctx, settling)
	outcome := "agreed"
	if !survey.Agreed || len(survey.Views) != 1 {
		outcome = "DID NOT AGREE"
	}
	fmt.Fprintf(l.Progress, "%v of %v: the members %s after %d rounds\n", done, l.Duration, outcome, survey.Rounds)
	return survey
}

func runFor(ctx context.Context, t *traffic.Traffic, length time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	t.Run(ctx)
}
