package lsm

// An entry's sequence number is that of the metadata with which it was flushed or ingested. The manifest keeps one
// for each table, and a table one for each block, which a compaction carries over. Each is
// rounded up, so an entry may seem newer than it is, but never older.

// flushHistory is a version's checkpoint metadata, its sequence number, and the caller's summary of
// earlier flushes. With it a state delta can skip the blocks that the asker already has.
type flushHistory struct {
	metadata, past []byte
	seqNum         uint64
}

// after returns the history once metadata has replaced h's. Nil metadata changes nothing.
func (h flushHistory) after(metadata []byte, o *Options) flushHistory {
	if metadata == nil {
		return h
	}
	next := flushHistory{metadata: metadata, seqNum: o.seqNum(metadata)}
	if o.Remember != nil {
		next.past = o.Remember(h.past, h.metadata, metadata)
	}
	return next
}

func (o *Options) seqNum(metadata []byte) uint64 {
	if o.SeqNum == nil {
		return 0
	}
	return o.SeqNum(metadata)
}

func newestSeqNum(tables []virtualTable) (seqNum uint64) {
	for _, p := range tables {
		seqNum = max(seqNum, p.file.seqNum)
	}
	return seqNum
}

// less subtracts, but stops at zero.
func less(a, b uint64) uint64 { return a - min(a, b) }

// Past returns the durable metadata, and what Remember kept with it, which may have been lost.
func (t *Tree) Past() (metadata, past []byte) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.current.metadata, t.current.past
}

// WalkSince returns a walk of the entries above a sequence number, and of their neighbours in a block.
// A key's value is folded from those alone.
func (t *Tree) WalkSince(seqNum uint64) *Walk {
	w := t.Walk()
	w.merge.since = &seqNum
	return w
}

// SizeSince returns the bytes that WalkSince would read from tables.
func (t *Tree) SizeSince(seqNum uint64) (bytes int64) {
	v := t.useCurrent()
	defer v.release()
	for _, f := range v.files {
		if f.seqNum > seqNum {
			bytes += f.BytesYounger(f.seqNum - seqNum)
		}
	}
	return bytes
}
