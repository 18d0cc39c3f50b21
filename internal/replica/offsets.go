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
	keys map[string]bool // of the documents to look at
}

// notice is told of a removal of a version that its origin had not had, and the dot that it meant here, or zero. It needs the write lock.
func (s *strayOffsets) notice(key string, named, meant causal.Dot) {
	if document.IsKey(key) && (meant != named || s.r.branches.forks.Doubles(named)) {
		s.note(key)
	}
}

func (s *strayOffsets) note(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keys[key] = true
}

// tend is part of each round of housekeeping. What fails, as in a hole, is tried again in the next.
func (s *strayOffsets) tend() {
	s.mu.Lock()
	keys := slices.Sorted(maps.Keys(s.keys))
	clear(s.keys)
	s.mu.Unlock()
	var edits []causal.Edit
	for _, key := range keys {
		more, err := s.corrections(key)
		if edits = append(edits, more...); err != nil {
			s.note(key)
		}
	}
	if len(edits) == 0 {
		return
	} else if _, err := announce(s.r.ctx, s.r, edits...); err != nil {
		for _, e := range edits {
			s.note(e.Key)
		}
	}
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
