package scene

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/report"
)

// Watches each follow one wagon.
type Watches struct {
	*Stage
	Count int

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

// Play opens the watches, which last until Conclude.
func (w *Watches) Play(ctx context.Context) error {
	w.served, w.seen = map[string]bool{}, map[string]string{}
	once, err := client.New(w.Member.URL, client.Options{Token: w.Cluster.Token, NoRetry: true})
	if err != nil {
		return err
	}
	lasting, stop := context.WithCancel(context.WithoutCancel(ctx))
	w.stop = stop
	w.Cleanup(stop)
	for i := range w.Count {
		answered := make(chan struct{})
		w.following.Go(func() {
			w.follow(lasting, once, wagonOf(w.Plan.Key(i*w.Plan.Records/w.Count).String()), sync.OnceFunc(func() { close(answered) }))
		})
		<-answered
	}
	defer func() { w.opened = w.Plan.Now() }()
	return w.eachKey(ctx, func(key, dots string) {
		if _, newer := w.seen[key]; !newer {
			w.seen[key] = dots
		}
	})
}

func (w *Watches) follow(ctx context.Context, c *client.Client, prefix string, answered func()) {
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
func (w *Watches) eachKey(ctx context.Context, visit func(key, dots string)) error {
	for item, err := range w.Client.Scan(ctx, client.Query{Prefix: records.Prefix, PageSize: pageKeys, NoContexts: true}) {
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

// Conclude checks that the mirror has come to equal the member.
func (w *Watches) Conclude(ctx context.Context, o Outcome) error {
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
	open := report.Period{From: w.opened + load.ReadingInterval, To: w.Played.To}
	if open.From >= open.To {
		return errors.New("the load ended before the watches were open\ntry: a longer --duration")
	}
	cores := func(p report.Period) float64 { return report.RatesOf(o.Result, p).Cores }
	o.Add("watches_served", float64(len(w.served)), "")
	o.Add("watch_events", float64(w.events)/(w.Played.To-w.Played.From).Seconds(), "a second")
	o.Add("crew_p99_once_open", report.SaveTimes(o.Result, open).Millis(0.99), "ms")
	o.Add("core_for_watches", 100*(cores(open)-cores(report.Period{From: w.Plan.Warmup, To: w.Played.From})), "%").Targets(10, 0)
	return errors.Join(err, w.wrong)
}
