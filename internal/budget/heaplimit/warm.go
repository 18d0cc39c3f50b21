package heaplimit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// A member under load soon uses warmPercent of its budget: two memtables, and room for garbage.
	warmPercent = 60
	// A store that is small for its budget says little of the load to come, but any load uses warmBytesMin.
	warmPerStoreByte           = 4
	warmBytesMin, warmBytesMax = 24 << 20, 2 << 30
	warmPiece                  = 4 << 20
)

// Warm touches the memory that a member with so large a store is going to use. A virtual
// machine's host supplies each huge page at its first touch, which stops a busy member
// for milliseconds, hundreds of times; now nobody is waiting. If no load comes, Go gives
// the memory back within minutes. See journal/warm-memory.md.
func (h *Heap) Warm(ctx context.Context, storeBytes int64) {
	// Under a container's limit that is too low for the budget, this would get a member killed at every start.
	if h.budget <= groupLimit(os.DirFS("/")) {
		h.warmWhile(func() bool { return ctx.Err() == nil && plentyAvailable() }, storeBytes)
	}
}

func (h *Heap) warmWhile(plenty func() bool, storeBytes int64) {
	if operatorDecides() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.percent = -1
	debug.SetGCPercent(-1) // so that each piece is at a new address
	for want := warmBytes(h.budget, storeBytes); h.warm < want && plenty(); h.warm += warmPiece {
		touch(make([]byte, warmPiece))
	}
	h.review() // first, since Go returns to the kernel what is beyond its goal
	runtime.GC()
	h.review()
}

func warmBytes(budget, storeBytes int64) int64 {
	return min(budget*warmPercent/100, max(storeBytes*warmPerStoreByte, warmBytesMin), warmBytesMax)
}

func touch(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
}
