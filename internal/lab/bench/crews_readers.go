package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// watches each follow one wagon.
type watches struct {
	*stage
	stop      func()
	following sync.WaitGroup
	opened    time.Duration // when the last was ready

	mu     sync.Mutex
	served map[string]bool   // by prefix
	seen   map[string]string // the dots of each key, as a client would mirror them
	events int
	wrong  error
}

func wagonOf(key string) string { return key[:strings.Index(key, "/part/")+1] }

func dotsOf(item client.Item) (dots string) {
	for _, s := range item.Siblings {
		dots += s.Dot + " "
	}
	return dots
}

func (w *watches) play(ctx context.Context) error {
	w.served, w.seen = map[string]bool{}, map[string]string{}
	once, err := client.New(w.member.URL, client.Options{Token: w.Token, NoRetry: true})
	if err != nil {
		return err
	}
	lasting, stop := context.WithCancel(context.WithoutCancel(ctx))
	w.stop, w.undo = stop, append(w.undo, stop)
	for i := range w.bench.Watches {
		answered := make(chan struct{})
		w.following.Go(func() {
			w.follow(lasting, once, wagonOf(w.plan.Key(i*w.Records/w.bench.Watches).String()), sync.OnceFunc(func() { close(answered) }))
		})
		<-answered
	}
	defer func() { w.opened = w.plan.Now() }()
	return w.eachKey(ctx, func(key, dots string) {
		if _, newer := w.seen[key]; !newer {
			w.seen[key] = dots
		}
	})
}

func (w *watches) follow(ctx context.Context, c *client.Client, prefix string, answered func()) {
	for event, err := range c.Watch(ctx, prefix) {
		w.mu.Lock()
		switch {
		case ctx.Err() != nil, errors.Is(err, client.ErrOverloaded) && !w.served[prefix]:
		case event.Kind == client.Ready:
			w.served[prefix] = true
		case event.Kind == client.Change && strings.HasPrefix(event.Item.Key, prefix):
			w.seen[event.Item.Key], w.events = dotsOf(event.Item), w.events+1
		default:
			w.wrong = fmt.Errorf("the watch of %s gave %+v, and the error %v", prefix, event, err)
		}
		w.mu.Unlock()
		answered()
	}
}

// eachKey scans the watched wagons. It calls visit with the lock held.
func (w *watches) eachKey(ctx context.Context, visit func(key, dots string)) error {
	for item, err := range w.client.Scan(ctx, client.Query{Prefix: records.Prefix, PageSize: pageKeys, NoContexts: true}) {
		if err != nil {
			return err
		}
		if w.mu.Lock(); w.served[wagonOf(item.Key)] {
			visit(item.Key, dotsOf(item))
		}
		w.mu.Unlock()
	}
	return nil
}

// conclude checks that the mirror has come to equal the member.
func (w *watches) conclude(ctx context.Context, o outcome) error {
	w.stop()
	w.following.Wait()
	missed := 0
	err := w.eachKey(ctx, func(key, dots string) {
		if w.seen[key] != dots {
			missed++
		}
		delete(w.seen, key)
	})
	for _, dots := range w.seen {
		missed += min(len(dots), 1)
	}
	if missed > 0 {
		err = fmt.Errorf("the watches missed the last change of %d keys", missed)
	}
	open := report.Period{From: w.opened + load.ReadingInterval, To: w.played.To}
	if open.From >= open.To {
		return errors.New("the load ended before the watches were open\ntry: a longer --duration")
	}
	cores := func(p report.Period) float64 { return report.RatesOf(o.Results[w.measured], p).Cores }
	o.Add("watches_served", float64(len(w.served)), "")
	o.Add("watch_events", float64(w.events)/(w.played.To-w.played.From).Seconds(), "a second")
	o.Add("crew_p99_once_open", report.SaveTimes(o.Results[w.measured], open).Millis(0.99), "ms")
	o.Add("core_for_watches", 100*(cores(open)-cores(report.Period{From: w.Warmup, To: w.played.From})), "%").Targets(10, 0)
	return errors.Join(err, w.wrong)
}

const pageKeys = 10_000

