package datadir

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

func takeLock(files vfs.FS, dir string) (io.Closer, error) {
	if err := disk.MakeDir(files, dir); err != nil && !(disk.Exists(files, dir) && disk.Unwritable(files, dir, err)) {
		return nil, err
	}
	lock, err := disk.Lock(files, files.PathJoin(dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is it in use by another process? %w", dir, err)
	}
	return lock, nil
}

// lockFolder takes a data folder for this process, unless it is of another format.
func lockFolder(files vfs.FS, dir string) (io.Closer, error) {
	lock, old, err := lockAnyFolder(files, dir)
	if old {
		return nil, errors.Join(fmt.Errorf("%s is from release 1.x: run depot migrate first", dir), lock.Close())
	}
	return lock, err
}

// lockAnyFolder also takes a folder that must be migrated, and reports whether it is one.
func lockAnyFolder(files vfs.FS, dir string) (lock io.Closer, old bool, err error) {
	if _, err := migrate.Needed(files, dir); err != nil { // before the lock's file is made
		return nil, false, fmt.Errorf("open %s: %w", dir, err)
	} else if lock, err = takeLock(files, dir); err != nil {
		return nil, false, err
	} else if old, err = migrate.Needed(files, dir); err != nil {
		return nil, false, errors.Join(err, lock.Close())
	}
	return lock, old, nil
}

// Migrate brings a stopped member's data folder to this release's format, as a start would. It returns how many records it converted.
func Migrate(ctx context.Context, dataDir string, id *identity.Identity, progress migrate.Progress) (records int64, err error) {
	lock, old, err := lockAnyFolder(vfs.Default, dataDir)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	if !old {
		return 0, nil
	}
	return migrateFolder(ctx, Options{FS: vfs.Default, Dir: dataDir, Identity: id}, progress)
}

// migrateFolder needs the folder's lock. It leaves another member's folder as it is.
func migrateFolder(ctx context.Context, opts Options, progress migrate.Progress) (int64, error) {
	checkOwner := func(last causal.Origin) error {
		state, _ := nodestate.Load(opts.FS, opts.Dir) // without one, the folder's names and its store still say whose it is
		f := &Folder{opts: opts, nodeState: state, lastOld: &last}
		return f.checkOwner()
	}
	records, err := migrate.Folder(ctx, migrate.Options{
		FS: opts.FS, Dir: opts.Dir, Member: opts.Identity.Self().ID, CheckOwner: checkOwner, Progress: progress,
	})
	if err != nil && !errors.Is(err, ErrForeignFolder) {
		err = fmt.Errorf("migrate %s: %w", opts.Dir, err)
	}
	return records, err
}

// migrateAtStart is migrateFolder, with its progress in the log.
func (f *Folder) migrateAtStart(ctx context.Context) error {
	const reportGap = 5 * time.Second
	log, began, reported := f.opts.Logger, time.Now(), time.Now()
	log.Info("migrating the data folder from release 1.x; it is safe to stop")
	records, err := migrateFolder(ctx, f.opts, func(records, entries int64) {
		if time.Since(reported) >= reportGap {
			log.Info("migrating", "records", records, "of_about", entries)
			reported = time.Now()
		}
	})
	if err == nil {
		log.Info("migrated; remove the old folder once the cluster has caught up", "records", records,
			"took", time.Since(began).Round(time.Millisecond), "old", f.path(migrate.OldDir))
	}
	return err
}
