package store

import (
	"math"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/merge"
)

const (
	// hotEntries in the tree make a record dear enough to read that the result is kept.
	hotEntries = 4
	// hotMemoryShare is the part of the store's memory that such results may take.
	hotMemoryShare = 64
	// A result takes about keptBytes, and parsedFactor times the bytes that it was parsed from.
	keptBytes, parsedFactor = 256, 3
)

// A result is a record as it was read. The zero result is from before everything.
type result struct {
	record  causal.Record
	at      lsm.Mark
	entries int // that it was folded from
	bytes   int // that it was parsed from, and may still point into
}

// then returns the result that a reading since r's mark brings it to.
func (r result) then(reading lsm.Reading, m merge.Operator) (result, error) {
	if reading.Whole {
		r = result{}
	}
	r.at, r.entries, r.bytes = reading.At, r.entries+reading.Entries, r.bytes+len(reading.Value)
	if reading.Value == nil {
		return r, nil
	}
	change, err := new(causal.Parser).Change(reading.Value)
	if held := r.record.Change(); !held.Empty() {
		held = held.Clone() // readers may still have the old one
		m.ForgetSettled(&held)
		m.ForgetSettled(&change)
		change = held.Then(change)
		change.CapGone(m.GoneMax)
	}
	r.record = change.Record()
	r.record.Versions, r.record.Gone = slices.Clip(r.record.Versions), slices.Clip(r.record.Gone)
	return r, damaged("record", err)
}

// hotRecords keeps the last result for records that are both changed and read often,
// so that the next read folds only what is newer. Writes need not know of it:
// a result is never wrong, only old. See journal/hot-records.md.
type hotRecords struct {
	mu      sync.Mutex
	results *simplelru.LRU[string, result]
	size    int64
	sizeMax int64
}

func newHotRecords(memory int64) *hotRecords {
	h := &hotRecords{sizeMax: memory / hotMemoryShare}
	// It fails only for a count below one.
	h.results, _ = simplelru.NewLRU(math.MaxInt, func(key string, r result) { h.size -= sizeOf(key, r) })
	return h
}

func sizeOf(key string, r result) int64 {
	return int64(keptBytes + len(key) + parsedFactor*r.bytes + r.record.Header.Memory())
}

func (h *hotRecords) get(key string) result {
	h.mu.Lock()
	defer h.mu.Unlock()
	r, _ := h.results.Get(key)
	return r
}

func (h *hotRecords) put(key string, r result) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.results.Remove(key)
	if size := sizeOf(key, r); size <= h.sizeMax/4 { // or one large record would push out all the rest
		h.results.Add(key, r)
		h.size += size
	}
	for h.size > h.sizeMax {
		h.results.RemoveOldest()
	}
}
