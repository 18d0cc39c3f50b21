package tree

import (
	"slices"

	"depotledger.example/depot/internal/table"
)

// Tables is a set of tables. It means the same in a tree and in its checkpoints.
type Tables map[tableKey]bool

// An id alone might be given out again, after the tree had been made anew.
type tableKey struct {
	id    uint64
	stamp table.Stamp
}

func (f *file) key() tableKey { return tableKey{f.id, f.Stamp()} }

// TablesNoted returns the tables that were already there under a note that is chosen. They
// hold nothing that was applied after it. For tables of an earlier run, that is the note at Open.
func (t *Tree) TablesNoted(chosen func(note []byte) bool) Tables {
	t.mu.RLock()
	v := t.current // no table is read, so it need not be held open
	t.mu.RUnlock()
	tables, verdicts := Tables{}, map[string]bool{}
	for _, f := range v.files {
		verdict, known := verdicts[string(f.note)]
		if !known {
			verdict = chosen(f.note)
			verdicts[string(f.note)] = verdict
		}
		if verdict {
			tables[f.key()] = true
		}
	}
	return tables
}

// KeysOutside returns a walk, with no values, of the keys that have an entry anywhere but
// in old. It is nil if so much is outside that a walk of everything costs little more.
func (t *Tree) KeysOutside(old Tables) *Walk {
	const shareMax = 4
	w := t.Walk()
	outside := w.version.fileBytes
	for _, f := range w.version.files {
		if old[f.key()] {
			outside -= f.Size()
		}
	}
	if outside > w.version.fileBytes/shareMax {
		_ = w.Close() // it has read nothing
		return nil
	}
	w.fold, w.skipped = nil, old
	return w
}

func (ts Tables) without(pieces []piece) []piece {
	if len(ts) == 0 {
		return pieces
	}
	return slices.DeleteFunc(slices.Clone(pieces), func(p piece) bool { return ts[p.file.key()] })
}
