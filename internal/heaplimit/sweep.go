package heaplimit

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// sweepBytesMin is the budget under which a sweep is over in a few milliseconds.
	sweepBytesMin = 256 << 20
	// A sweep of the default budget takes up to a few hundred looks.
	lookEvery, looksMax = time.Millisecond, 500
)

// ListenWhileSweeping keeps a process with one processor answering after each
// collection, until ctx ends. Go looks at its sockets when nothing can run, and
// otherwise every 10 ms; and its sweeper, which only ever yields, can always run.
// But Go also looks whenever it restarts the world, and with one processor that
// is cheap. See journal/heap-limit.md.
func ListenWhileSweeping(ctx context.Context, budget int64) {
	if budget < sweepBytesMin || runtime.GOMAXPROCS(0) > 1 {
		return
	}
	var unwanted runtime.MemStats
	for awaitSweep(ctx) {
		for looks := 0; looks < looksMax && othersCanRun() && signal.Sleep(ctx, lookEvery); looks++ {
			runtime.ReadMemStats(&unwanted)
		}
	}
}

// awaitSweep reports false if ctx ends first. The smallest objects are swept soonest.
func awaitSweep(ctx context.Context) bool {
	begun := signal.NewNudge()
	runtime.SetFinalizer(new(*byte), func(**byte) { begun.Send() }) // a cleanup would wait for the end
	select {
	case <-begun:
		return true
	case <-ctx.Done():
		return false
	}
}

func othersCanRun() bool {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return runnable[0].Value.Uint64() > 0
}
