//go:build linux

package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/process"
)

var (
	mirrorDocuments = flag.Int("mirror.documents", 300_000, "in BenchmarkMirror")
	mirrorRate      = flag.Int("mirror.rate", 25_000, "edits a second, in BenchmarkMirror")
	mirrorSeconds   = flag.Int("mirror.seconds", 20, "of that load, in BenchmarkMirror")
)

// BenchmarkMirror times a scan, a backlog, and the lag under a steady load, and checks the table after them. Run it with -benchtime 1x.
func BenchmarkMirror(b *testing.B) {
	s := newMirrorStage(b, []string{"york"}, "--keep-changes", "10m")
	member := s.client(0)
	documents, edits := *mirrorDocuments, *mirrorRate**mirrorSeconds
	s.load(member, documents, 0, func(n int) client.Op {
		return patchOp(fmt.Sprint("wagon/", n), map[string]any{
			"status": "running", "depot": fmt.Sprintf("d%03d", n%600), "km": 7 * n, "note": fmt.Sprint("pads and discs checked in bay ", n%37),
			"due": "2027-03-01", "brakes": map[string]any{"type": "disc", "mm": n % 31},
		}, "")
	})
	edit := func(int) client.Op { // half go to the busiest hundredth of the documents
		among := []int{documents / 100, documents}[rand.IntN(2)]
		return patchOp(fmt.Sprint("wagon/", rand.IntN(among)), map[string]any{"exams": client.Inc(1)}, "")
	}
	memberCPU := func() time.Duration {
		usage, err := process.UsageOf(s.Members()[0].PID())
		s.must(err)
		return usage.CPU
	}
	timeOnce := func(what string, n int) {
		began, before := time.Now(), memberCPU()
		run := s.mirror("--once")
		if err := run.Wait(); err != nil {
			b.Fatal(err, s.log.String())
		}
		each := func(d time.Duration) int64 { return d.Microseconds() / int64(n) }
		fmt.Printf("%s: %.0f a second; for each, %d µs at the member and %d at the mirror\n", what, float64(n)/time.Since(began).Seconds(),
			each(memberCPU()-before), each(run.ProcessState.UserTime()+run.ProcessState.SystemTime()))
	}
	timeOnce("scan", documents)
	s.load(member, edits, 0, edit)
	timeOnce("backlog", edits)

	s.mirror()
	ctx, stop := context.WithCancel(b.Context())
	var lags []time.Duration
	var probing sync.WaitGroup
	probing.Go(func() { lags = s.probeLag(ctx, member) })
	began := time.Now()
	s.load(member, edits, *mirrorRate, edit)
	rate := float64(edits) / time.Since(began).Seconds()
	stop()
	probing.Wait()
	slices.Sort(lags)
	fmt.Printf("lag at %.0f edits a second: median %v, p99 %v, most %v, of %d\n", rate, lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1], len(lags))
	s.awaitExact(member)
}

// load makes some edits in batches, at a rate unless that is zero.
func (s *mirrorStage) load(member *client.Client, edits, rate int, op func(n int) client.Op) {
	const batch, writers = 250, 8
	var next atomic.Int64
	var all sync.WaitGroup
	began := time.Now()
	for range writers {
		all.Go(func() {
			for first := int(next.Add(batch)) - batch; first < edits; first = int(next.Add(batch)) - batch {
				if rate > 0 {
					time.Sleep(time.Until(began.Add(time.Duration(first) * time.Second / time.Duration(rate))))
				}
				var ops []client.Op
				for taken := map[string]bool{}; len(ops) < min(batch, edits-first); {
					if o := op(first + len(ops)); !taken[o.Key] {
						taken[o.Key], ops = true, append(ops, o)
					}
				}
				if _, err := member.Batch(s.t.Context(), ops); err != nil {
					s.t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
}

// probeLag writes the time every 20 ms, and returns how long each took to show in the table.
func (s *mirrorStage) probeLag(ctx context.Context, member *client.Client) (lags []time.Duration) {
	conn, err := pgx.Connect(ctx, s.postgres.URL)
	if err != nil {
		s.t.Error(err)
		return []time.Duration{0}
	}
	defer conn.Close(context.Background())
	var waiting []time.Time
	for ; ctx.Err() == nil || len(waiting) > 0; time.Sleep(20 * time.Millisecond) {
		now := time.Now()
		if _, err := member.Patch(ctx, "wagon/probe", map[string]any{"at": client.Max(now.UnixMicro())}, ""); err == nil {
			waiting = append(waiting, now)
		}
		var shown string
		_ = conn.QueryRow(s.t.Context(), "select doc->>'at' from wagons where key = 'wagon/probe'").Scan(&shown) // there may be none yet
		for at, _ := strconv.ParseInt(shown, 10, 64); len(waiting) > 0 && waiting[0].UnixMicro() <= at; waiting = waiting[1:] {
			lags = append(lags, time.Since(waiting[0]).Round(time.Millisecond))
		}
	}
	return lags
}
