package mirror

import (
	"encoding/json"

	"depotledger.example/depot/client"
)

// A row is a document's state.
type row struct {
	key            string
	doc, conflicts []byte // JSON, or nil
	raw            []byte // has both of those in their place, if jsonb refuses them
	partial        bool   // the member could not read all of it
}

func rowOf(doc client.Document) row {
	r := row{key: doc.Key, partial: doc.Partial}
	if doc.Exists() {
		r.doc = doc.Doc
	}
	if len(doc.Conflicts) > 0 {
		r.conflicts, _ = json.Marshal(doc.Conflicts) // they came from JSON
	}
	return r
}

func (r *row) isDeleted() bool { return r.doc == nil && r.raw == nil && !r.partial }

// keepRaw moves the row's JSON to where PostgreSQL takes any text.
func (r *row) keepRaw() {
	r.raw, _ = json.Marshal(map[string]json.RawMessage{"doc": r.doc, "conflicts": r.conflicts}) // they are JSON
	r.doc, r.conflicts = nil, nil
}
