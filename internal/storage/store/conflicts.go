package store

import (
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/sstable"
)

// A ConflictTable lists keys, and says how far it has been brought. It is made
// from the records alone, so it is read without its holes, which are among those of the trimming queue.
type ConflictTable struct{ store *Store }

// Conflicts returns the store's table of conflicts.
func (s *Store) Conflicts() ConflictTable { return ConflictTable{s} }

// These come before any client's key.
const checkpointKey, exactKey, firstListed = "", "\x00", "\x00\x00"

func conflictKey(key string) []byte { return append([]byte{tableConflicts}, key...) }

// ListConflict adds a key to the table of conflicts, or takes it out.
func (b *Batch) ListConflict(key string, listed bool) {
	var value []byte
	if listed {
		value = []byte{1}
	}
	b.setOnce(conflictKey(key), value)
}

// ListConflict stages a key for the table of conflicts. Keys must come in increasing order, and no record among them.
func (t *Table) ListConflict(key string) error {
	return t.writer.Add(sstable.Entry{Key: conflictKey(key), Value: []byte{1}, Whole: true})
}

// Has reports whether a key is listed.
func (t ConflictTable) Has(key string) (bool, error) {
	value, err := t.store.tree.Get(conflictKey(key))
	return value != nil, err
}

// Each visits the listed keys of a range in order, until visit returns false.
func (t ConflictTable) Each(keys Range, visit func(key string) bool) error {
	it, end := lenientWalk(t.store.tree), []byte{tableConflicts + 1}
	if keys.To != "" {
		end = conflictKey(keys.To)
	}
	for it.Seek(conflictKey(max(keys.From, firstListed)), end); it.Valid() && visit(string(it.Key()[1:])); {
		it.Next()
	}
	return it.Close()
}

// EachBack is Each from the last key to the first, for a range that has an end. Unlike Each, it fails at a hole.
func (t ConflictTable) EachBack(keys Range, visit func(key string) bool) error {
	it := t.store.tree.Walk()
	for it.SeekBack(conflictKey(max(keys.From, firstListed)), conflictKey(keys.To)); it.Valid() && visit(string(it.Key()[1:])); {
		it.Next()
	}
	return it.Close()
}

// SetConflictCheckpoint saves how far the table has been brought. It is durable no sooner than the entries before it.
func (b *Batch) SetConflictCheckpoint(checkpoint []byte) {
	b.setOnce(conflictKey(checkpointKey), checkpoint)
}

// Checkpoint returns what was last set, or nil.
func (t ConflictTable) Checkpoint() ([]byte, error) {
	return t.store.tree.Get(conflictKey(checkpointKey))
}

// SetConflictsExact notes that the table is right for the records as of a log position, or with zero that it may not be.
func (b *Batch) SetConflictsExact(position uint64) {
	b.setOnce(conflictKey(exactKey), codec.AppendUint(nil, position))
}

// Exact reports whether the table has been noted as right for the position that the store has reached.
func (t ConflictTable) Exact() bool {
	noted, err := t.store.tree.Get(conflictKey(exactKey))
	position := codec.NewReader(noted).Uint()
	return err == nil && position > 0 && position == t.store.Progress().Position
}
