package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/budget"
)

// ErrUnkept says that an archive's folder has files which no erasure can reach.
var ErrUnkept = errors.New("archive/ is not purged")

var errBehind = errors.New("the archive has yet to write all that came before an erasure")

// Erase takes the values that some erasures choose out of this member's archive, if it is one.
func (s *Service) Erase(ctx context.Context, erasures []folder.Erasure) error {
	err := s.withKeeper(ctx, func(ctx context.Context, k *keeper) error {
		if slices.ContainsFunc(erasures, k.lags) {
			return errBehind
		} else if err := k.flushNow(ctx); err != nil {
			return err
		}
		return k.folder.Erase(ctx, erasures, k.task(budget.Compaction))
	})
	if errors.Is(err, errNotAnArchive) && !slices.Contains(s.Declaration().Members, s.self) {
		return nil
	}
	return err
}

// lags reports whether an erased value may yet come from the log, or be on its way into a base.
func (k *keeper) lags(e folder.Erasure) bool {
	followed, bases := k.followed.Load(), k.folder.Bases()
	if followed == nil || len(k.replica.Origins().With(followed.clock).Lacking(e.Clock)) > 0 {
		return true
	}
	unfinished := func(base *folder.File) bool { return !base.Base.Whole && !base.Base.Clock.CoversAll(e.Clock) }
	return k.copying.Load() > 0 && slices.ContainsFunc(bases, unfinished)
}

// Holds reports whether this member's archive has a value that an erasure chooses. With an error it cannot tell.
func (s *Service) Holds(ctx context.Context, e folder.Erasure) (holds bool, _ error) {
	err := s.withKeeper(ctx, func(ctx context.Context, k *keeper) (err error) {
		if k.lags(e) {
			return errBehind
		}
		holds, err = k.folder.Holds(ctx, e)
		return err
	})
	switch {
	case errors.Is(err, folder.ErrUnreadable):
		return false, fmt.Errorf("%w, since %w: delete those", ErrUnkept, err)
	case !errors.Is(err, errNotAnArchive) || slices.Contains(s.Declaration().Members, s.self):
		return holds, err
	case s.hasFolder():
		return false, fmt.Errorf("%w, since this member is no longer an archive: delete it", ErrUnkept)
	}
	return false, nil
}

// Taken is a count that changes whenever this member's archive has fetched some older edits.
func (s *Service) Taken() uint64 {
	if k, _ := s.keeperNow(); k != nil {
		return k.folder.Taken()
	}
	return 0
}
