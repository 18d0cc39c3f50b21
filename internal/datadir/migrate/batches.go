package migrate

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
)

// Batches visits those that the log of an old folder has, some of them twice. A conversion keeps only state, so nothing
// else says which edits were one batch, or what a replaced edit had written. They cannot be applied: an edit has only
// its key and whether it is a tombstone, and if it is wanted, its value, and its running sums under each origin that may name them.
func Batches(files vfs.FS, dir string, wanted causal.DotSet, visit func(*causal.Batch)) error {
	c := (&source{oldStore: new(oldStore), files: files, dir: dir}).newConverter(nil, nil)
	return scavengeOldLog(files, files.PathJoin(dir, replica.LogDir), func(entry oldEntry) {
		old, edits, err := parseOldBatch(entry.batch)
		if err != nil {
			return
		}
		b := causal.Batch{First: old.first, Time: old.time, Author: old.author, Follows: old.follows, Hash: old.hash}
		for i, encoded := range edits {
			e := readOldEdit(codec.NewReader(encoded))
			edit := causal.Edit{Key: string(e.key), Tombstone: e.tombstone}
			if wanted.Has(b.Dot(i)) {
				// A value that cannot be converted is left out, as if it were not wanted.
				version := oldVersion{Version: causal.Version{Dot: b.Dot(i), Time: old.time, Author: old.author, Tombstone: e.tombstone, Value: e.value}}
				converted, counters, err := c.convertVersion(edit.Key, &version)
				var table causal.Header
				_ = c.fillTable(edit.Key, &table, counters)
				if edit.Value, edit.Sums = converted.Value, table.Sums; err == nil && converted.Tombstone && !e.tombstone {
					edit.Value = e.value // a patch that has no part
				}
				for _, p := range counters { // which name its series has depends on the rest of the record
					named := causal.Count{Path: p.path, Dot: causal.Dot{Origin: p.sum.ownOrigin(), Counter: p.sum.last.Counter}, Amount: p.sum.amount}
					if p.kind == kindSum && edit.Sums.Find(named.Path, named.Dot.Origin).Dot != named.Dot {
						edit.Sums = edit.Sums.Join(causal.Counts{named})
					}
				}
			}
			b.Edits = append(b.Edits, edit)
		}
		visit(&b)
	})
}
