package replica

import (
	"hash/maphash"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

const (
	// bulkyBytes is more than one value, so it takes several large siblings.
	bulkyBytes = 2 << 20
	bulkySlots = 1024
	// scanCopies is how many times the largest record a scan may hold, with room for garbage.
	scanCopies = 8
)

// bulkyReads makes the reads of bulky records take turns. Each holds several
// copies of its record, and a size is known only afterwards, so it goes by what
// the last read of the same key found.
type bulkyReads struct {
	seed   maphash.Seed
	hashes [bulkySlots]atomic.Uint64 // of keys that were bulky
	turn   chan struct{}
}

func newBulkyReads() *bulkyReads {
	return &bulkyReads{seed: maphash.MakeSeed(), turn: make(chan struct{}, 1)}
}

func (b *bulkyReads) read(key string, get func(string) (causal.Record, error)) (causal.Record, error) {
	hash := maphash.String(b.seed, key)
	slot := &b.hashes[hash%bulkySlots]
	was := slot.Load() == hash
	if was {
		b.turn <- struct{}{}
		defer func() { <-b.turn }()
	}
	record, err := get(key)
	if recordBytes(record) >= bulkyBytes {
		slot.Store(hash)
	} else if was {
		slot.CompareAndSwap(hash, 0)
	}
	return record, err
}

// scansMax returns how many scans may run at once, since any may come to a bulky record.
func scansMax(memory int64) int64 { return max(1, memory/(scanCopies*siblingBytesMax(memory))) }

// readWhole reads a record with its values.
func (r *Replica) readWhole(key string) (causal.Record, error) { return r.bulky.read(key, r.store.Get) }
