package files

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/storage/disk"
)

// A standing is what decides where a copy belongs.
type standing struct {
	shown  bool // a version of its key has its ID
	keeper bool
	pinned bool
	owed   bool // as in a shelf.Note
}

// belongs returns the shelf for a copy that is on another, or on that one.
//
// A copy that others may count on is Kept, Unsent or Deleted. It goes from one of those only to another, so it can leave
// them only by F4, in send, or by F5, in the collector.
func (st standing) belongs(on shelf.Shelf) shelf.Shelf {
	counted := on == shelf.Kept || on == shelf.Unsent || on == shelf.Deleted
	switch {
	case !st.shown && counted:
		return shelf.Deleted
	case !st.shown, on == shelf.Partial && !st.keeper && !st.pinned && !st.owed:
		return shelf.Nowhere
	case on == shelf.Partial:
		return on
	case counted && !(on == shelf.Kept && st.keeper):
		return shelf.Unsent
	}
	return st.atRest()
}

// atRest returns the shelf for a whole copy that nobody is waiting for.
func (st standing) atRest() shelf.Shelf {
	switch {
	case st.keeper:
		return shelf.Kept
	case st.pinned:
		return shelf.Pinned
	}
	return shelf.Cached
}

// A holding is a copy, and what the site's records say of it.
type holding struct {
	on shelf.Shelf
	shelf.Label
	note shelf.Note
	standing
}

// errUnlabelled says that a copy's header is damaged. A sweep mends that, if the site is to hold the file.
var errUnlabelled = errors.New("the header of a copy is damaged")

// place moves a copy to the shelf where it belongs, and returns it as it then is. It needs the file's claim.
func (s *Site) place(ctx context.Context, on shelf.Shelf, name shelf.Name) (h holding, err error) {
	if h.Label, h.note, err = s.Store.Describe(on, name); errors.Is(err, disk.ErrDamaged) {
		return h, errors.Join(errUnlabelled, s.placeUnlabelled(on, name, err))
	} else if err != nil {
		return h, err
	}
	rules, err := s.rules(ctx)
	if err != nil {
		return h, err
	}
	// An edge that has lost a prefix drops its copies as if they had been deleted, unless one may be the last.
	version, shown, err := s.find(ctx, h.Key, h.ID)
	if err != nil && (err != ErrNotHeld || on == shelf.Unsent || on == shelf.Partial && h.note.Owed) {
		return h, err
	}
	h.standing = standing{shown, s.keeps(rules.For(h.Key), h.ID), s.Pins.Has(h.Key), h.note.Owed}
	if revived := h.note.StableAt != 0; shown && (revived || h.note.Dot != version.Dot) {
		h.note.Dot, h.note.StableAt = version.Dot, 0
		if err := s.Store.SetNote(on, name, h.note, revived); err != nil {
			return h, err
		}
	}
	if h.on = h.belongs(on); h.on == on {
		return h, nil
	}
	return h, s.move(name, on, h.on)
}

// move is Store.Move, and tells whoever looks after the two shelves.
func (s *Site) move(name shelf.Name, from, to shelf.Shelf) error {
	err := s.Store.Move(name, from, to)
	s.collector.forget(name)
	s.verified.set(name.ID, 0)
	s.confirmations.forget(name.ID)
	switch to {
	case shelf.Unsent:
		s.outbox.hurry()
	case shelf.Partial:
		s.wants.hurry()
	}
	return err
}

// unlabelledLife is how long a copy with no label is kept, for a keeper to fetch its pieces.
const unlabelledLife = 7 * 24 * time.Hour

func (s *Site) placeUnlabelled(on shelf.Shelf, name shelf.Name, damage error) error {
	if on != shelf.Partial {
		s.damaged(on, name, damage)
	} else if s.Store.Bare(name) { // as a power cut can leave it. If it is still wanted, a sweep makes another
		defer s.changes.sweep.Send()
		return s.move(name, on, shelf.Nowhere)
	} else if at, err := s.Store.ModTime(on, name); err == nil && time.Since(at) > unlabelledLife {
		return s.move(name, on, shelf.Nowhere)
	}
	return nil
}

// damaged takes a copy for one that lacks some pieces. It then vouches for nothing, and its sound pieces still serve.
// If the disk refuses that, whoever next reads the copy finds the damage again.
func (s *Site) damaged(on shelf.Shelf, name shelf.Name, damage error) {
	to := shelf.Partial
	_, note, unlabelled := s.Store.Describe(on, name)
	if on == shelf.Partial || on == shelf.Deleted && unlabelled == nil { // nobody would repair that
		return
	}
	if note.Owed, note.StableAt = on != shelf.Pinned, 0; on == shelf.Cached {
		to = shelf.Nowhere
	} else if s.Store.SetNote(on, name, note, false) == shelf.ErrAbsent {
		return
	}
	if s.move(name, on, to) != nil {
		return
	}
	s.damageFound.Add(1)
	s.Logger.Warn("a copy of a file is damaged, and will be fetched again", "id", name.ID, "error", damage)
	if errors.Is(unlabelled, disk.ErrDamaged) && on != shelf.Cached {
		s.changes.sweep.Send()
	}
}

// errClaimed says that another task is working on a file.
var errClaimed = errors.New("the file is in use")

// tryPlace is place, unless another task has the claim. A copy that has gone meanwhile is no error.
func (s *Site) tryPlace(ctx context.Context, on shelf.Shelf, name shelf.Name) error {
	release, free := s.Store.Claims.Try(name.ID)
	if !free {
		return errClaimed
	}
	defer release()
	if _, err := s.place(ctx, on, name); !errors.Is(err, shelf.ErrAbsent) && !errors.Is(err, errUnlabelled) &&
		err != ErrNotHeld {
		return err
	}
	return nil
}
