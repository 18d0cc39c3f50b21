package edge

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"os"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/vfs"
)

// An Outbox is that of a data folder at one moment, as an operator reads it. The edge may be running or not.
type Outbox struct {
	files  vfs.FS
	dir    string
	db     *db.DB
	state  *state
	damage error // of the state, which may then lack some streams
}

// An Entry is one operation of an Outbox.
type Entry struct {
	wire.Op
	Label causal.Dot
	Home  string
	Time  time.Time
	// Pending says that the edge has not seen it made. Otherwise it is kept only until every member has it.
	Pending bool
	// SetAside says that it was in doubt, and is kept in place of being made.
	SetAside bool
}

// ReadOutbox opens the outbox in a data folder, and changes nothing there. It must be closed.
func ReadOutbox(files vfs.FS, dir string) (o *Outbox, err error) {
	if used, err := usedByEdge(files, dir); !used {
		return nil, errors.Join(fmt.Errorf("%s is not the data folder of an edge that has run", dir), err)
	}
	o = &Outbox{files: files, dir: dir}
	opts := db.Options{
		FS: files, Dir: dir, LogLimit: 64 << 20, ReadOnly: true, KeptBelow: overlayTable.all().From, Refilled: outboxRefilled,
		Tree: lsm.Options{MemtableBytes: 4 << 20, Fences: fences, MergeOperator: foldChanges},
	}
	const attempts = 5 // a running edge may replace files between the listing and the reading, which looks like damage
	for attempt := 1; ; attempt++ {
		if o.db, err = db.Open(opts); attempt == attempts || err == nil && o.db.Loss() < db.KeptLost {
			break
		} else if err == nil {
			o.Close()
		}
	}
	if err != nil {
		return nil, err
	}
	if o.state, _, o.damage = loadState(o.db); o.db.Loss() == db.KeptLost || o.state.DamagedAt > 0 {
		o.damage = errors.Join(o.damage, errors.New("every copy of part of the outbox is damaged"), o.state.recount(o.db.Tree))
	}
	return o, nil
}

// Close lets go of the folder's files.
func (o *Outbox) Close() { _ = o.db.Close() } // nothing was written

// Entries yields the operations in the order in which they were written, then those that were set aside, and an error for each that cannot be read.
func (o *Outbox) Entries() iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		outbox := o.state.unsettled()
		for op, err := range operations(o.db.Tree, outbox) {
			if aside, _ := o.db.Tree.Get(asideTable.label(op.label)); aside != nil { // damage there is reported below
				continue
			}
			home := o.state.memberName(outbox[op.label.Origin].home)
			if !yield(Entry{op.Op, op.label, home, time.UnixMilli(op.time), outbox.pending(op.label), false}, err) {
				return
			}
		}
		stop := errors.New("the caller wants no more")
		err := each(o.db.Tree, asideTable.all(), func(key, value []byte) error {
			op, home, err := parseAside(key, bytes.Clone(value))
			if !yield(Entry{op.Op, op.label, o.state.memberName(home), time.UnixMilli(op.time), false, true}, err) {
				return stop
			}
			return nil
		})
		if err == nil {
			err = each(o.db.Tree, lostTable.all(), func(key, _ []byte) error {
				if label := parseLabel(key); !yield(Entry{Label: label}, fmt.Errorf("read operation %s: %w", label, errOperationLost)) {
					return stop
				}
				return nil
			})
		}
		if err = cmp.Or(err, o.damage); err != nil && err != stop {
			yield(Entry{}, err)
		}
	}
}

// Spares counts the operations that Entries leaves out, since every member has had them.
func (o *Outbox) Spares() (count int) {
	for id, last := range o.state.sparesWith(nil) {
		count += int(last - o.state.outbox[id].released)
	}
	return count
}

// EachOrphan visits the writes that the edge has kept since the members lost them.
func (o *Outbox) EachOrphan(visit func(Orphan) error) error {
	return each(o.db.Tree, orphanTable.all(), func(key, value []byte) error {
		orphan, err := parseOrphan(key, value)
		if err != nil {
			return err
		}
		return visit(orphan)
	})
}

// Unblock lets the operations that are in the outbox now be made without waiting for any other edge's. Those in doubt still wait.
func (o *Outbox) Unblock() error { return o.allow(unblockFile) }

// Remake is Unblock, and has those in doubt made too. One that had been made and replaced then shows again.
func (o *Outbox) Remake() error { return o.allow(remakeFile) }

// SetAside has the edge keep, and not make, each operation that is in the outbox now and that its home finds in doubt.
// It also accepts the loss of those that the edge has found damaged, and ends its report of orphans.
func (o *Outbox) SetAside() error {
	return errors.Join(o.allow(asideFile), o.leave(acceptedFile, o.state.lastLoss()))
}

// allow leaves a file, which the edge reads when a home next says that an operation is waiting.
func (o *Outbox) allow(file string) error {
	through := causal.Clock{}
	for id, s := range o.state.outbox {
		through[id] = s.last
	}
	return o.leave(file, through)
}

// leave saves a file for the edge to read.
func (o *Outbox) leave(file string, contents any) error {
	path := o.files.PathJoin(o.dir, file)
	if err := disk.Save(o.files, path, contents); err != nil {
		return err
	}
	_ = os.Chmod(path, 0o644) // the edge may run as another user. Not every file system has modes
	return nil
}

// allowed returns the last of a stream's operations that the operator has allowed in a file, or zero.
func (e *Edge) allowed(file string, id causal.Origin) uint64 {
	var through causal.Clock
	if path := e.path(file); disk.Exists(e.opts.FS, path) {
		if err := disk.Load(e.opts.FS, path, &through); err != nil {
			e.opts.Logger.Error("cannot read what has been unblocked", "error", err)
		}
	}
	return through[id]
}
