package declared

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"

	"depotledger.example/depot/internal/storage/disk"
)

const (
	// schemasFile holds a copy of the schemas in force. Clients go on saving while the declarations' records are damaged,
	// so a member that starts on such damage needs it to validate their patches. Roles and issuers have no copy, since calls that need them are refused.
	schemasFile = "schemas.json"
	// heardFile holds what has been heard, for as long as the records lack some of it.
	heardFile = "heard.json"
)

// Run keeps the files up to date until the replica closes.
func (s *Store) Run() {
	for s.keep(); s.toKeep.Await(s.eng.Context(), s.eng.Options().Round); {
		s.keep()
	}
}

// BeforeFlush is engine.Hooks.Flushing. A start replays no edit that has been flushed, so by then a schema must have its copy.
func (s *Store) BeforeFlush() {
	if s.last.Load() != nil && !s.eng.Installing() { // nothing can be read while the replica opens, or an install waits for this flush
		s.keep()
	}
}

// keep reads any change to the declarations, and brings the files up to date. It gives the disk a round, and the next call tries again.
func (s *Store) keep() {
	ctx, cancel := context.WithTimeout(s.eng.Context(), s.eng.Options().Round)
	defer cancel()
	_ = s.lockAndRefresh(ctx, s.eng.PolicyChanges()) // a call that needs the declarations meets the same error
}

// saveFiles needs the loading lock.
func (s *Store) saveFiles() {
	now := s.last.Load()
	if now != s.saved && now.sound() && errors.Join(s.save(schemasFile, now.snapshot.All(Schemas)), s.saveHeard(now)) == nil {
		s.saved = now
	}
	if now != nil && s.kept.Swap(now.hearings) != now.hearings {
		s.tried.Send()
	}
}

// save writes nothing if the file has that state already.
func (s *Store) save(file string, state any) error {
	text, err := json.Marshal(state)
	if had, unread := s.readFile(file); err != nil || unread == nil && bytes.Equal(text, had) {
		return err
	}
	return disk.Save(disk.Impatient(s.eng.Volume()), s.eng.Path(file), json.RawMessage(text)) // a full disk must still serve reads
}

// readFile returns null for a file that has never been needed.
func (s *Store) readFile(file string) (text json.RawMessage, _ error) {
	err := disk.Load(s.eng.Volume(), s.eng.Path(file), &text)
	if errors.Is(err, fs.ErrNotExist) {
		return []byte("null"), nil
	}
	return text, err
}

// savedHeard returns nil if the file is damaged. The neighbours then tell it all again.
func (s *Store) savedHeard() (heard *ledger) {
	if text, err := s.readFile(heardFile); err != nil || json.Unmarshal(text, &heard) != nil {
		return nil
	}
	return heard
}

// snapshotOfCopy returns a snapshot that has only the file's schemas, or Unknown.
func (s *Store) snapshotOfCopy() *Snapshot {
	var schemas []Entry
	if text, err := s.readFile(schemasFile); err != nil || json.Unmarshal(text, &schemas) != nil {
		return Unknown
	}
	snapshot, _ := newSnapshot(contents{Entries: map[Kind][]Entry{Schemas: schemas}}) // they have just been JSON
	return snapshot
}
