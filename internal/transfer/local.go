package transfer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// localDir is where a local delta is staged, inside the replica's folder.
	localDir = "stage-local"
	// installingFile is in that folder from just before the install until the log has the install's entry.
	installingFile = "installing"
	// spareFile is the Spare, while it is written there.
	spareFile = "spare"
)

// A localDelta is a state delta that this member makes of its own edits, when they are too many for one batch and must
// still show all at once. They get an origin of their own and enter no log. So every other member can only take them
// by a state delta too, which it installs in one step.
type localDelta struct {
	eng   *engine.Engine
	files vfs.FS // which do not wait for room
	// batch is the last edit, as a batch of one. Its hash vouches for all the edits before it.
	batch causal.Batch

	spare          *sstable.Writer
	tables, queues []string
	table          *store.Table
	queue          []byte // the table's tombstones
	chunkBytes     int

	// change is what has yet to be written of the edits of key.
	key            string
	change         causal.Change
	uncheckedBytes int // since the disk was last found to have room
}

// InstallLocal makes any number of edits in one atomic step, unless check refuses that between two other edits.
// They come in key order with their values decoded, and all but the first of a key only add a version.
// Delivery and writes go on meanwhile. One call may run at a time.
func (t *Transfers) InstallLocal(ctx context.Context, edits iter.Seq2[causal.Edit, error], check func() error) (err error) {
	eng := t.eng
	if err := eng.Enter(); err != nil {
		return err
	}
	defer eng.Leave()
	if eng.Volume().Full() {
		return engine.ErrDiskFull
	}
	arrived, encoder := eng.Gaps(), t.dictionaries.Values().Encoder() // the origin must be drawn after the gaps are counted
	origin := engine.DrawOrigin(eng.Options().Member)
	d := &localDelta{eng: eng, files: disk.Impatient(eng.Volume())}
	d.batch = causal.Batch{First: causal.Dot{Origin: origin}, Time: eng.Options().EditTime(), Hash: causal.FirstLink(origin)}
	defer func() {
		if disk.NoSpace(err) {
			err = engine.ErrDiskFull
		}
		err = errors.Join(err, d.discard())
	}()
	if err := disk.MakeDir(d.files, eng.Path(localDir)); err != nil {
		return err
	}
	if d.spare, err = sstable.Create(d.files, eng.Path(localDir, spareFile), lsm.BaseStyle); err != nil {
		return err
	}
	for e, err := range edits {
		if err != nil {
			return err
		} else if !e.Tombstone || e.Value != nil {
			e.Value = encoder.Append(nil, e.Value)
		}
		if err := d.add(e); err != nil {
			return err
		}
	}
	if d.table == nil {
		return nil
	} else if err := errors.Join(d.table.Change(d.key, d.change), d.closeChunk()); err != nil {
		return err
	}
	defer func() {
		if eng.Context().Err() == nil { // or only a start can tell whether the edits were installed
			err = errors.Join(err, t.adoptSpare(d.batch.First))
		}
	}()
	if err := d.finishSpare(t.sparePath(d.batch.First)); err != nil {
		return err
	} else if err := disk.WriteFile(d.files, eng.Path(localDir, installingFile), nil); err != nil {
		return err
	}
	return eng.Install(ctx, engine.Staged{
		Tables: d.tables, Scratch: eng.Path(localDir, "retired"), Tombstones: queuedTombstones(eng, d.queues),
		Sender: store.Progress{
			Clock: causal.Clock{origin: d.batch.First.Counter}, Hashes: store.Hashes{origin: d.batch.Hash},
			Lives: causal.Lives{origin: {First: d.batch.Time, Last: causal.Ended}},
		},
		Own: &engine.OwnEdits{Arrived: arrived, Check: check},
	})
}

