package replica

import (
	"hash/maphash"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
)

const (
	// recentSlots is far more than the edits that a busy member has in progress.
	recentSlots = 4096
	// recentVersionsMax keeps the table small whatever the records are.
	recentVersionsMax = 4
)

// recentReads remembers the shape of records that were just read. Nearly every
// write follows a read of its key, and so need not read the store again.
type recentReads [recentSlots]atomic.Pointer[recentRead]

type recentRead struct {
	key               string
	shape             causal.Record
	applied, landings uint64 // before it was read
}

// blank stands in for values, of which a write needs only the lengths. It is
// never touched, so it takes no memory.
var blank [1 << 20]byte

// shape returns all that a write needs of a record. With the values, a small
// batch could hold a thousand large records in memory.
func shape(record causal.Record) causal.Record {
	versions := slices.Clone(record.Versions)
	for i := range versions {
		versions[i].Value = blank[:min(len(versions[i].Value), len(blank))]
	}
	return causal.Record{Versions: versions}
}

func (r *Replica) recentSlot(key string) *atomic.Pointer[recentRead] {
	return &r.recent[maphash.String(r.seed, key)%recentSlots]
}

// readAndRemember reads a record for a client.
func (r *Replica) readAndRemember(key string) (causal.Record, error) {
	applied, landings := r.applied.Load(), r.landings.Load()
	record, err := r.bulky.read(key, r.store.Get)
	if err == nil && len(record.Versions) <= recentVersionsMax {
		r.recentSlot(key).Store(&recentRead{key, shape(record), applied, landings})
	}
	return record, err
}

// readShape reads a record for a write. It may include a tombstone that has just
// been trimmed, which the write then replaces to no effect.
func (r *Replica) readShape(key string) (causal.Record, error) {
	if read := r.recentSlot(key).Load(); read != nil && read.key == key && r.unchangedSince(key, read.applied, read.landings) {
		return read.shape, nil
	}
	record, err := r.bulky.read(key, r.store.Get)
	return shape(record), err
}

// unchangedSince reports whether no edit can have touched key since the store
// was at that position and had seen that many landings.
func (r *Replica) unchangedSince(key string, applied, landings uint64) bool {
	return r.slot(key).Load() <= applied && r.landings.Load() == landings && landings%2 == 0
}
