package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/lab/cluster"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

const (
	sitePrefix = "site/"
	// awayEvery is how many edges there are for each that is killed before trimming is timed.
	awayEvery = 10
)

// Crowd makes the same writes in two clusters: at the members of one, and at many edges of the other, each of them a process.
// It then compares the members' clocks, their contexts, how soon they trim, and what they send when idle.
type Crowd struct {
	Setting `embed:""`
	Edges   int           `default:"1000" help:"Edges, spread over the members. Each holds a 1,024th of the workload's keys, and some of its own."`
	Idle    time.Duration `default:"20s" help:"How long to measure the idle cluster at the end."`
}

// A crowdRun is one of those clusters. A site is an edge if there are any, and otherwise its parent.
type crowdRun struct {
	Crowd
	*rig
	edges []*cluster.Edge
}

// Measure runs the benchmark.
func (b Crowd) Measure(ctx context.Context, log io.Writer) (*report.Sheet, error) {
	if b.Edges < 1 || b.Edges > 2*keySlices || b.Plan(0).Values == records.Documents {
		return nil, errors.New("this needs 1 to 2,048 edges, and plain values")
	}
	var sheets [2]*report.Sheet
	for i, edges := range []int{0, b.Edges} {
		var err error
		sheets[i], err = b.measureOn(ctx, log, layout{}, func(r *rig) (*report.Sheet, error) {
			return (&crowdRun{b, r, make([]*cluster.Edge, edges)}).run(ctx)
		})
		if err != nil {
			return nil, err
		}
	}
	s := &report.Sheet{}
	s.Add("edges", float64(b.Edges), "processes")
	for _, name := range []string{"clock_origins", "roster", "context", "trimmed_after", "idle_traffic", "idle_edits", "log"} {
		none, with := sheets[0].Get(name), sheets[1].Get(name)
		s.Add(name+"_with_none", none.Value, none.Unit)
		s.Add(name+"_with_edges", with.Value, with.Unit)
	}
	s.Get("clock_origins_with_edges").Promise(sheets[0].Get("clock_origins").Value)
	s.Get("roster_with_edges").Promise(sheets[0].Get("roster").Value)
	s.Get("context_with_edges").Targets(sheets[0].Get("context").Value+4, 0) // each counter may need one more byte
	s.Get("trimmed_after_with_edges").Targets(sheets[0].Get("trimmed_after").Value+2*b.Round.Seconds(), 0)
	return s, nil
}

func (t *crowdRun) run(ctx context.Context) (*report.Sheet, error) {
	t.say("starting %d edges", len(t.edges))
	if err := eachOf(ctx, len(t.edges), t.startEdge); err != nil {
		return nil, err
	} else if err := t.drive(ctx, func(ctx context.Context) error { return eachOf(ctx, t.Edges, t.work) }); err != nil {
		return nil, err
	}
	for i := 0; i < len(t.edges); i += awayEvery {
		t.edges[i].Kill()
	}
	s := &report.Sheet{}
	if err := t.timeTrimming(ctx, s); err != nil {
		return nil, err
	} else if err := load.Sleep(ctx, t.Idle); err != nil { // parents record that edges have left
		return nil, err
	}
	before, beforeErr := t.clients[0].Status(ctx)
	idle, idleErr := t.rest(ctx, t.Idle)
	status, err := t.clients[0].Status(ctx)
	if err := errors.Join(beforeErr, idleErr, err); err != nil {
		return nil, err
	} else if _, err := t.conclude(ctx); err != nil {
		return nil, err
	}
	contexts, contextErr := t.checkSites(ctx)
	origins, originsErr := t.clockOrigins(ctx)
	s.Add("clock_origins", float64(origins), "origins")
	s.Add("roster", float64(status.Members), "members")
	s.Add("context", contexts, "characters, on average")
	s.Add("idle_traffic", idle.sentBytes, "bytes a second")
	s.Add("idle_edits", float64(status.EditsTotal-before.EditsTotal), "edits")
	s.Add("log", float64(status.LogBytes)/(1<<20), "MiB")
	return s, errors.Join(contextErr, originsErr)
}

