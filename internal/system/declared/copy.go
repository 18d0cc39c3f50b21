package declared

import (
	"bytes"
	"encoding/json"

	"depotledger.example/depot/internal/storage/disk"
)

// schemasFile holds a copy of the schemas that were last read. Clients go on saving while the declarations' records are damaged,
// so a member that starts on such damage needs it to validate their patches. Roles and issuers have no copy, since calls that need them are refused.
const schemasFile = "schemas.json"

// copiedSchemas returns the file's entries as JSON, which is null if the file is missing or damaged.
func (s *Store) copiedSchemas() []byte {
	var text json.RawMessage
	if disk.Load(s.eng.Volume(), s.eng.Path(schemasFile), &text) != nil {
		return []byte("null")
	}
	return text
}

// copySchemas brings the file up to date. It writes nothing in a cluster that has never had a schema.
func (s *Store) copySchemas(from *Snapshot) {
	if text, err := json.Marshal(from.All(Schemas)); err == nil && !bytes.Equal(text, s.copiedSchemas()) {
		_ = disk.Save(disk.Impatient(s.eng.Volume()), s.eng.Path(schemasFile), json.RawMessage(text)) // a full disk must still serve reads
	}
}

// snapshotOfCopy returns a snapshot that has only the file's schemas.
func (s *Store) snapshotOfCopy() *Snapshot {
	var schemas []Entry
	if json.Unmarshal(s.copiedSchemas(), &schemas) != nil || schemas == nil {
		return None
	}
	snapshot, _ := newSnapshot(contents{Entries: map[Kind][]Entry{Schemas: schemas}}) // they have just been JSON
	return snapshot
}