// readers each go through all the records, again and again, as fast as they can.
type readers struct {
	*stage
	scanned, digested, backedUp, counted atomic.Int64
}

func (r *readers) play(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, r.plan.Start.Add(r.plan.End()))
	defer cancel()
	// Or the lab's own crews would wait 10 ms at a time for its readers, and that would count as the member's.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + len(r.bench.Readers)))
	passes := map[string]script{
		"scan":   func(ctx context.Context) error { return r.scan(ctx, false) },
		"export": func(ctx context.Context) error { return r.scan(ctx, true) },
		"backup": r.backUp, "verify": r.verify, "query": r.query,
	}
	return atOnce(ctx, len(r.bench.Readers), func(ctx context.Context, i int) (err error) {
		for kind := r.bench.Readers[i]; err == nil && (kind != "query" || r.Documents); {
			err = passes[kind](ctx)
		}
		if r.plan.Now() >= r.plan.End() && errors.Is(err, context.DeadlineExceeded) {
			return nil
		}
		return err
	})
}

// scan checks that the keys rise, and that each value is whole and under its own key.
func (r *readers) scan(ctx context.Context, noContexts bool) error {
	q, last, keys := client.Query{Prefix: records.Prefix, PageSize: pageKeys, NoContexts: noContexts}, "", 0
	check := func(text string, siblings []client.Sibling, err error) error {
		if err != nil {
			return err
		} else if text <= last {
			return fmt.Errorf("a scan gave %s after %s", text, last)
		}
		last, keys = text, keys+1
		r.scanned.Add(1)
		key, err := records.ParseKey(text)
		for i := 0; i < len(siblings) && err == nil; i++ {
			_, err = r.plan.Identify(key, siblings[i].Value)
		}
		return err
	}
	for item, err := range r.client.Scan(ctx, q) {
		if err := check(item.Key, item.Siblings, err); err != nil {
			return err
		}
	}
	for doc, err := range r.client.ScanDocs(ctx, q) {
		if err := check(doc.Key, nil, err); err != nil {
			return err
		}
	}
	return r.checkCount("a scan", keys)
}

// checkCount passes a number of records that the crews' edits so far could have left.
func (r *readers) checkCount(what string, keys int) error {
	if edits := int(2 * r.Rate * r.plan.Now().Seconds()); keys < r.Records-edits || keys > r.Records+edits {
		return fmt.Errorf("%s found %d records, and there are about %d", what, keys, r.Records)
	}
	return nil
}

// backUp relies on the client, which refuses an archive that is not whole.
func (r *readers) backUp(ctx context.Context) error {
	bytes, err := r.client.Backup(ctx, io.Discard)
	r.backedUp.Add(bytes)
	return err
}

// verify makes the calls that depot verify does.
func (r *readers) verify(ctx context.Context) (err error) {
	keys := 0
	for d := (client.Digest{Last: records.Prefix}); d.Last != ""; keys += d.Count {
		if r.Documents {
			d, err = r.client.DigestDocs(ctx, d.Last, "", 10*pageKeys)
		} else {
			d, err = r.client.Digest(ctx, d.Last, "", 10*pageKeys)
		}
		if r.digested.Add(int64(d.Count)); err != nil {
			return err
		}
	}
	return r.checkCount("a digest", keys)
}

// query counts with no index, and so reads every document.
func (r *readers) query(ctx context.Context) error {
	count, err := r.client.Count(ctx, client.Search{Prefix: records.Prefix, Scan: true})
	if r.counted.Add(count); err != nil {
		return err
	}
	return r.checkCount("a query", int(count))
}

func (r *readers) conclude(_ context.Context, o outcome) error {
	seconds := (r.played.To - r.played.From).Seconds()
	if r.Documents && slices.Contains(r.bench.Readers, "query") {
		o.Add("queried", float64(r.counted.Load())/seconds, "documents a second")
	}
	o.Add("backed_up", float64(r.backedUp.Load())/seconds/1e6, "MB a second")
	o.Add("verified", float64(r.digested.Load())/seconds, "keys a second")
	o.Add("scanned", float64(r.scanned.Load())/seconds, "keys a second")
	return nil
}
