package filebench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/shaper"
	"depotledger.example/depot/internal/signal"
)

// editEvery gives a run enough edits for a p99, and they take 2% of a line of 2 Mbit/s.
const editEvery = 50 * time.Millisecond

// Line measures a depot that sends files to two keepers over real packets: the share of its line that one file has,
// from a cold start, and how much later its edits are everywhere while photos fill the line. Each part lasts about span.
func (b Bench) Line(ctx context.Context, links shaper.Links, span time.Duration) error {
	links.Packets = true
	y, err := b.start(ctx, 3, &links)
	if err != nil {
		return err
	}
	defer y.Close()
	depot, rate := y.clients[2], float64(links.BitsPerSecond)/8
	bytes := min(int64(rate*span.Seconds()), client.MaxFileBytes)

	if _, err := depot.PutFile(ctx, "scan", noise(bytes), "", ""); err != nil {
		return err
	}
	began := time.Now()
	if err := await(ctx, depot, func(s client.Status) bool { return s.FileBytesSent >= bytes }); err != nil {
		return err
	}
	fmt.Fprintf(b.Out, "one file of %d bytes had %.1f%% of the line\n", bytes, 100*float64(bytes)/rate/time.Since(began).Seconds())
	if err := await(ctx, depot, allSent); err != nil {
		return err
	}

	idle, err := y.timeEdits(ctx, "idle/", func(ctx context.Context) error { signal.Sleep(ctx, span); return nil })
	if err != nil {
		return err
	}
	var share float64
	busy, err := y.timeEdits(ctx, "busy/", func(ctx context.Context) error {
		began := time.Now()
		sent, err := fill(ctx, depot, bytes)
		share = float64(sent) / rate / time.Since(began).Seconds()
		return err
	})
	fmt.Fprintf(b.Out, "edit-to-everywhere on the idle line: %v\n", idle)
	fmt.Fprintf(b.Out, "beside photos, which had %.1f%% of it: %v\n", 100*share, busy)
	fmt.Fprintf(b.Out, "the p99 is %v more\n", busy.at(99)-idle.at(99))
	return err
}

// fill saves photos until some bytes have left, so that a few are always waiting. It returns how many have.
func fill(ctx context.Context, depot *client.Client, bytes int64) (sent int64, _ error) {
	const waiting = 8
	before, err := depot.Status(ctx)
	for saved := int64(0); err == nil && sent < bytes; saved++ {
		if _, err = depot.PutFile(ctx, fmt.Sprint("photo/", saved), noise(photoBytes), "", ""); err == nil {
			err = await(ctx, depot, func(s client.Status) bool {
				sent = s.FileBytesSent - before.FileBytesSent
				return sent >= min(bytes, (saved+1-waiting)*photoBytes)
			})
		}
	}
	return sent, err
}

// timeEdits makes edits at the last member for as long as work takes, and returns how long each took from its call
// until both other members had reported it to a watch.
func (y *yard) timeEdits(ctx context.Context, prefix string, work func(context.Context) error) (took times, _ error) {
	var mu sync.Mutex
	began, reports := map[string]time.Time{}, map[string]int{}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	for _, keeper := range y.clients[:2] {
		group.Go(func() error {
			for event, err := range keeper.Watch(ctx, prefix) {
				if err != nil || event.Kind != client.Change {
					continue // a watch that fails leaves edits unreported
				}
				mu.Lock()
				if reports[event.Item.Key]++; reports[event.Item.Key] == 2 {
					took = append(took, time.Since(began[event.Item.Key]))
				}
				mu.Unlock()
			}
			return nil
		})
	}
	signal.Sleep(ctx, time.Second)
	working, ended := context.WithCancel(ctx)
	group.Go(func() error { defer ended(); return work(ctx) })
	for n := 0; signal.Sleep(working, editEvery); n++ {
		key := fmt.Sprint(prefix, n)
		mu.Lock()
		began[key] = time.Now()
		mu.Unlock()
		group.Go(func() error {
			_, err := y.clients[2].Put(ctx, key, []byte("stop this wagon"), "")
			return err
		})
	}
	signal.Sleep(ctx, 3*time.Second)
	stop()
	if err := group.Wait(); err != nil || len(took) == len(began) {
		return took, err
	}
	return took, fmt.Errorf("only %d of %d edits were reported everywhere within 3 s", len(took), len(began))
}
