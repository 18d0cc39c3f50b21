package heaplimit

import (
	"context"
	"runtime"
	"time"

	"depotledger.example/depot/internal/signal"
)

// A sweep of a heap of 1 GiB can take a few hundred looks. The bound is for one whose end is missed.
const lookEvery, looksMax = time.Millisecond, 500

// ListenWhileSweeping keeps a process with one processor answering after each
// collection, until ctx ends. Go looks at its sockets when nothing can run, and
// otherwise every 10 ms; and its sweeper, which only ever yields, can always run.
// But Go also looks whenever it restarts the world, and with one processor that
// is cheap. See journal/the-tail-of-saves.md.
func ListenWhileSweeping(ctx context.Context, budget int64) {
	if budget < roomBytesMin || runtime.GOMAXPROCS(0) > 1 { // a small heap is swept in a moment
		return
	}
	var unwanted runtime.MemStats
	for {
		begun, ended := nextSweep()
		select {
		case <-begun:
		case <-ctx.Done():
			return
		}
		for looks := 0; looks < looksMax && len(ended) == 0 && signal.Sleep(ctx, lookEvery); looks++ {
			runtime.ReadMemStats(&unwanted)
		}
	}
}

// nextSweep leaves some garbage as bait. The smallest objects are swept first, and a
// finalizer runs as soon as its object is, but a cleanup waits for the sweep to end.
func nextSweep() (begun, ended signal.Nudge) {
	begun, ended = signal.NewNudge(), signal.NewNudge()
	runtime.SetFinalizer(new(*byte), func(**byte) { begun.Send() })
	runtime.AddCleanup(new(*byte), signal.Nudge.Send, ended)
	return begun, ended
}
