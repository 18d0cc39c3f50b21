package kv

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/store"
)

// collapsedBytesMax bounds a collapsed record, which is held whole. It has room for any document that can be read whole.
const collapsedBytesMax = 2 * document.MemoryMax

// Collapse returns a document's record in less room, and whether that is worth storing. f is of the record's moment.
// It loads one patch at a time, so it can shrink a record of any size.
func (db *DB) Collapse(record store.Record, f *causal.Frontier) (collapsed causal.Record, worthwhile bool, _ error) {
	cursor, pace, bytes := record.Cursor(), db.Pace(), 0
	for collapsed.Header = cursor.Header.Clone(); cursor.Valid(); pace.Yield() {
		stored, read := cursor.Take(true)
		v, err := db.values.Purged(true, stored, cursor.Header.Bans)
		if bytes += SiblingBytes + len(v.Value); !read || err != nil || bytes > collapsedBytesMax || db.eng.Context().Err() != nil {
			return causal.Record{}, false, cursor.Err() // a read reports a patch that cannot be decoded
		}
		collapsed.Versions = append(collapsed.Versions, v)
		worthwhile = worthwhile || v.Cut != stored.Cut || !slices.Equal(v.Value, stored.Value)
	}
	collapsed.TrimBans(f, func(causal.Origin) bool { return false })
	return collapsed, worthwhile || len(collapsed.Bans) < len(cursor.Header.Bans) || bytes <= ItemBytesMax, cursor.Err()
}
