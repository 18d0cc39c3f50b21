package db

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/semaphore"

	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

// The folders of a DB, inside its own.
const (
	LogDir   = "log"
	StoreDir = "store"
	loadDir  = "load"
	// damagedLogDir is where a log goes on its way out. It stays until there is a new log, so that no crash looks like a lost one.
	damagedLogDir = "damaged-log"
	// damagedStoreDir has the last tree that could not be opened. It stays only if the log could not make up for it.
	damagedStoreDir = "damaged-store"
)

// Options says where a DB is and how it behaves.
type Options struct {
	FS       vfs.FS
	Dir      string
	LogLimit int64
	// ReadOnly changes no file, and repairs damage in memory. Only View then works.
	ReadOnly bool
	// Tree has the options that give the keys their meaning, and MemtableBytes. Open sets the rest.
	Tree lsm.Options
	// KeptBelow is the fence that ends the kept keys, which are always on the disk twice. No key may begin with a zero byte.
	KeptBelow []byte
	// Counted has the kept keys that CountedBytes measures. None of them may expire.
	Counted lsm.Range
	// Refilled reports whether Left has every value that is needed in some holes. It is asked only of a mend from part of a log.
	Refilled func(d *DB, holes []lsm.Hole) bool
}

// Open opens or makes the DB in opts.Dir. Damage does not stop it: Loss says what could not be repaired.
func Open(opts Options) (*DB, error) {
	d := &DB{opts: opts, opened: make(chan struct{}), writing: signal.NewMutex(), readers: semaphore.NewWeighted(allReaders), users: semaphore.NewWeighted(allReaders)}
	d.ctx, d.stop = context.WithCancelCause(context.Background())
	d.Volume = disk.NewVolume(d.ctx, opts.FS, opts.Dir)
	if err := d.openTree(); err != nil {
		d.stop(err)
		return nil, fmt.Errorf("open the store: %w", err)
	} else if err := d.recover(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *DB) path(name string) string { return d.opts.FS.PathJoin(d.opts.Dir, name) }

func (d *DB) exists(name string) bool { return disk.Exists(d.opts.FS, d.path(name)) }

// openTree begins an empty tree in place of one that has no sound manifest.
func (d *DB) openTree() (err error) {
	tree := d.opts.Tree
	tree.FS, tree.Dir, tree.ReadOnly = d.Volume, d.path(StoreDir), d.opts.ReadOnly
	tree.OnFailure, tree.BeforeFlushed = d.stop, d.syncBeforeFlush
	if d.Tree, err = lsm.Open(tree); !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	if d.opts.ReadOnly {
		tree.Dir += "-none"
	} else if err := d.moveAside(StoreDir, damagedStoreDir); err != nil {
		return err
	}
	d.Tree, err = lsm.Open(tree)
	return err
}

func (d *DB) discard(name string) error { return disk.Discard(d.Volume, d.path(name)) }

func (d *DB) moveAside(name, aside string) error {
	if err := d.discard(aside); err != nil {
		return err
	}
	return errors.Join(d.Volume.Rename(d.path(name), d.path(aside)), disk.SyncDir(d.Volume, d.opts.Dir))
}

// recover brings the tree up to the end of the log, and replaces a log that cannot go on from there.
// A crash at any step only makes the next start do it again.
func (d *DB) recover() (err error) {
	if d.applied, err = parseProgress(d.Tree.Metadata()); err != nil {
		return err
	} else if d.applied.position > 0 && !d.exists(LogDir) && !d.exists(damagedLogDir) {
		d.noteLoss(KeptLost)
		if err := d.Flush(d.ctx); err != nil { // before a new log hides that
			return err
		}
	}
	if err = d.openLog(); err == nil {
		err = d.restore(d.log)
	} else if errors.Is(err, disk.ErrDamaged) {
		err = d.replaceLog()
	}
	if err != nil || d.opts.ReadOnly {
		return err
	}
	d.Volume.ReserveFor(func(room int64) int64 { return d.log.Unwritten() + d.Tree.RoomNeeded(room) })
	if d.trimLog(0); d.Loss() == OthersLost {
		err = d.discard(damagedStoreDir)
	}
	return errors.Join(err, d.discard(damagedLogDir))
}

// openLog fails with disk.ErrDamaged if the log cannot take the tree's next batch.
func (d *DB) openLog() error {
	log, err := wal.Open(wal.Options{
		FS: d.Volume, Dir: d.path(LogDir), Member: origin.Member(), Limit: d.opts.LogLimit, Memory: d.opts.Tree.MemtableBytes / 4,
		Format: format.At(format.Previous), // its entries are notes, which packing would not shorten
		First:  d.Position() + 1, ReadOnly: d.opts.ReadOnly, Stored: d.stored, Spare: d.spares, OnFailure: d.stop,
	})
	if err != nil {
		return err
	} else if log.Head() < d.Position() {
		return errors.Join(fmt.Errorf("the log ends before the store: %w", disk.ErrDamaged), log.Close())
	}
	d.log = log
	close(d.opened)
	return nil
}

// replaceLog makes the tree durable with all that can be read of a log, and begins a new one.
func (d *DB) replaceLog() error {
	old, err := wal.OpenQuarantined(d.Volume, d.path(LogDir), origin.Member())
	if err != nil {
		return err
	} else if old.BothEndsLost() || old.Head() < d.Position() {
		d.noteLoss(KeptLost)
	}
	if err := d.restore(old); err != nil || d.opts.ReadOnly {
		return err
	} else if err := d.Flush(d.ctx); err != nil {
		return err
	} else if err := d.moveAside(LogDir, damagedLogDir); err != nil {
		return err
	}
	return d.openLog()
}

// syncBeforeFlush keeps the tree from becoming durable ahead of the log.
func (d *DB) syncBeforeFlush() error {
	select {
	case <-d.opened:
		return d.log.Sync(d.ctx, d.log.Head())
	default:
		return nil // the log is about to be replaced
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
