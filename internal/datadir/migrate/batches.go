package migrate

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// Batches visits those that the log of an old folder has, some of them twice. A conversion keeps only state, so nothing
// else says which edits were one batch, or what a replaced edit had written. They cannot be applied: an edit has only
// its key and whether it is a tombstone, and if it is wanted, its value and its running sums.
func Batches(files vfs.FS, dir string, wanted causal.DotSet, visit func(*causal.Batch)) error {
	c := (&source{oldStore: new(oldStore), files: files, dir: dir}).newConverter(nil, nil)
	return scavengeOldLog(files, files.PathJoin(dir, replica.LogDir), func(entry oldEntry) {
		old, edits, err := parseOldBatch(entry.batch)
		if err != nil {
			return
		}
		b := causal.Batch{First: old.first, Time: old.time, Follows: old.follows, Hash: old.hash}
		for i, encoded := range edits {
			e := readOldEdit(codec.NewReader(encoded))
			edit := causal.Edit{Key: string(e.key), Tombstone: e.tombstone}
			if wanted.Has(b.Dot(i)) {
				// A value that cannot be converted is left out, as if it were not wanted.
				version := oldVersion{Version: causal.Version{Dot: b.Dot(i), Time: old.time, Author: old.author, Tombstone: e.tombstone, Value: e.value}}
				converted, counters, _ := c.convertVersion(edit.Key, &version)
				var table causal.Header
				_ = c.fillTable(edit.Key, &table, counters)
				edit.Value, edit.Sums = converted.Value, table.Sums
			}
			b.Edits = append(b.Edits, edit)
		}
		visit(&b)
	})
}
