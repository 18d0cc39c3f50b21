// Package heaplimit fits Go's garbage collector to a member's memory budget.
//
// The heap follows what is live, up to the budget. The limit always stays clear of
// what is live: under a budget that is too small, the process grows past it instead
// of spending its one core on collections that can free nothing. A member that has gone
// quiet, after a start or an import, gives back the memory that it no longer uses.
package heaplimit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// runtimeBytes is for what no budget counts: stacks, TLS and the runtime's own tables.
	runtimeBytes = 10 << 20
	// garbagePercent of what is live may gather between collections, if the budget has room.
	garbagePercent = 200
	reviewEvery    = time.Second
	// A member is quiet if it allocates less than quietBytes between two reviews, which is a few calls a second.
	quietBytes = 1 << 20
	// releasedBytesMin is too little garbage to be worth a collection of its own.
	releasedBytesMin = 8 << 20
)

// Start holds the heap to a budget until stop is called, unless the operator has set
// GOGC or GOMEMLIMIT. It must be called before the heap has grown.
func Start(budget int64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var keeper sync.WaitGroup
	if !operatorDecides() {
		useHugePages(budget)
		debug.SetGCPercent(garbagePercent)
		keeper.Go(func() { keep(ctx, budget) })
	}
	return func() {
		cancel()
		keeper.Wait()
	}
}

func keep(ctx context.Context, budget int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var seen allocations
	for last, going := int64(0), true; going; going = signal.Sleep(ctx, reviewEvery) {
		metrics.Read(samples)
		if next := limit(budget, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())); next != last {
			debug.SetMemoryLimit(next) // it stops the world
			last = next
		}
		if seen.worthReleasing(samples[2].Value.Uint64()) {
			runtime.GC()         // what is in a sync.Pool outlives one collection
			debug.FreeOSMemory() // Go would take minutes over it
		}
	}
}

// allocations are the bytes that the process had allocated at the last review, and at the last release.
type allocations struct{ reviewed, released uint64 }

// worthReleasing is told of the total at each review.
func (a *allocations) worthReleasing(total uint64) bool {
	worth := total-a.reviewed < quietBytes && total-a.released > releasedBytesMin
	if a.reviewed = total; worth {
		a.released = total
	}
	return worth
}

func operatorDecides() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

func limit(budget, live int64) int64 { return runtimeBytes + max(budget, live+live/2) }
