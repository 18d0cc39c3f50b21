package replica

import (
	"hash/maphash"
	"sync/atomic"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// recentSlots is far more than the edits that a busy member has in progress.
	recentSlots = 4096
	// recentVersionsMax keeps the table small whatever the records are.
	recentVersionsMax = 4
	// shapeBytesMax is the largest document that a shape holds.
	shapeBytesMax = 2 << 10
)

// A shapeCache remembers the shape of records that were just read. Nearly every
// write follows a read of its key, and so need not read the store again.
type shapeCache struct {
	r     *Replica
	reads [recentSlots]atomic.Pointer[recentRead]
}

// A recentRead is one entry of a shapeCache.
type recentRead struct {
	key   string
	shape shape
	at    moment // before it was read
}

func (c *shapeCache) recentSlot(key string) *atomic.Pointer[recentRead] {
	return &c.reads[maphash.String(c.r.seed, key)%recentSlots]
}

// readAndRemember reads a record for a client.
func (c *shapeCache) readAndRemember(key string) (store.Record, error) {
	at := c.r.touched.moment()
	record, err := c.r.store.Read(key)
	if whole, narrow := record.Narrow(); err == nil && narrow && (len(whole.Versions) <= recentVersionsMax || document.IsKey(key)) {
		c.recentSlot(key).Store(&recentRead{key, c.quickShape(key, record), at})
	}
	return record, err
}

// readShape reads a record for a write. It may include a tombstone that has just
// been trimmed, which the write then replaces to no effect.
func (c *shapeCache) readShape(key string) (shape, error) {
	if read := c.recentSlot(key).Load(); read != nil && read.key == key && c.r.touched.unchangedSince(key, read.at) {
		return read.shape, nil
	}
	record, err := c.r.store.Read(key)
	record.Close()
	return c.quickShape(key, record), err
}
