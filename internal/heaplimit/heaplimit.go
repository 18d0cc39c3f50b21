// Package heaplimit fits Go's garbage collector to a member's memory budget.
//
// The heap grows towards the budget slowly, and the collector runs more rarely
// as it does. The limit always stays clear of what is live: under a budget that
// is too small, the process grows past it instead of spending its one core on
// collections that can free nothing.
package heaplimit

import (
	"context"
	"math/rand/v2"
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
	// Past roomBytesMin, garbage may grow the heap by only growthBytes at each review. On a virtual
	// machine, touching new memory can take a third of a busy core. See journal/heap-limit.md.
	roomBytesMin, growthBytes = 256 << 20, 1 << 20
	reviewEvery               = time.Second
)

// Keep holds the heap to budget until ctx ends. It does nothing if
// the operator has set GOGC or GOMEMLIMIT.
func Keep(ctx context.Context, budget int64) {
	if operatorDecides() {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	review := time.Tick(reviewEvery)
	var room, currentLimit, currentPercent int64
	percentMax := drawPercentMax(budget)
	for {
		metrics.Read(samples)
		live := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		room = widen(room, live)
		if next := limit(budget, live); next != currentLimit {
			debug.SetMemoryLimit(next)
			currentLimit = next
		}
		if next := min(percent(room, live), percentMax); next != currentPercent {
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

// drawPercentMax gives a small member a GOGC of its own. Such members may share a machine,
// and as all take the same edits, all would otherwise collect at the same moments.
func drawPercentMax(budget int64) int64 {
	const least = 150
	if budget >= roomBytesMin {
		return roomyPercent
	}
	return least + rand.Int64N(roomyPercent-least)
}

func limit(budget, live int64) int64 { return runtimeBytes + max(budget, live+live/2) }

// widen returns how large the heap may be until the next review, given how large it could be until this one.
func widen(room, live int64) int64 {
	roomy := live + live*roomyPercent/100
	return max(room, roomBytesMin, live+live/2, min(room+growthBytes, roomy))
}

// percent returns the GOGC at which garbage fills the room.
func percent(room, live int64) int64 { return min(100*(room-live)/max(live, 1), roomyPercent) }
