package datadir

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/storage/disk"
)

// A salvage works in these folders inside the data folder: it sorts logs in one, and converts folders of release 1.x in the other.
const scratchDir, convertedDir = "sorting", "converted"

func refuseSalvage(format string, args ...any) error {
	return fmt.Errorf("%w: %w", salvage.ErrRefused, fmt.Errorf(format, args...))
}

// Salvage runs a salvage of some data folders that are beside this one, and of the logs and stores that this one has set aside.
// It fills in the options that say where files are.
func (f *Folder) Salvage(ctx context.Context, names []string, members *roster.Roster, opts salvage.Options) (_ salvage.Report, err error) {
	if err := f.removeScratch(); err != nil { // as a crash has left it
		return salvage.Report{}, err
	}
	defer func() { err = errors.Join(err, f.removeScratch()) }()
	opts.FS, opts.Scratch = f.opts.FS, f.path(scratchDir)
	for _, name := range names {
		sources, lock, err := f.setAsideFolder(ctx, name, members, opts.Observer)
		if err != nil {
			return salvage.Report{}, err
		}
		defer lock.Close()
		opts.Sources = append(opts.Sources, sources...)
	}
	own := salvage.Source{Name: filepath.Base(f.opts.Dir), Member: f.opts.Identity.Self().ID, Forked: f.nodeState.Get().Forked}
	if opts.Sources = append(opts.Sources, f.setAsideParts(own)...); len(opts.Sources) == 0 {
		return salvage.Report{}, refuseSalvage("no folder is named, and this member has set no log or store aside")
	}
	return salvage.Run(ctx, opts)
}

func (f *Folder) removeScratch() error {
	return errors.Join(disk.RemoveAll(f.opts.FS, f.path(scratchDir)), disk.RemoveAll(f.opts.FS, f.path(convertedDir)))
}

// setAsideFolder checks and locks a data folder that is beside this member's, and returns its parts.
func (f *Folder) setAsideFolder(ctx context.Context, name string, members *roster.Roster, observer salvage.Observer) (_ []salvage.Source, lock io.Closer, err error) {
	files, opts := f.opts.FS, f.opts
	parent := files.PathDir(f.path())
	if !filepath.IsLocal(name) {
		return nil, nil, refuseSalvage("%q is not a name within the member's folder, beside its data: move it there", name)
	}
	opts.Dir = files.PathJoin(parent, name)
	old := &Folder{opts: opts}
	names, err := files.List(opts.Dir)
	switch {
	case old.path() == f.path():
		return nil, nil, refuseSalvage("%s is in use: stop the member, rename that folder, and start it again", name)
	case err != nil:
		return nil, nil, refuseSalvage("the member looks for %s in its own folder, beside its data: %w", name, err)
	case !slices.Contains(names, replica.StoreDir) && !slices.Contains(names, replica.LogDir):
		return nil, nil, refuseSalvage("%s is no data folder: it has neither a store nor a log", name)
	}
	if found, _ := migrate.FormatOf(files, opts.Dir); found != 0 && found < format.Previous { // lockFolder meets any error
		return f.oldFolder(ctx, name, old, members, observer)
	} else if found == format.Current {
		if err := f.format.Require("a salvage of " + name); err != nil {
			return nil, nil, err
		}
	}
	source := salvage.Source{
		Name: name, Store: old.path(replica.StoreDir), Log: old.path(replica.LogDir),
		Dictionaries: old.path(replica.DictionariesDir), OldLog: f.oldLog(old.path(migrate.OldDir)),
	}
	if source.Member = ownerIn(names, f.opts.Identity.Cluster()); source.Member == 0 {
		return nil, nil, refuseSalvage("%s has no owner file that names this cluster", name)
	}
	if lock, err = lockFolder(files, opts.Dir); err != nil {
		return nil, nil, refuseSalvage("%w", err)
	}
	if state, err := nodestate.Load(files, opts.Dir); err == nil { // without it, hashes still show a fork
		source.Forked = state.Get().Forked
	}
	return append([]salvage.Source{source}, old.setAsideParts(source)...), lock, nil
}

// oldLog returns a salvage.Source.OldLog that reads a folder of release 1.x, if there is one.
func (f *Folder) oldLog(dir string) func(causal.DotSet, func(*causal.Batch)) error {
	return func(wanted causal.DotSet, visit func(*causal.Batch)) error {
		return migrate.Batches(f.opts.FS, dir, wanted, visit)
	}
}

// setAsideParts returns the logs and stores that a data folder has set aside, and its escrows.
// Each is a source of its own, since it may be of another life than the store.
func (f *Folder) setAsideParts(in salvage.Source) (sources []salvage.Source) {
	for _, name := range f.quarantined(quarantinedLogPrefix) {
		sources = append(sources, salvage.Source{
			Name: filepath.Join(in.Name, name), Within: in.Name, Member: in.Member, Forked: in.Forked,
			Log: f.path(name), Dictionaries: f.path(replica.DictionariesDir),
		})
	}
	for _, name := range f.quarantined(quarantinedStorePrefix) {
		sources = append(sources, salvage.Source{
			Name: filepath.Join(in.Name, name), Member: in.Member, Forked: in.Forked,
			Store: f.path(name), Dictionaries: f.path(replica.DictionariesDir),
		})
	}
	escrows, _, _ := replica.ReadEscrows(f.opts.FS, f.opts.Dir) // reading its store meets the same trouble
	for _, e := range escrows {
		sources = append(sources, salvage.Source{
			Name: filepath.Join(in.Name, e.Name), Member: in.Member, Forked: in.Forked, Suspect: e.ToSalvage(),
			Crossed: e.Crossed,
			Store:   f.path(e.Name), Dictionaries: f.path(replica.DictionariesDir),
		})
	}
	return sources
}

// oldFolder is setAsideFolder for a folder of release 1.x. Its one source is a scratch store, which has its logs' edits too.
func (f *Folder) oldFolder(ctx context.Context, name string, old *Folder, members *roster.Roster, observer salvage.Observer) (_ []salvage.Source, lock io.Closer, err error) {
	files := f.opts.FS
	state, _ := nodestate.Load(files, old.path()) // release 1.0 made no owner file, and named the cluster only here
	names, _ := files.List(old.path())            // which the caller has just listed
	owner := ownerIn(names, f.opts.Identity.Cluster())
	if owner == 0 && state.Get().Cluster != f.opts.Identity.Cluster() {
		return nil, nil, refuseSalvage("nothing in %s names this cluster", name)
	} else if lock, err = takeLock(files, old.path()); err != nil {
		return nil, nil, refuseSalvage("%w", err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	scratch := f.path(convertedDir, rand.Text())
	converted, err := migrate.Scratch(ctx, files, old.path(), scratch, salvage.MigratedWith(members), func(_, _ int64) {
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
		Beyond: converted.Beyond, Converted: true, OldLog: f.oldLog(old.path()),
		Store: files.PathJoin(scratch, replica.StoreDir), Log: files.PathJoin(scratch, replica.LogDir), Dictionaries: old.path(replica.DictionariesDir),
	}}, lock, nil
}
