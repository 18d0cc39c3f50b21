package load

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
)

// maxWrong is enough wrong answers to see a pattern in.
const maxWrong = 10

// Site says how to reach one member.
type Site struct {
	Member     int
	URL, Token string
	PID        func() int                    // of its process now, or 0
	Bytes      func() (sent, received int64) // on its links; nil takes the member's own count
	Core       *int                          // that it is pinned to, if known
}

// Depot is the crews and the observer at one member. It outlives any number of
// the member's restarts.
type Depot struct {
	plan   Plan
	site   Site
	crews  space // as an application would set it up
	probe  space // one attempt, no session
	cancel context.CancelFunc
	owned  sync.WaitGroup

	mu         sync.Mutex
	result     Result
	keys       []records.Key // of each write, by serial
	read, save *hdrhistogram.Histogram
	gone       [goneSlots]goneValue
}

// Open starts watching a member, which need not be up. Close must follow.
func Open(ctx context.Context, plan Plan, site Site) (*Depot, error) {
	// One pool serves both, since a thousand depots may share one process's descriptors.
	pool := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: maxCrews, IdleConnTimeout: 10 * time.Second}}
	crews, err := client.New(site.URL, client.Options{Token: site.Token, HTTPClient: pool, RetryFor: retryFor})
	if err != nil {
		return nil, err
	}
	probe, err := client.New(site.URL, client.Options{Token: site.Token, HTTPClient: pool, NoRetry: true, NoSession: true})
	if err != nil {
		return nil, err
	}
	d := &Depot{plan: plan, site: site, crews: space{crews, plan.Catalog}, probe: space{probe, plan.Catalog}, read: NewHistogram(), save: NewHistogram()}
	d.result = Result{Plan: plan, Member: site.Member, Machine: process.Machine(), Conditions: map[Trouble]int{}}
	d.reserve()
	ctx, d.cancel = context.WithCancel(ctx)
	d.owned.Go(func() { d.watch(ctx) })
	d.owned.Go(func() { d.monitor(ctx) })
	return d, nil
}

// reserve makes room for the whole run's ledger. Go cannot interrupt the copying of a slice that
// has outgrown its place, and late in a long run that stopped the load and the links for half a second.
func (d *Depot) reserve() {
	const margin, readPerEdit = 1.02, 1.1
	p := d.plan
	var edits float64
	for _, stage := range p.Stages() {
		edits += margin * (stage.Rate + p.StormRate) * p.Shares()[d.site.Member] * (stage.To - stage.From).Seconds()
	}
	d.keys = make([]records.Key, 0, int(edits))
	d.result.Ledger = Ledger{Fates: make([]Fate, 0, int(edits)), Replaced: make([]records.ID, 0, int(edits*readPerEdit))}
}

// Close stops watching, and returns the record. Work must have returned.
func (d *Depot) Close() *Result {
	d.cancel()
	d.owned.Wait()
	d.crews.Close()
	d.result.Read, d.result.Save = d.read.Export(), d.save.Export()
	return &d.result
}

// wrong notes an answer that broke a promise.
func (d *Depot) wrong(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.result.Wrong) < maxWrong {
		d.result.Wrong = append(d.result.Wrong, err.Error())
	}
}

// Sleep waits for d, or returns ctx's error.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return ctx.Err()
	}
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}
