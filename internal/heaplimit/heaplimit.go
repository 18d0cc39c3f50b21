// Package heaplimit fits Go's garbage collector to a member's memory budget.
//
// The collector runs rarely while the heap is small, or has been larger, and more
// often when it would have to grow, or gets close to the budget. The limit always stays clear of what is
// live: under a budget that is too small, the process grows past it instead of
// spending its one core on collections that can free nothing.
package heaplimit

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// runtimeBytes is for what no budget counts: stacks, TLS and the runtime's own tables.
	runtimeBytes = 10 << 20
	// roomyPercent is the highest GOGC.
	roomyPercent = 400
	// Garbage may take the heap to roomyBytes. Past that it grows only with what is live:
	// touching new memory can cost ten times more than collecting. See journal/heap-limit.md.
	roomyBytes  = 256 << 20
	reviewEvery = time.Second
)

// Keep holds the heap to budget until ctx ends. It does nothing if
// the operator has set GOGC or GOMEMLIMIT.
func Keep(ctx context.Context, budget int64) {
	if operatorDecides() {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	review := time.Tick(reviewEvery)
	var peak, currentLimit, currentPercent int64
	for {
		metrics.Read(samples)
		live := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		peak = max(peak, live)
		if next := limit(budget, live); next != currentLimit {
			debug.SetMemoryLimit(next)
			currentLimit = next
		}
		if next := percent(live, peak); next != currentPercent {
			debug.SetGCPercent(int(next))
			currentPercent = next
		}
		select {
		case <-review:
		case <-ctx.Done():
			return
		}
	}
}

func operatorDecides() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

func limit(budget, live int64) int64 { return runtimeBytes + max(budget, live+live/2) }

// percent returns the GOGC at which garbage fills the room that the heap needed at its peak.
func percent(live, peak int64) int64 {
	room := max(roomyBytes, peak+peak/2)
	return min(100*(room-live)/max(live, 1), roomyPercent)
}
