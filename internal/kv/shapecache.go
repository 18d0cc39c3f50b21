package kv

import (
	"hash/maphash"
	"sync/atomic"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// recentSlots is far more than the edits that a busy member has in progress.
	recentSlots = 4096
	// recentVersionsMax keeps the table small whatever the records are.
	recentVersionsMax = 4
	// A shape holds a document whose patches have no more than shapeBytesMax, and whose versions take no more than shapeMemoryMax.
	shapeBytesMax, shapeMemoryMax = 2 << 10, 6 << 10
)

// A shapeCache remembers the shape of records that were just read. Nearly every
// write follows a read of its key, and so need not read the store again.
type shapeCache struct {
	db    *DB
	reads [recentSlots]atomic.Pointer[recentRead]
}

// A recentRead is one entry of a shapeCache.
type recentRead struct {
	key   string
	shape shape
	at    engine.Moment // before it was read
}

func (c *shapeCache) recentSlot(key string) *atomic.Pointer[recentRead] {
	return &c.reads[maphash.String(c.db.seed, key)%recentSlots]
}

// readAndRemember reads a record for a client, after the moment at.
func (c *shapeCache) readAndRemember(key string, at engine.Moment) (store.Record, error) {
	record, err := c.db.eng.Store().Read(key)
	if whole, narrow := record.Narrow(); err == nil && narrow && (len(whole.Versions) <= recentVersionsMax || document.IsKey(key)) {
		c.recentSlot(key).Store(&recentRead{key, quickShape(key, record), at})
	}
	return record, err
}

// readShape reads a record for a write. It may include a tombstone that has just
// been trimmed, which the write then replaces to no effect.
func (c *shapeCache) readShape(key string) (shape, error) {
	if read := c.recentSlot(key).Load(); read != nil && read.key == key && c.db.eng.UnchangedSince(key, read.at) {
		return read.shape, nil
	}
	record, err := c.db.eng.Store().Read(key)
	record.Close()
	return quickShape(key, record), err
}

// These bound the documents that are kept merged to 8 MiB, apart from their scratches.
const mergedSlots, mergedBytesMax = 16, 512 << 10

// mergedDocuments hands the document that a read has merged to the patch that follows at once, as an Update's does.
type mergedDocuments struct {
	db    *DB
	slots [mergedSlots]atomic.Pointer[mergedDocument]
}

type mergedDocument struct {
	key     string
	doc     *document.Document
	scratch *document.Scratch // that doc is in; whoever takes this from its slot releases it
	at      engine.Moment     // before it was read
}

func (m *mergedDocuments) slot(key string) *atomic.Pointer[mergedDocument] {
	return &m.slots[maphash.String(m.db.seed, key)%mergedSlots]
}

// keep takes over a document and its scratch.
func (m *mergedDocuments) keep(merged mergedDocument, at engine.Moment) {
	if merged.at = at; merged.doc.Memory() > mergedBytesMax {
		merged.scratch.Release()
	} else if old := m.slot(merged.key).Swap(new(merged)); old != nil {
		old.scratch.Release()
	}
}

// take gives up a key's document, or returns nil if it has none that is current. It needs the write lock.
func (m *mergedDocuments) take(key string) *mergedDocument {
	slot := m.slot(key)
	kept := slot.Load()
	if kept == nil || kept.key != key || !slot.CompareAndSwap(kept, nil) {
		return nil
	} else if !m.db.eng.UnchangedSince(key, kept.at) {
		kept.scratch.Release()
		return nil
	}
	return kept
}
