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
	"sync"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// runtimeBytes is for what no budget counts: stacks, TLS and the runtime's own tables.
	runtimeBytes = 10 << 20
	// liveBytesMin is the least heap to which Go applies GOGC.
	liveBytesMin = 4 << 20
	// roomyPercent is the highest GOGC.
	roomyPercent = 400
	// Past roomBytesMin, garbage may grow the heap by only growthBytes at each review. On a virtual
	// machine, touching new memory can take a third of a busy core. See journal/heap-limit.md.
	roomBytesMin, growthBytes = 256 << 20, 1 << 20
	reviewEvery               = time.Second
)

// A Heap is this process's, under a budget. Its methods do nothing if the operator
// has set GOGC or GOMEMLIMIT.
type Heap struct {
	budget, percentMax int64

	mu             sync.Mutex
	warm           int64 // has been touched, so garbage may always fill it
	room           int64
	limit, percent int64 // as the collector was last told
}

// New must be called before the heap has grown.
func New(budget int64) *Heap {
	useHugePages(budget)
	return &Heap{budget: budget, percentMax: drawPercentMax(budget)}
}

// Keep holds the heap to its budget until ctx ends.
func (h *Heap) Keep(ctx context.Context) {
	for going := !operatorDecides(); going; going = signal.Sleep(ctx, reviewEvery) {
		h.mu.Lock()
		h.review()
		h.mu.Unlock()
	}
}

func (h *Heap) review() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	live := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	h.room = widen(max(h.room, h.warm), live)
	if next := limit(h.budget, live); next != h.limit {
		debug.SetMemoryLimit(next)
		h.limit = next
	}
	if next := h.gcPercent(live); next != h.percent {
		debug.SetGCPercent(int(next))
		h.percent = next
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

// gcPercent returns the GOGC for now. Only what is warm takes it past percentMax.
func (h *Heap) gcPercent(live int64) int64 {
	return max(min(percent(h.room, live), h.percentMax), percent(h.warm, live))
}

// percent returns the GOGC at which garbage fills the room.
func percent(room, live int64) int64 { return 100 * (room - live) / max(live, liveBytesMin) }
