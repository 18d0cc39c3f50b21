// Package heaplimit fits Go's garbage collector to a member's memory budget.
//
// The collector runs rarely while the heap is well under the budget,
// and more often as it gets close. The limit always stays clear of what is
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
	// roomyPercent is GOGC while the limit is far away.
	roomyPercent = 400
	reviewEvery  = time.Second
)

// Keep holds the heap to budget until ctx ends. It does nothing if
// the operator has set GOGC or GOMEMLIMIT.
func Keep(ctx context.Context, budget int64) {
	if operatorDecides() {
		return
	}
	debug.SetGCPercent(roomyPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	review := time.Tick(reviewEvery)
	for current := int64(0); ; {
		metrics.Read(samples)
		live := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		if next := limit(budget, live); next != current {
			debug.SetMemoryLimit(next)
			current = next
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
