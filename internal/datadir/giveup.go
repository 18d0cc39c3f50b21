package datadir

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// ErrNothingToGiveUp refuses to begin a generation in a folder that has no damaged records.
var ErrNothingToGiveUp = errors.New("no record in it is known to be damaged, and no retirement is lost")

// A GivenUp describes the beginning of a generation.
type GivenUp struct {
	Ranges []store.Range
	// Kept names the copy of the data folder as it was, which is beside it.
	Kept string
	// RosterLost says that members and revoked tokens may have been forgotten too.
	RosterLost      bool
	RetirementsLost bool
	// BlocksLost says that the cluster may forget who is shut out, and so accepts no provider's token until its issuer is declared again.
	BlocksLost bool
}

// GiveUp empties the damaged ranges of a member that is stopped, and begins a new generation of the cluster. Every
// other member must then be refilled, and its folder salvaged. A dry run only returns the ranges. It is safe to run
// again after a crash.
func GiveUp(ctx context.Context, opts Options, replicaOpts replica.Options, dryRun bool) (given GivenUp, err error) {
	f := &Folder{opts: opts}
	if !disk.Exists(opts.FS, f.path(replica.StoreDir)) {
		return given, fmt.Errorf("%s has no store", opts.Dir)
	}
	lock, err := lockFolder(opts.FS, opts.Dir)
	if err != nil {
		return given, err
	}
	defer lock.Close()
	if err := f.inspect(); err != nil {
		return given, err
	}
	r, err := replica.Open(f.complete(replicaOpts))
	if err != nil {
		return given, fmt.Errorf("%w; start the member, which deals with that, and stop it again", err)
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	given.Ranges, given.RosterLost, given.BlocksLost = r.Damage().Ranges(), r.Membership().RosterLost(), r.Salvager().BlocksDamaged()
	if given.RetirementsLost = r.Origins().Lost(); len(given.Ranges) == 0 && !given.RetirementsLost {
		return given, fmt.Errorf("%s: %w", opts.Dir, ErrNothingToGiveUp)
	} else if dryRun {
		return given, nil
	}
	if given.Kept, err = f.keepCopy(ctx, r); err != nil {
		return given, fmt.Errorf("keep a copy of %s: %w", opts.Dir, err)
	}
	// No repair may bring back what is given up.
	if err := errors.Join(disk.RemoveAll(opts.FS, f.path(restoredDir)), disk.SyncDir(opts.FS, f.path())); err != nil {
		return given, err
	}
	return given, r.Salvager().GiveUp(ctx, nextGeneration(r.Roster().Epoch().Generation))
}

// nextGeneration counts in the high half. The low half is random, so that two members which give up at once cannot
// link either.
func nextGeneration(last uint64) uint64 { return (last>>32+1)<<32 | uint64(rand.Uint32()) }

// keepCopy makes a copy of all that a salvage reads, under a new name beside the folder. The store's tables are only linked.
func (f *Folder) keepCopy(ctx context.Context, r *replica.Replica) (name string, _ error) {
	files, dir := f.opts.FS, f.path()
	kept := dir + ".damaged"
	for number := 2; disk.Exists(files, kept); number++ {
		kept = fmt.Sprint(dir, ".damaged-", number)
	}
	partial := dir + ".damaged" + disk.TempSuffix
	if err := errors.Join(disk.RemoveAll(files, partial), disk.MakeDir(files, partial)); err != nil {
		return "", err
	} else if err := r.Salvager().Checkpoint(ctx, files.PathJoin(partial, replica.StoreDir)); err != nil {
		return "", err
	} else if err := nameOwner(files, partial, f.opts.Identity); err != nil {
		return "", err
	}
	for _, part := range append(f.quarantined(quarantinedLogPrefix), replica.LogDir, replica.DictionariesDir) {
		if err := copyTree(files, f.path(part), files.PathJoin(partial, part)); err != nil {
			return "", err
		}
	}
	if err := files.Rename(partial, kept); err != nil {
		return "", err
	}
	return filepath.Base(kept), disk.SyncDir(files, files.PathDir(dir))
}

// copyTree durably copies a file or a folder, if there is one.
func copyTree(files vfs.FS, from, to string) error {
	info, err := files.Stat(from)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	} else if !info.IsDir() {
		return vfs.Copy(files, from, to)
	}
	names, err := files.List(from)
	if err = errors.Join(err, disk.MakeDir(files, to)); err != nil {
		return err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err := copyTree(files, files.PathJoin(from, name), files.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return disk.SyncDir(files, to)
}
