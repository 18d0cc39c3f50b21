package lsm

import "context"

// CompactRange rewrites the partitions that hold some keys, in the time that is spare.
func (t *Tree) CompactRange(ctx context.Context, keys Range) error {
	return t.compactPartitions(ctx, keys.From, keys.To)
}

// RewriteBytes returns about how much CompactRange would read.
func (t *Tree) RewriteBytes(keys Range) (bytes int64) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, p := range t.current.partitions {
		if p.overlaps(keys.span()) {
			bytes += p.bytes()
		}
	}
	return bytes
}

// Steps counts the entries that the walk has read, with those of the keys that had no value.
func (w *Walk) Steps() int { return w.merge.taken }

// Flushed returns a snapshot of the tables alone. It keeps no memtable, and so may be held for minutes.
func (t *Tree) Flushed() *Snapshot {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return &Snapshot{tree: t, active: newMemtable(&t.opts, nil), version: t.use(), damage: t.damage}
}

// Clone returns another hold on the same moment, which must be closed too.
func (sn *Snapshot) Clone() *Snapshot {
	sn.version.users.Add(1)
	return new(*sn)
}
