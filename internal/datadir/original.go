package datadir

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// A migration or a restore begins an empty log, and the store may have edits that no other member has. A repair
// cannot do without those, so the store as it was then is kept as their second copy. See journal/unlogged-edits.md.

// restoredDir is the copy of a store that was restored. One of release 1.x is in migrate.OldDir instead.
const restoredDir = "restored"

func openToRead(files vfs.FS, dir string) (*store.Store, error) {
	return store.Open(store.Options{FS: files, Dir: dir, Memory: 8 << 20, MustExist: true, ReadOnly: true})
}

// unstableIn returns the last edits of a store that were not stable.
func unstableIn(files vfs.FS, dir string) (causal.Clock, error) {
	s, err := openToRead(files, dir)
	if err != nil {
		return nil, err
	}
	progress := s.Progress()
	return progress.Clock.Beyond(progress.Watermark), s.Close()
}

// keepRestored copies a store that has just been restored, unless all its edits are stable, or the disk has no room.
func keepRestored(files vfs.FS, dataDir string) error {
	from, to := files.PathJoin(dataDir, replica.StoreDir), files.PathJoin(dataDir, restoredDir)
	unstable, err := unstableIn(files, from)
	if err != nil || len(unstable) == 0 {
		return err
	}
	if err = copyTree(files, from, to); disk.NoSpace(err) {
		return disk.RemoveAll(files, to)
	}
	return err
}

// ReleaseRestored removes the copy of a restored store once its edits are stable, or its room is needed,
// unless a repair is under way. It is due in each round.
func (f *Folder) ReleaseRestored(r *replica.Replica) {
	files, dir := f.opts.FS, f.path(restoredDir)
	if f.readOnly || r.Damage().Any() || !disk.Exists(files, dir) {
		return
	}
	var err error
	if f.restored == nil {
		f.restored, err = unstableIn(files, dir)
	}
	stable := r.Origins().With(r.Watermark())
	needed := slices.ContainsFunc(f.restored.Entries(), func(d causal.Dot) bool { return !stable.Covers(d) })
	if r.Volume().Full() || errors.Is(err, disk.ErrDamaged) || err == nil && !needed {
		_ = disk.RemoveAll(files, dir) // or the next round does
	}
}

// An Original has a replica's records as they were before its log began. One goroutine at a time may use it.
type Original struct {
	replica  *replica.Replica
	migrated migrate.Original
}

// OriginalOf returns a replica's, which may have nothing.
func OriginalOf(r *replica.Replica) *Original {
	return &Original{r, migrate.Original{FS: disk.Impatient(r.Volume()), Dir: r.Path(migrate.OldDir)}}
}

// View is a repair.Options.Original.
func (o *Original) View(ctx context.Context, ranges []store.Range, lacking causal.Clock, scratch string, use func(*store.View) error) error {
	files, dir := o.migrated.FS, o.replica.Path(restoredDir)
	if !disk.Exists(files, dir) {
		return o.migrated.View(ctx, ranges, lacking, o.replica.Roster().Epoch().Generation, scratch, use)
	}
	restored, err := openToRead(files, dir)
	if err != nil {
		return err
	}
	return errors.Join(restored.View(ctx, use), restored.Close())
}