// eachOf calls do with each number below n, several at a time.
func eachOf(ctx context.Context, n int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * callsAtOnce)
	for i := range n {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

func siteKey(site int) string { return fmt.Sprintf("%s%04d", sitePrefix, site) }

func (t *crowdRun) parentOf(site int) int { return site % len(t.members) }

func (t *crowdRun) startEdge(ctx context.Context, site int) error {
	ctx, cancel := context.WithTimeout(ctx, t.rig.Patience)
	defer cancel()
	e, err := t.AddEdge(ctx, fmt.Sprintf("e%04d", site), append(slicePrefixes(site, 1), siteKey(site)), t.members[t.parentOf(site):][:1], nil)
	if err != nil {
		return err
	}
	e.Env, t.edges[site] = []string{"GOMAXPROCS=1"}, e
	return errors.Join(e.Start(ctx), e.WaitReady(ctx))
}

// work makes a site's writes, each of which replaces the last, and waits until its parent shows them.
func (t *crowdRun) work(ctx context.Context, site int) (err error) {
	ctx, cancel := context.WithTimeout(ctx, t.rig.Patience)
	defer cancel()
	parent, key := t.clients[t.parentOf(site)], siteKey(site)
	at := parent
	if len(t.edges) > 0 {
		if at, err = t.edges[site].Client(); err != nil {
			return err
		}
		defer at.Close()
	}
	if _, err := at.Put(ctx, key+"/job", []byte("open"), ""); err != nil {
		return err
	}
	var written client.Result
	for _, value := range []string{"first", "second", key} {
		if written, err = at.Put(ctx, key, []byte(value), written.Context); err != nil {
			return err
		}
	}
	for {
		item, err := parent.Get(ctx, key)
		if err = errors.Join(err, load.Sleep(ctx, 50*time.Millisecond)); err != nil || isFinal(item) {
			return err
		}
	}
}

func isFinal(item client.Item) bool {
	return len(item.Siblings) == 1 && string(item.Siblings[0].Value) == item.Key
}

// timeTrimming deletes every site's job, and waits until no member has a tombstone.
func (t *crowdRun) timeTrimming(ctx context.Context, s *report.Sheet) error {
	t.say("deleting a record of each site")
	ctx, cancel := context.WithTimeout(ctx, t.rig.Patience)
	defer cancel()
	err := eachOf(ctx, t.Edges, func(ctx context.Context, site int) error {
		parent := t.clients[t.parentOf(site)]
		job, err := parent.Get(ctx, siteKey(site)+"/job")
		if err == nil {
			_, err = parent.Delete(ctx, job.Key, job.Context)
		}
		return err
	})
	deleted := time.Now()
	if err := errors.Join(err, t.settle(ctx)); err != nil {
		return err
	}
	err = t.each(ctx, func(ctx context.Context, member int) error {
		for {
			status, err := t.clients[member].Status(ctx)
			if err = errors.Join(err, load.Sleep(ctx, 100*time.Millisecond)); err != nil || status.Tombstones == 0 {
				return err
			}
		}
	})
	s.Add("trimmed_after", time.Since(deleted).Seconds(), "s")
	return err
}

// checkSites passes a cluster that has just the last value of each site, and returns the mean length of their contexts.
func (t *crowdRun) checkSites(ctx context.Context) (contexts float64, _ error) {
	found := 0
	for q, more := (client.Query{Prefix: sitePrefix, PageSize: 1000}), true; more; {
		page, err := t.clients[0].ScanPage(ctx, q)
		if err != nil {
			return 0, err
		}
		for _, item := range page.Items {
			if contexts += float64(len(item.Context)); !isFinal(item) {
				return 0, fmt.Errorf("%s ends with %v", item.Key, item.Siblings)
			}
		}
		found, q.After, more = found+len(page.Items), page.Next, page.Next != ""
	}
	if found != t.Edges {
		return 0, fmt.Errorf("%d sites have left %d records", t.Edges, found)
	}
	return contexts / float64(found), nil
}

// clockOrigins returns the width of the first member's clock, which only the install of a pull shows.
func (t *crowdRun) clockOrigins(ctx context.Context) (int, error) {
	prefixes := []string{"probe/"}
	probe, err := t.AddEdge(ctx, "probe", prefixes, t.members[:1], nil)
	if err != nil {
		return 0, err
	}
	token, tokenErr := os.ReadFile(filepath.Join(probe.Dir, "identity", "token"))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, t.members[0].URL+wire.PullPath, bytes.NewReader(wire.Deflate(wire.Pull{Prefixes: prefixes}.Encode())))
	if err := errors.Join(err, tokenErr); err != nil {
		return 0, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + strings.TrimSpace(string(token))}, "Content-Type": {wire.ContentType}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	frames, err := wire.NewReader(response.Body)
	for frame := wire.Frame(nil); err == nil; frame, err = frames.Next() {
		if commit, ok := frame.(wire.Commit); ok {
			return len(commit.Clock), nil
		}
	}
	return 0, fmt.Errorf("pull the clock of %s: %s: %w", t.members[0].Name, response.Status, err)
}
