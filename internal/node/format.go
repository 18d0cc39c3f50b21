package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/vfs"
)

// FormatStatus gives the format of all that a member sends and stores.
type FormatStatus struct {
	InUse int `json:"in_use"`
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
		return (&folder{opts: &opts, nodeState: state, lastOld: &last}).checkOwner()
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
func (n *Node) migrateAtStart(ctx context.Context) error {
	const reportGap = 5 * time.Second
	log, began, reported := n.opts.Logger, time.Now(), time.Now()
	log.Info("migrating the data folder from release 1.x; it is safe to stop")
	records, err := migrateFolder(ctx, n.opts, func(records, entries int64) {
		if time.Since(reported) >= reportGap {
			log.Info("migrating", "records", records, "of_about", entries)
			reported = time.Now()
		}
	})
	if err == nil {
		log.Info("migrated; remove the old folder once the cluster has caught up", "records", records,
			"took", time.Since(began).Round(time.Millisecond), "old", n.folder.path(migrate.OldDir))
	}
	return err
}

// convertedDir is the folder, inside the data folder, in which a salvage converts folders of release 1.x.
const convertedDir = "converted"

// oldFolder is setAsideFolder for a folder of release 1.x. Its one source is a scratch store, which has its logs' edits too.
func (n *Node) oldFolder(ctx context.Context, name string, old folder, observer salvage.Observer) (_ []salvage.Source, lock io.Closer, err error) {
	files := n.opts.FS
	state, _ := nodestate.Load(files, old.path()) // release 1.0 made no owner file, and named the cluster only here
	names, _ := files.List(old.path())            // which the caller has just listed
	owner := ownerIn(names, n.opts.Identity.Cluster())
	if owner == 0 && state.Get().Cluster != n.opts.Identity.Cluster() {
		return nil, nil, refuseSalvage("nothing in %s names this cluster", name)
	} else if lock, err = takeLock(files, old.path()); err != nil {
		return nil, nil, refuseSalvage("%w", err)
	}
	var generation uint64
	for _, s := range n.roster().Salvages() {
		if s.Salvage == 0 { // so a migration declared it
			generation = s.Generation
		}
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	scratch := n.folder.path(convertedDir, rand.Text())
	converted, err := migrate.Scratch(ctx, files, old.path(), scratch, generation, func(_, _ int64) {
		if err := observer.Progress(salvage.Progress{Step: salvage.StepReading}); err != nil {
			stop(err)
		}
	})
	if refusal, refused := errors.AsType[*migrate.Refusal](err); refused {
		err = refuseSalvage("%s cannot be read: %w; release 1.1 can still recover its log", name, refusal.Why)
	}
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return []salvage.Source{{
		Name: name, Member: cmp.Or(owner, converted.Member), Forked: converted.Forked, Unsure: converted.Suspect,
		Beyond: converted.Beyond,
		Store:  files.PathJoin(scratch, replica.StoreDir), Log: files.PathJoin(scratch, replica.LogDir), Dictionaries: old.path(replica.DictionariesDir),
	}}, lock, nil
}