func (d *localDelta) add(e causal.Edit) error {
	d.batch.First.Counter++
	d.batch.Follows, d.batch.Edits = d.batch.Hash, append(d.batch.Edits[:0], e)
	encoded := d.batch.Append(nil)
	d.batch.Hash = causal.HashOf(encoded)
	change := d.batch.Change(0)
	if err := d.spare.Add(spareEntry(e.Key, d.batch.First, change)); err != nil {
		return err
	} else if e.Key == d.key {
		d.change.Adds = append(d.change.Adds, change.Adds...)
	} else if err := d.beginKey(e.Key, change); err != nil {
		return err
	}
	if e.Tombstone {
		d.queue = appendQueued(d.queue, d.batch.First, e.Key)
	}
	d.chunkBytes += len(encoded)
	if d.uncheckedBytes += len(encoded); d.uncheckedBytes < PartBytesMax {
		return nil
	} else if d.uncheckedBytes = 0; d.eng.Volume().Full() {
		return engine.ErrDiskFull
	}
	return d.writeAdds()
}

// beginKey finishes the last key. A table ends only between two keys.
func (d *localDelta) beginKey(key string, change causal.Change) (err error) {
	if d.table != nil {
		err = d.table.Change(d.key, d.change)
	}
	if err == nil && d.chunkBytes >= chunkBytesMax {
		err = d.closeChunk()
	}
	if err == nil && d.table == nil {
		path := d.eng.Path(localDir, fmt.Sprintf("%06d", len(d.tables)))
		d.tables, d.queues = append(d.tables, path+".sst"), append(d.queues, path+".queue")
		d.table, err = store.NewTableOn(d.files, path+".sst")
	}
	d.key, d.change = key, change
	return err
}

// writeAdds writes the key's versions so far, so that a wide record is never whole in memory.
// A table takes a record in dot order, so the removals of higher origins wait for the last version.
func (d *localDelta) writeAdds() error {
	piece, origin := d.change, d.batch.First.Origin
	removes := sort.Search(len(piece.Removes), func(i int) bool { return piece.Removes[i].Origin > origin })
	cuts := sort.Search(len(piece.Cuts), func(i int) bool { return piece.Cuts[i].Dot.Origin > origin })
	d.change = causal.Change{Removes: piece.Removes[removes:], Cuts: piece.Cuts[cuts:]}
	piece.Removes, piece.Cuts = slices.Clip(piece.Removes[:removes]), slices.Clip(piece.Cuts[:cuts])
	return d.table.ChangeSome(d.key, &piece, true)
}

func (d *localDelta) closeChunk() error {
	err := errors.Join(d.table.Close(), disk.Save(d.files, d.queues[len(d.queues)-1], d.queue))
	d.table, d.queue, d.chunkBytes = nil, d.queue[:0], 0
	return err
}

// finishSpare durably puts the spare at a path.
func (d *localDelta) finishSpare(path string) error {
	spare := d.spare
	d.spare = nil
	if err := errors.Join(spare.Add(sstable.Entry{Key: []byte(spareHeaderKey), Value: d.eng.Clock().Append(nil)}), spare.Close()); err != nil {
		return err
	} else if err := d.files.Rename(d.eng.Path(localDir, spareFile), path); err != nil {
		return err
	}
	return disk.SyncDir(d.files, d.eng.Path())
}

// discard removes the files, unless the engine has stopped: only a start can then finish the install.
func (d *localDelta) discard() error {
	if d.table != nil {
		_ = d.table.Close()
	}
	if d.spare != nil {
		d.spare.Abandon()
	}
	if d.eng.Context().Err() != nil {
		return nil
	}
	return disk.RemoveAll(d.eng.Volume(), d.eng.Path(localDir))
}

// recoverLocal removes a local delta that a crash has left. If that may have been installed, it makes the
// install's log entry again. That entry serves for an incoming delta too, which is dropped, and asked for again.
func (t *Transfers) recoverLocal() (finished bool, _ error) {
	eng := t.eng
	if !disk.Exists(eng.Volume(), eng.Path(localDir, installingFile)) {
		return false, disk.RemoveAll(eng.Volume(), eng.Path(localDir))
	}
	drop := func() error { return errors.Join(t.dropStaged(), disk.RemoveAll(eng.Volume(), eng.Path(localDir))) }
	durable, err := eng.FinishInstall(func() { _ = drop() }) // if the folder stays, the next start only resets subscribers again
	if !durable {
		return true, err
	}
	return true, drop()
}
