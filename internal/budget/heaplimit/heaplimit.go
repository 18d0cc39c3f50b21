// Package heaplimit fits Go's garbage collector to a member's memory budget.
//
// The heap grows slowly with what is live, up to the budget, and keeps its size while the member is busy.
// The limit always stays clear of what is live: under a budget that is too small, the process grows past it instead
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
	// budgetMin is the least to which the heap is held. Under that, the collector runs dozens of times a second during a state delta.
	budgetMin   = 48 << 20
	reviewEvery = time.Second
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
		debug.SetGCPercent(garbagePercentMax)
		keeper.Go(func() { keep(ctx, budget) })
	}
	return func() {
		cancel()
		keeper.Wait()
	}
}

func keep(ctx context.Context, budget int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var (
		seen        allocations
		heap        goal
		lastLimit   int64
		lastPercent int
	)
	collected := signal.NewNudge()
	afterCollections(ctx, collected.Send)
	for reviewAt := time.Now(); ctx.Err() == nil; collected.Await(ctx, time.Until(reviewAt)) {
		metrics.Read(samples)
		live, allocated := int64(samples[0].Value.Uint64()+samples[1].Value.Uint64()), samples[2].Value.Uint64()
		// Each of these settings stops the world.
		if next := limit(budget, live); next != lastLimit {
			debug.SetMemoryLimit(next)
			lastLimit = next
		}
		if next := heap.garbagePercent(live, allocated); next != lastPercent {
			debug.SetGCPercent(next)
			lastPercent = next
		}
		if time.Now().Before(reviewAt) {
			continue
		}
		if reviewAt = time.Now().Add(reviewEvery); seen.worthReleasing(allocated) {
			heap.bytes = 0
			runtime.GC()         // what is in a sync.Pool outlives one collection
			debug.FreeOSMemory() // Go would take minutes over it
		}
	}
}

// afterCollections calls do soon after each collection, until ctx ends.
func afterCollections(ctx context.Context, do func()) {
	runtime.AddCleanup(new(*byte), func(struct{}) { // an object with a pointer never shares its allocation
		if ctx.Err() == nil {
			afterCollections(ctx, do)
			do()
		}
	}, struct{}{})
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

func limit(budget, live int64) int64 { return runtimeBytes + max(budget, budgetMin, live+live/2) }
