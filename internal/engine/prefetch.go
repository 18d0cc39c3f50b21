package engine

import (
	"depotledger.example/depot/internal/prefetch"
)

// prefetchBatches is how many are looked at ahead, and prefetchEdits how much of each. What is fetched for many more would not stay until its turn.
const prefetchBatches, prefetchEdits = 64, 1024

// prefetch brings into the processor's cache what delivering some arrivals will look up, since delivery
// would wait for each of a dozen misses an edit in turn. It changes nothing, and needs the write lock.
//
// The history is fetched by reading it. The sum keeps the compiler from dropping those reads.
//
//go:noinline
func (eng *Engine) prefetch(arrivals []arrival) (sum uint64) {
	for i := range arrivals {
		a := &arrivals[i]
		for j := range a.Edits[:min(len(a.Edits), prefetchEdits)] {
			e := &a.Edits[j]
			if eng.hooks.Prefetch != nil {
				eng.hooks.Prefetch(e.Key)
			}
			prefetch.Of(eng.touched.slot(e.Key))
		}
	}
	for i := range arrivals {
		sum += eng.history.listed(arrivals[i].First.Origin)
		for _, p := range arrivals[i].Edits[0].Awaits {
			sum += eng.history.listed(p.Dot.Origin)
		}
	}
	return sum
}
