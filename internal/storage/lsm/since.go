package lsm

// An entry's tally is that of the note with which it was flushed or ingested. The manifest keeps one
// for each table, and a table one for each block, which a compaction carries over. Each is
// rounded up, so an entry may seem newer than it is, but never older.

// annals are a version's note, and what follows from that and the notes before it.
type annals struct {
	note, past []byte
	tally      uint64
}

func (o *Options) annalsAfter(earlier annals, note []byte) annals {
	if note == nil {
		return earlier
	}
	a := annals{note: note, tally: o.tally(note)}
	if o.Remember != nil {
		a.past = o.Remember(earlier.past, earlier.note, note)
	}
	return a
}

func (o *Options) tally(note []byte) uint64 {
	if o.Tally == nil {
		return 0
	}
	return o.Tally(note)
}

func newestTally(pieces []piece) (tally uint64) {
	for _, p := range pieces {
		tally = max(tally, p.file.tally)
	}
	return tally
}

// less subtracts, but stops at zero.
func less(a, b uint64) uint64 { return a - min(a, b) }

// Past returns the durable note, and what Remember kept with it, which may have been lost.
func (t *Tree) Past() (note, past []byte) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.current.note, t.current.past
}

// WalkSince returns a walk of the entries above a tally, and of their neighbours in a block.
// A key's value is folded from those alone.
func (t *Tree) WalkSince(tally uint64) *Walk {
	w := t.Walk()
	w.merge.since = &tally
	return w
}

// SizeSince returns the bytes that WalkSince would read from tables.
func (t *Tree) SizeSince(tally uint64) (bytes int64) {
	v := t.useCurrent()
	defer v.release()
	for _, f := range v.files {
		if f.tally > tally {
			bytes += f.BytesYounger(f.tally - tally)
		}
	}
	return bytes
}
