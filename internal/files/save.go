package files

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

// CheckKeepers passes a key under which files may be saved.
func (s *Site) CheckKeepers(ctx context.Context, key string) error {
	rules, err := s.rules(ctx)
	if err == nil && rules.For(key).Name == "" {
		return ErrNoKeepers
	}
	return err
}

// Bytes are those of a file that is to be saved: a shelf.Draft or a shelf.Upload.
type Bytes interface {
	Shelve(shelf.Shelf, shelf.Label, shelf.Note) error
	Unshelve(shelf.Shelf, shelf.Name)
}

// A Save is a file whose bytes are durable, and whose record is about to be written (F1). A power cut in between leaves
// bytes that no record shows, and those are collected as a deleted file's are.
//
// It holds the file's claim, so nothing takes it for deleted meanwhile. One of Made, Refused and Close must be called.
type Save struct {
	shelf.Label
	site    *Site
	bytes   Bytes
	release func()
}

// Begin gives some bytes a new ID, and makes them durable. The ref describes them, and has their type.
func (s *Site) Begin(key string, ref fileref.Ref, bytes Bytes) (*Save, error) {
	ref.ID = fileref.NewID()
	save := &Save{Label: shelf.Label{Key: key, Ref: ref}, site: s, bytes: bytes}
	save.release, _ = s.Store.Claims.Try(ref.ID) // which nobody else knows
	if err := bytes.Shelve(shelf.Unsent, save.Label, shelf.Note{}); err != nil {
		save.Refused()
		return nil, err
	}
	return save, nil
}

// Refused is told that the record has surely not been written.
func (v *Save) Refused() {
	v.bytes.Unshelve(shelf.Unsent, v.Name())
	v.release()
}

// Made is told the dot that the write was answered with. That is an earlier attempt's if the write was a retry, and
// these bytes are then not needed.
func (v *Save) Made(ctx context.Context, dot causal.Dot) {
	s := v.site
	versions, _ := s.Ledger.Versions(ctx, v.Key) // if that fails, the bytes stay until the record can be read
	if i := slices.IndexFunc(versions, func(w Version) bool { return w.Name == dot }); i >= 0 && versions[i].ID != v.ID {
		v.Refused()
		return
	}
	_ = s.Store.SetNote(shelf.Unsent, v.Name(), shelf.Note{Dot: dot}, false) // or place does
	v.Close()
}

// Close leaves the bytes to follow their record, whether or not that has been written.
func (v *Save) Close() {
	v.release()
	v.site.noteUnsent(v.Name())
}

// noteUnsent has a new copy sent at once.
func (s *Site) noteUnsent(name shelf.Name) {
	s.outbox.add(name)
	s.used.Send()
}
