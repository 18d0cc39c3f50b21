package engine

import (
	"slices"

	"depotledger.example/depot/internal/storage/store"
)

// An Unlogged is a change of records for which the log has only an empty entry, at which subscribers are reset.
type Unlogged struct {
	// At is that entry. It is not in the log yet, and a crash may keep it out.
	At Session
	// Every key that has changed is in one of the Tables, which last only for the call, or else in one of the Ranges.
	Tables []string
	Ranges []store.Range
}

// OnUnlogged sets the one function that is told of each Unlogged. It is called with the write lock, while readers may be waiting.
func (eng *Engine) OnUnlogged(note func(Unlogged)) { eng.onUnlogged.Store(&note) }

// announce needs the write lock. The log's next entry must then be the empty one, unless the engine stops.
// The holes are included, since no table says what they have missed.
func (eng *Engine) announce(tables []string, ranges ...[]store.Range) {
	if note := eng.onUnlogged.Load(); note != nil {
		(*note)(Unlogged{eng.SessionAt(eng.log.Head() + 1), tables, store.Union(append(slices.Concat(ranges...), eng.damage.Ranges()...))})
	}
}
