package engine

import (
	"depotledger.example/depot/internal/prefetch"
)

// prefetchBatches is how many are looked at ahead, and prefetchEdits how much of each. What is fetched for many more would not stay until its turn.
const prefetchBatches, prefetchEdits = 64, 1024

// prefetch brings into the processor's cache what delivering some arrivals will look up, since delivery
// would wait for each of a dozen misses an edit in turn. It changes nothing, and needs the write lock.
func (eng *Engine) prefetch(arrivals []arrival) {
	onBatch := eng.onBatch.Load()
	for i := range arrivals {
		a := &arrivals[i]
		prefetch.Of(eng.history.tips.Home(a.First.Origin))
		for _, awaited := range a.Edits[0].Awaits {
			prefetch.Of(eng.history.tips.Home(awaited.Dot.Origin))
		}
		for j := range a.Edits[:min(len(a.Edits), prefetchEdits)] {
			e := &a.Edits[j]
			if eng.hooks.Prefetch != nil {
				eng.hooks.Prefetch(e.Key)
			}
			if onBatch != nil {
				(*onBatch).Prefetch(e)
			}
			prefetch.Of(eng.touched.slot(e.Key))
		}
	}
}
