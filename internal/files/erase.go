package files

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/disk"
)

// An Erasure chooses the files of some keys whose records a clock covers. The site must have had their deletes.
type Erasure struct {
	// Key is the only one that Has passes, or is empty.
	Key   string
	Has   func(key string) bool
	Clock causal.Clock // with the retired origins
	// Doubtful counts the copies that were left although they may be among those: orphans, and any with no label.
	Doubtful int
}

// Erase durably removes the copies that some erasures choose, without waiting for their collection.
func (s *Site) Erase(ctx context.Context, erasures []Erasure) error {
	had, err := s.Ledger.Delivered(ctx)
	for shard := 0; shard < shelf.Shards && s.Store.Used() && err == nil; shard++ {
		mayHave := func(e Erasure) bool { return e.Key == "" || shelf.NameOf(e.Key, fileref.ID{}).Shard() == shard }
		if slices.ContainsFunc(erasures, mayHave) {
			err = s.eraseShard(ctx, shard, erasures, had)
		}
	}
	return err
}

// eraseShard takes the names of all the shelves twice over, since a copy may be moving from one to another.
func (s *Site) eraseShard(ctx context.Context, shard int, erasures []Erasure, had Edits) error {
	names, task := map[shelf.Name]bool{}, s.task()
	for _, on := range slices.Concat(shelf.All, shelf.All) {
		listed, err := s.Store.Names(on, shard)
		if err != nil {
			return err
		}
		for _, name := range listed {
			names[name] = true
		}
	}
	for name := range names {
		if err := errors.Join(ctx.Err(), s.eraseCopy(ctx, name, erasures, had)); err != nil {
			return err
		}
		task.Yield(ctx)
	}
	return s.Store.SyncShard(shard)
}

func (s *Site) eraseCopy(ctx context.Context, name shelf.Name, erasures []Erasure, had Edits) error {
	on := s.Store.Find(name)
	if on == shelf.Nowhere {
		return nil
	}
	label, note, err := s.Store.Describe(on, name)
	unlabelled := errors.Is(err, disk.ErrDamaged)
	if err != nil && !unlabelled {
		return err
	}
	for i := range erasures {
		e := &erasures[i]
		if unlabelled && (e.Key == "" || shelf.NameOf(e.Key, name.ID) == name) {
			e.Doubtful++
		}
		if unlabelled || !e.Has(label.Key) {
			continue
		}
		switch _, shown, err := s.find(ctx, label.Key, label.ID); {
		case err != nil || shown:
			return err
		case e.Clock.Covers(note.Dot):
			return s.removeUnshown(ctx, name, label)
		case !had.Covers(note.Dot):
			e.Doubtful++
		}
	}
	return nil
}

// removeUnshown looks at the record again once it has the claim, since the file may have been in the midst of its save.
func (s *Site) removeUnshown(ctx context.Context, name shelf.Name, label shelf.Label) error {
	release, free := s.Store.Claims.Try(name.ID)
	if !free {
		return errClaimed
	}
	defer release()
	if _, shown, err := s.find(ctx, label.Key, label.ID); err != nil || shown {
		return err
	}
	for _, on := range shelf.All {
		if err := s.move(name, on, shelf.Nowhere); err != nil && !errors.Is(err, shelf.ErrAbsent) {
			return err
		}
	}
	return nil
}
