package replica

import (
	"errors"
	"maps"
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// strayOffsets finds the sets of counters that were made where neither branch of a fork was held, and has their offsets put right (R15).
// Such a set also leaves a pending removal of each sum that it saw, and settling that shows which branch it meant.
type strayOffsets struct {
	r    *Replica
	mu   sync.Mutex
	keys map[string]int // how often each document has been noticed, until it has been put right
	done map[string]int // those that the last round put right; only housekeeping uses it
}

// notice is told of a removal of a version that its origin had not had, and the dot that it meant here, or zero. It needs the write lock.
func (s *strayOffsets) notice(key string, named, meant causal.Dot) {
	if document.IsKey(key) && (meant != named || s.r.branches.forks.Doubles(named)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.keys[key]++
	}
}

// suspects reports whether a document may have an offset on the wrong branch.
func (s *strayOffsets) suspects(key string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys[key] > 0
}

// tend is part of each round of housekeeping. What fails, as in a hole, is tried again in the next.
func (s *strayOffsets) tend() {
	s.mu.Lock()
	maps.DeleteFunc(s.keys, func(key string, times int) bool { return s.done[key] == times }) // a round late, for readers that had the old record
	noticed := maps.Clone(s.keys)
	s.mu.Unlock()
	s.done = nil
	var edits []causal.Edit
	for _, key := range slices.Sorted(maps.Keys(noticed)) {
		more, err := s.corrections(key)
		if edits = append(edits, more...); err != nil {
			delete(noticed, key)
		}
	}
	if len(edits) > 0 {
		if _, err := announce(s.r.ctx, s.r, edits...); err != nil {
			return
		}
	}
	s.done = noticed
}

func (s *strayOffsets) corrections(key string) (edits []causal.Edit, err error) {
	r := s.r
	ctx, cancel := r.volume.Patience(r.ctx, r.opts.Round)
	defer cancel()
	if err := r.lock.Barrier(ctx); err != nil { // so that the store has the edit which was noticed
		return nil, err
	}
	record, err := r.store.Read(key)
	if err != nil {
		return nil, err
	}
	defer record.Close()
	var unlocked error
	locate := func(v causal.Marked) (at causal.Dot, taken bool) {
		if err := r.lock.Lock(ctx); err != nil {
			unlocked = err
			return causal.Dot{}, false
		}
		defer r.lock.Unlock()
		return r.marks.locate(key, v)
	}
	err = r.documents.merge(ctx, Op{Key: key}, record, func(doc *document.Document) { edits = doc.PlaceOffsets(r.origins.committed(), locate) })
	for i := range edits {
		edits[i].Key, edits[i].Value = key, r.values.codec.Append(nil, edits[i].Value, nil)
	}
	return edits, errors.Join(err, unlocked)
}
