package db

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

// formatVersion begins the tree's metadata, and covers all that an edge stores.
const formatVersion = 1

// The folders of a DB, inside its own.
const (
	LogDir   = "log"
	StoreDir = "store"
	loadDir  = "load"
	// damagedLogDir is where a log goes on its way out, so that no crash leaves half of it in use.
	damagedLogDir = "damaged-log"
)

// Options says where a DB is and how it behaves.
type Options struct {
	FS       vfs.FS
	Dir      string
	LogLimit int64
	// ReadOnly changes no file. Only View then works.
	ReadOnly bool
	// Tree has the options that give the keys their meaning, and MemtableBytes. Open sets the rest.
	Tree lsm.Options
	// Recovered is given the batch that ends a recovery from a damaged log, and the position that
	// the tree had without the log. Of the later batches, only the Own ones have been applied.
	Recovered func(b *Batch, intact uint64)
}

// Open opens or makes the DB in opts.Dir.
func Open(opts Options) (_ *DB, err error) {
	d := &DB{opts: opts, opened: make(chan struct{}), writing: signal.NewMutex(), readers: semaphore.NewWeighted(allReaders), users: semaphore.NewWeighted(allReaders)}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.Volume = disk.NewVolume(d.ctx, opts.FS, opts.Dir)
	tree := opts.Tree
	tree.FS, tree.Dir, tree.ReadOnly = d.Volume, d.path(StoreDir), opts.ReadOnly
	tree.MustExist = opts.ReadOnly || wal.Exists(opts.FS, d.path(LogDir))
	tree.OnFailure, tree.BeforeFlushed = d.stop, d.syncBeforeFlush
	if d.Tree, err = lsm.Open(tree); err != nil {
		d.stop(err)
		return nil, fmt.Errorf("open the store: %w", err)
	}
	if d.applied, err = parseProgress(d.Tree.Metadata()); err == nil {
		err = d.openLog()
	}
	if errors.Is(err, disk.ErrDamaged) && d.log == nil {
		err = d.recoverOwn(err)
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *DB) path(name string) string { return d.opts.FS.PathJoin(d.opts.Dir, name) }

func parseProgress(metadata []byte) (progress, error) {
	if len(metadata) == 0 {
		return progress{}, nil
	} else if metadata[0] != formatVersion {
		return progress{}, fmt.Errorf("the store has format %d, and this version reads only %d", metadata[0], formatVersion)
	}
	r := codec.NewReader(metadata[1:])
	return progress{r.Uint(), r.Uint()}, r.Done()
}

// syncBeforeFlush keeps the tree from becoming durable ahead of the log.
func (d *DB) syncBeforeFlush() error {
	select {
	case <-d.opened:
		return d.log.Sync(d.ctx, d.log.Head())
	default:
		return nil // recoverOwn is about to replace the log
	}
}

// stored is wal.Options.Stored.
func (d *DB) stored(flush bool) (uint64, error) {
	if flush {
		if err := d.Flush(d.ctx); err != nil {
			return 0, err
		}
	}
	p, err := parseProgress(d.Tree.Metadata())
	return p.position, err
}

// openLog opens the log, and applies the batches that the tree lacks.
func (d *DB) openLog() (err error) {
	d.log, err = wal.Open(wal.Options{
		FS: d.Volume, Dir: d.path(LogDir), Member: ownOrigin.Member(), Limit: d.opts.LogLimit, Memory: d.opts.Tree.MemtableBytes / 4,
		First: d.applied.position + 1, ReadOnly: d.opts.ReadOnly, Stored: d.stored, OnFailure: d.stop,
	})
	if err != nil {
		return err
	}
	close(d.opened)
	for cursor := d.log.From(d.applied.position + 1); cursor.Position() <= d.log.Head(); {
		entries, err := cursor.Next()
		for i := 0; i < len(entries) && err == nil; i++ {
			err = d.replay(entries[i])
		}
		if err != nil {
			return fmt.Errorf("replay the log: %w", err)
		}
	}
	return nil
}

func (d *DB) replay(entry wal.Entry) error {
	b, err := parseBatch(entry.Note) // which a Lost entry lacks
	if err != nil {
		return err
	}
	b.Own = entry.First.Origin == ownOrigin
	d.applying.Lock()
	defer d.applying.Unlock()
	d.apply(b)
	return nil
}

// recoverOwn applies the Own batches of a log that cannot be opened, from whichever copy has each, and begins a new log.
// The other batches can be had again from a parent. It fails if an Own batch is in neither copy, unless the DB is only to be read.
func (d *DB) recoverOwn(damage error) error {
	old, err := wal.OpenQuarantined(d.Volume, d.path(LogDir), ownOrigin.Member())
	if err != nil {
		return errors.Join(damage, err)
	}
	all, own := new(Batch), d.applied.own // one batch, so that no flush has part of the recovery
	for entry, err := range old.Entries() {
		if err != nil {
			return errors.Join(damage, err)
		} else if entry.First.Origin != ownOrigin || entry.First.Counter != own+1 {
			continue
		}
		b, err := parseBatch(entry.Note)
		if err != nil {
			return err
		}
		all.entries, own = append(all.entries, b.entries...), own+1
	}
	if d.opts.ReadOnly {
		d.Tree.Apply(all.entries)
		return nil
	} else if old.EndUnknown || old.Last[ownOrigin] > own {
		return fmt.Errorf("both copies of some writes may be lost: %w", damage)
	}
	d.opts.Recovered(all, d.applied.position)
	d.Tree.Apply(all.entries)
	d.applied = progress{d.applied.position + 1<<32, own} // beyond any position that the log held
	aside := d.path(damagedLogDir)
	if err := errors.Join(d.Flush(d.ctx), disk.RemoveAll(d.Volume, aside)); err != nil {
		return err
	} else if err := errors.Join(d.Volume.Rename(d.path(LogDir), aside), disk.SyncDir(d.Volume, d.opts.Dir)); err != nil {
		return err
	} else if err := disk.RemoveAll(d.Volume, aside); err != nil {
		return err
	}
	return d.openLog()
}
