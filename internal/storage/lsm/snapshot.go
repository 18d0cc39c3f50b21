package lsm

import (
	"bytes"
	"slices"
)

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
	w.memtables, w.upTo = append(slices.Clip(sn.frozen), sn.active), sn.upTo
	return w
}

// viewsOf returns the walk's memtables, oldest first, with all their keys that are in a span.
func (w *Walk) viewsOf(keys span) []*memView {
	if t := w.merge.tree; !w.hasViewsOf(keys) {
		w.views, w.regions = nil, t.opts.regionsOf(keys)
		for _, m := range w.memtables {
			w.views = append(w.views, m.view(&t.mu, keys))
		}
		w.views[len(w.views)-1].upTo = w.upTo // a key that has been added since then has no entry in the view
	}
	return w.views
}

func (w *Walk) hasViewsOf(keys span) bool {
	needed := w.merge.tree.opts.regionsOf(keys)
	return w.views != nil && w.regions.first <= needed.first && needed.last <= w.regions.last
}

// Bytes returns about how much of the tables a range of keys takes. It reads no block.
func (sn *Snapshot) Bytes(keys Range) (size int64) {
	for _, p := range sn.version.partitions {
		for _, table := range p.tables {
			if table.overlaps(keys.span()) {
				size += newVirtualTable(table.file, table.within(keys.span())).bytes
			}
		}
	}
	return size
}

// Landmarks returns up to so many keys of a range, in order, which part its tables' blocks about evenly.
// They need have no value. It reads no block.
func (sn *Snapshot) Landmarks(keys Range, most int) (chosen [][]byte) {
	stride, passed := 1, 0
	for _, p := range sn.version.partitions {
		for _, table := range p.tables {
			for key := range table.file.Landmarks {
				if !table.holds(key) || !keys.span().holds(key) {
					continue
				} else if passed++; passed%stride == 0 {
					chosen = append(chosen, bytes.Clone(key))
				}
				if len(chosen) > most {
					for i := range len(chosen) / 2 {
						chosen[i] = chosen[2*i+1]
					}
					chosen, stride = chosen[:len(chosen)/2], 2*stride
				}
			}
		}
	}
	slices.SortFunc(chosen, bytes.Compare)
	return chosen
}

// Close lets go of the moment. It must be called once.
func (sn *Snapshot) Close() { sn.version.release() }
