package lsm

import "slices"

// A Snapshot is a tree as it was at one moment. Making one copies no entry and sorts nothing,
// but it keeps that moment's memtables and tables until it is closed.
type Snapshot struct {
	tree    *Tree
	active  *memtable
	upTo    place // in active
	frozen  []*memtable
	version *version
	damage  *damage
}

// Snapshot returns the tree as it is now.
func (t *Tree) Snapshot() *Snapshot {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return &Snapshot{t, t.active, t.active.arena.last, slices.Clone(t.frozen), t.use(), t.damage}
}

// Get reads the whole of a key's value.
func (sn *Snapshot) Get(key []byte) (Reading, error) {
	if h := sn.damage.holes.holding(key); h != nil {
		return Reading{}, &HoleError{*h}
	}
	t, s := sn.tree, searches.Get().(*search)
	defer s.release()
	t.mu.RLock()
	sn.active.find(key, nowhere, sn.upTo, &s.stack)
	t.mu.RUnlock()
	for _, m := range slices.Backward(sn.frozen) {
		m.find(key, nowhere, everywhere, &s.stack)
	}
	if err := sn.version.find(key, &s.stack, &s.cursor, sn.damage); err != nil {
		return Reading{}, err
	} else if t.opts.Long.tooLong(&s.stack) {
		return Reading{Whole: true, Long: s.stack.long(), Entries: len(s.stack.values)}, nil
	}
	return t.foldFound(key, s, Reading{Whole: true})
}

// Walk is as Tree.Walk. The walk may outlive the snapshot.
func (sn *Snapshot) Walk() *Walk {
	t := sn.tree
	sn.version.users.Add(1)
	w := &Walk{operator: t.opts.MergeOperator, version: sn.version}
	w.merge = merge{tree: t, lost: sn.damage.lost, holes: sn.damage.holes, cuts: sn.version.cuts}
	for _, m := range sn.frozen {
		w.memtables = append(w.memtables, m.view(&t.mu))
	}
	active := sn.active.view(&t.mu)
	active.upTo = sn.upTo // a key that has been added since then has no entry in the view
	w.memtables = append(w.memtables, active)
	return w
}

// Bytes returns about how much of the tables a range of keys takes. It reads no block.
func (sn *Snapshot) Bytes(keys Range) (bytes int64) {
	for _, p := range sn.version.partitions {
		for _, table := range p.tables {
			if table.overlaps(keys.span()) {
				bytes += newVirtualTable(table.file, table.within(keys.span())).bytes
			}
		}
	}
	return bytes
}

// Close lets go of the moment. It must be called once.
func (sn *Snapshot) Close() { sn.version.release() }
