package replica

import (
	"hash/maphash"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

const (
	// recentSlots is far more than the edits that a busy member has in progress.
	recentSlots = 4096
	// recentVersionsMax keeps the table small whatever the records are.
	recentVersionsMax = 4
	// shapeBytesMax is the largest document that a shape holds.
	shapeBytesMax = 2 << 10
)

// recentReads remembers the shape of records that were just read. Nearly every
// write follows a read of its key, and so need not read the store again.
type recentReads [recentSlots]atomic.Pointer[recentRead]

type recentRead struct {
	key   string
	shape shape
	at    moment // before it was read
}

// A shape is all that a write needs of a record. With the values, a small batch
// could hold a thousand large records in memory.
type shape struct {
	siblings   []siblingSize
	tombstones causal.Record
	document   *causal.Record // a patch needs the whole of it; nil if that is large
}

// record returns a document's record, which it reads again if it was too large to hold.
func (s shape) record(key string, read func(string) (causal.Record, error)) (causal.Record, error) {
	if s.document != nil {
		return *s.document, nil
	}
	return read(key)
}

type siblingSize struct {
	dot   causal.Dot
	bytes int
}

func shapeOf(key string, record causal.Record) (s shape) {
	if document.IsKey(key) {
		if recordBytes(record) <= shapeBytesMax {
			s.document = &causal.Record{Versions: record.Versions}
		}
		return s
	}
	for _, v := range record.Versions {
		if v.Tombstone {
			s.tombstones.Versions = append(s.tombstones.Versions, causal.Version{Dot: v.Dot, Tombstone: true})
		} else {
			s.siblings = append(s.siblings, siblingSize{v.Dot, plainBytes(v.Value)})
		}
	}
	return s
}

func (r *Replica) recentSlot(key string) *atomic.Pointer[recentRead] {
	return &r.recent[maphash.String(r.seed, key)%recentSlots]
}

// readAndRemember reads a record for a client.
func (r *Replica) readAndRemember(key string) (causal.Record, error) {
	at := r.moment()
	record, err := r.readWhole(key)
	if err == nil && (len(record.Versions) <= recentVersionsMax || document.IsKey(key)) {
		r.recentSlot(key).Store(&recentRead{key, shapeOf(key, record), at})
	}
	return record, err
}

// readShape reads a record for a write. It may include a tombstone that has just
// been trimmed, which the write then replaces to no effect.
func (r *Replica) readShape(key string) (shape, error) {
	if read := r.recentSlot(key).Load(); read != nil && read.key == key && r.unchangedSince(key, read.at) {
		return read.shape, nil
	}
	record, err := r.readWhole(key)
	return shapeOf(key, record), err
}
