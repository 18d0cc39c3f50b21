package store

import (
	"cmp"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wide"
)

// A Batch is a set of writes that readers see all at once.
type Batch struct {
	entries     []sstable.Entry
	bytes       []byte // of the records' keys and values
	watermark   []causal.Dot
	heads       []batchEnd
	mark        causal.Head
	retirements []causal.Retirement
	swept       causal.Clock
	store       *Store

	rosterDigest *uint64 // unless it stays as it is
}

// A batchEnd is what the clock and the hashes need of one batch of edits.
type batchEnd struct {
	causal.Head
	edits int
	life  causal.Life
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// reusedBytesMax keeps one large batch from being held for ever.
const reusedBytesMax = 1 << 20

// NewBatch returns an empty batch.
func (s *Store) NewBatch() *Batch {
	b := batches.Get().(*Batch)
	b.store = s
	return b
}

// setOnce gives a value to a key of a table that is not mirrored.
func (b *Batch) setOnce(key, value []byte) {
	b.entries = append(b.entries, sstable.Entry{Key: key, Value: value, Whole: true})
}

func (b *Batch) record(key string, c *causal.Change, whole bool) {
	if len(b.bytes) > reusedBytesMax/2 { // the entries keep every buffer that it outgrows, so growing a large one would hold five times the bytes
		b.bytes = nil
	}
	start := len(b.bytes)
	b.bytes = appendRecordKey(b.bytes, key)
	middle := len(b.bytes)
	if !c.Empty() || !whole {
		b.bytes = c.Append(b.bytes)
	}
	long := len(b.bytes)-middle > wide.NarrowBytesMax
	if long {
		b.bytes = wide.Append(b.bytes[:middle], *c)
	}
	b.entries = append(b.entries, sstable.Entry{Key: b.bytes[start:middle], Value: b.bytes[middle:], Whole: whole, Long: long})
}

// Change applies c to a record without reading it. A record that is left empty is gone.
func (b *Batch) Change(key string, c causal.Change) { b.record(key, &c, false) }

// Put replaces a record whole. No change may come between the read that r is
// from and the commit.
func (b *Batch) Put(key string, r causal.Record) {
	b.record(key, new(r.Change()), true)
}

// Enqueue notes that d is a tombstone of key's, to be trimmed once it is stable.
func (b *Batch) Enqueue(d causal.Dot, key string) { b.setOnce(dotKey(tableQueue, d), []byte(key)) }

// Dequeue undoes Enqueue.
func (b *Batch) Dequeue(d causal.Dot) { b.setOnce(dotKey(tableQueue, d), nil) }

// SaveIdempotencyRecord keeps the answer to an idempotent write.
func (b *Batch) SaveIdempotencyRecord(era uint64, id, idempotency []byte) {
	b.store.Idempotency.expiry.Store(era + 2)
	b.set(idempotencyKey(era, id), idempotency)
}

// RaiseClock makes the stored clock cover a batch of so many edits, which ends at a head and shows some of its origin's life.
func (b *Batch) RaiseClock(h causal.Head, edits int, life causal.Life) {
	b.heads = append(b.heads, batchEnd{h, edits, life})
}

// SetMark notes the head of the latest batch that a client has written here.
func (b *Batch) SetMark(h causal.Head) { b.mark = h }

// RaiseWatermark makes the stored watermark cover w.
func (b *Batch) RaiseWatermark(w causal.Clock) { b.watermark = append(b.watermark, w.Dots()...) }

// Commit applies the batch, which brings the store up to the given position in
// the edit log, or zero if it has no entry there. The batch is then spent.
func (b *Batch) Commit(position uint64) {
	s := b.store
	s.mu.Lock()
	for i := range b.heads {
		prefetch.Of(s.heads.latest.Home(b.heads[i].Origin))
	}
	s.dead.cut(b.entries)
	s.feedTaps(b.entries)
	b.applied(position, s.tree.Apply(b.entries))
	s.mu.Unlock()
	if cap(b.bytes) <= reusedBytesMax {
		clear(b.entries)
		*b = Batch{entries: b.entries[:0], bytes: b.bytes[:0], heads: b.heads[:0]}
		batches.Put(b)
	}
}

// applied follows the batch's entries into the memtable. It needs the store's mu.
func (b *Batch) applied(position uint64, memtableBytes int64) {
	s := b.store
	if b.rosterDigest != nil {
		s.progress.RosterDigest = *b.rosterDigest
	}
	s.heads.add(b.heads)
	s.progress.Mark = cmp.Or(b.mark, s.progress.Mark)
	retires := len(b.retirements)+len(b.swept) > 0
	if retires {
		s.heads.drain()
		s.retirements.Store(s.Retirements().With(b.retirements...))
		s.progress.retire(b.retirements)
		s.progress.sweep(b.swept)
	}
	if s.progress.raise(position, b.watermark); memtableBytes >= s.flushAt {
		s.tree.Freeze(s.heads.checkpoint())
		s.flushAt = s.fullMemtableBytes()
	}
	if len(b.watermark) > 0 || retires {
		s.publishWatermark()
	}
}
