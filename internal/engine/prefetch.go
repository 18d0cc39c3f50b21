package engine

import (
	"depotledger.example/depot/internal/prefetch"
)

// prefetchBatches is how many are looked at ahead. What is fetched for many more would not stay until its turn.
const prefetchBatches = 64

// prefetch brings into the processor's cache what delivering some arrivals will look up, since delivery
// would wait for each of a dozen misses an edit in turn. It changes nothing, and needs the write lock.
//
// A map can be fetched only by reading it. The sum keeps the compiler from dropping those reads.
//
//go:noinline
func (eng *Engine) prefetch(arrivals []arrival) (sum uint64) {
	for i := range arrivals {
		a := &arrivals[i]
		for j := range a.Edits[:min(len(a.Edits), prefetchBatches)] {
			e := &a.Edits[j]
			if eng.hooks.Prefetch != nil {
				eng.hooks.Prefetch(e.Key)
			}
			prefetch.Of(eng.touched.slot(e.Key))
		}
	}
	for i := range arrivals {
		o := arrivals[i].First.Origin
		sum += eng.history.Clock[o] + eng.clock.all[o] + uint64(eng.heads.hashes[o])
		for _, p := range arrivals[i].Edits[0].Awaits {
			sum += eng.history.Clock[p.Dot.Origin]
		}
	}
	return sum
}
