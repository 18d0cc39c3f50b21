package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/disk"
)

// These calls let an operator see and mend what one site holds.

// ErrLive refuses to discard a copy that a record shows.
var ErrLive = errors.New("that file has not been deleted")

// A Held is one copy on this site's disk.
type Held struct {
	shelf.Label
	// Orphan says of a Deleted copy that this site has never had its record, or has lost that in a restore.
	Orphan bool
}

// A HeldQuery chooses the copies of a page.
type HeldQuery struct {
	On     shelf.Shelf
	Prefix string
	After  *shelf.Name
	Limit  int
}

// heldPageMax bounds the headers that one page reads, since copies are filed in no order of their keys.
const heldPageMax = 20_000

// Held returns a page of the copies on a shelf. Next is nil after the last.
func (s *Site) Held(ctx context.Context, q HeldQuery) (page []Held, next *shelf.Name, _ error) {
	had, err := s.Ledger.Delivered(ctx)
	if err != nil {
		return nil, nil, err
	}
	shard, read, pace := 0, 0, s.Budget.Scheduler().Long()
	if q.After != nil {
		shard = q.After.Shard()
	}
	for ; shard < shelf.Shards; shard++ {
		names, err := s.Store.Names(q.On, shard)
		if err != nil {
			return nil, nil, err
		}
		for _, name := range names {
			if q.After != nil && compareNames(name, *q.After) <= 0 {
				continue
			}
			label, note, err := s.Store.Describe(q.On, name)
			if err == nil && strings.HasPrefix(label.Key, q.Prefix) {
				page = append(page, Held{label, q.On == shelf.Deleted && !had.Covers(note.Dot)})
			} else if err != nil && !errors.Is(err, shelf.ErrAbsent) && !errors.Is(err, disk.ErrDamaged) {
				return nil, nil, err
			}
			if read++; len(page) == q.Limit || read == heldPageMax {
				return page, &name, nil
			}
			pace.Yield()
		}
	}
	return page, nil, nil
}

func compareNames(a, b shelf.Name) int {
	return bytes.Compare(append(a.KeyHash[:], a.ID[:]...), append(b.KeyHash[:], b.ID[:]...))
}

// Here reports whether this site has a whole copy of a file.
func (s *Site) Here(key string, id fileref.ID) bool { return !s.lacks(shelf.NameOf(key, id)) }

// ReadHeld opens this site's own copy of a file, whether or not a record shows it.
func (s *Site) ReadHeld(ctx context.Context, key string, id fileref.ID) (*Content, error) {
	name := shelf.NameOf(key, id)
	on := s.Store.Find(name)
	if on == shelf.Nowhere {
		return nil, shelf.ErrAbsent
	}
	label, _, err := s.Store.Describe(on, name)
	if errors.Is(err, disk.ErrDamaged) {
		return nil, ErrUnavailable
	} else if err != nil {
		return nil, err
	}
	return s.newContent(ctx, key, Version{Ref: label.Ref}), nil
}

// Discard removes a Deleted copy without waiting for its collection.
func (s *Site) Discard(ctx context.Context, key string, id fileref.ID) error {
	release, err := s.Store.Claims.Await(ctx, id)
	if err != nil {
		return ErrLive
	}
	defer release()
	name := shelf.NameOf(key, id)
	on := s.Store.Find(name)
	if on == shelf.Nowhere {
		return shelf.ErrAbsent
	}
	h, err := s.place(ctx, on, name)
	switch {
	case err != nil || h.on == shelf.Nowhere:
		return err
	case h.on != shelf.Deleted:
		return ErrLive
	}
	return s.move(name, shelf.Deleted, shelf.Nowhere)
}

// Supply takes the bytes of a file that a record shows, as from a backup, and sends them on to its keepers.
func (s *Site) Supply(ctx context.Context, key string, id fileref.ID, body io.Reader) error {
	version, shown, err := s.find(ctx, key, id)
	if err != nil {
		return err
	} else if !shown {
		return ErrNoSuchFile
	}
	draft, err := s.Store.NewDraft(version.Size)
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := draft.ReadFrom(io.LimitReader(body, version.Size+1)); err != nil {
		return err
	}
	label := shelf.Label{Key: key, Ref: version.Ref}
	if err := draft.Shelve(shelf.Unsent, label, shelf.Note{Dot: version.Dot}); err != nil {
		return err
	}
	s.noteUnsent(label.Name())
	s.wants.hurry()
	return nil
}

// Adopt takes the copies that this site lacks from another store, such as that of a salvaged folder. It leaves those
// that nobody counted on, and those that the site knows to have been deleted.
func (s *Site) Adopt(ctx context.Context, from *shelf.Store) error {
	had, err := s.Ledger.Delivered(ctx)
	for shard := 0; shard < shelf.Shards && from.Used() && err == nil; shard++ {
		for _, on := range []shelf.Shelf{shelf.Unsent, shelf.Kept, shelf.Deleted} {
			names, unlisted := from.Names(on, shard)
			for _, name := range slices.DeleteFunc(names, func(n shelf.Name) bool { return !s.lacks(n) }) {
				unread := s.adopt(ctx, from, on, name, had)
				if errors.Is(unread, disk.ErrDamaged) || errors.Is(unread, shelf.ErrOtherBytes) {
					s.Logger.Warn("a salvaged folder's copy of a file is damaged", "id", name.ID)
				} else if unread != nil {
					return unread
				}
			}
			err = cmp.Or(err, unlisted)
		}
	}
	return err
}

func (s *Site) adopt(ctx context.Context, from *shelf.Store, on shelf.Shelf, name shelf.Name, had Edits) error {
	held, err := from.Open(on, name)
	if err != nil {
		return err
	}
	defer held.Close()
	label, note, err := held.Header()
	if err != nil {
		return err
	} else if _, shown, err := s.find(ctx, label.Key, label.ID); err != nil || !shown && on != shelf.Unsent && had.Covers(note.Dot) {
		return err
	}
	defer s.noteUnsent(name)
	return s.Store.Import(held.Stored(label.Ref))
}

// ExportUnsent gives each sound Unsent copy to a backup, in the form that shelf.Store.Import reads.
// Any other file that the site's records showed before this call has reached its keepers, or was never here.
func (s *Site) ExportUnsent(ctx context.Context, add func(name string, size int64, stored io.Reader) error) error {
	for shard := 0; shard < shelf.Shards && s.Store.Used(); shard++ {
		names, err := s.Store.Names(shelf.Unsent, shard)
		for i := 0; i < len(names) && err == nil; i++ {
			if err = s.exportOne(ctx, names[i], add); errors.Is(err, shelf.ErrAbsent) || errors.Is(err, disk.ErrDamaged) {
				err = nil
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Site) exportOne(ctx context.Context, name shelf.Name, add func(string, int64, io.Reader) error) error {
	held, err := s.Store.Open(shelf.Unsent, name)
	if err != nil {
		return err
	}
	defer held.Close()
	task := s.task()
	label, err := s.check(ctx, shelf.Unsent, name, func(ctx context.Context, _ int) { task.Yield(ctx) })
	if err != nil {
		return err
	}
	return add(name.String(), shelf.StoredSize(label.Ref), held.Stored(label.Ref))
}
