package db

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/wal"
)

// A source is a log that is in use, or one that is too damaged for that.
type source interface {
	After(position uint64) iter.Seq2[wal.Entry, error]
	Head() uint64
}

// eachBatch visits those that can be read after a position. It returns the last position that cannot, or else the given one.
func eachBatch(log source, position uint64, visit func(position uint64, b *Batch) error) (lastLost uint64, _ error) {
	head := log.Head()
	lastLost = position
	for entry, err := range log.After(position) {
		if err != nil {
			return 0, fmt.Errorf("read the log: %w", err)
		}
		b, err := parseBatch(entry.Note)
		if err != nil {
			continue
		} else if entry.Position > position+1 {
			lastLost = entry.Position - 1
		}
		position = entry.Position
		if err := visit(position, b); err != nil {
			return 0, err
		}
	}
	if position < head {
		return head, nil
	}
	return lastLost, nil
}

// findCheckpoint returns the position from which a log's batches give every kept key its value, or zero if there is none.
func findCheckpoint(log source) (uint64, error) {
	checkpoint := uint64(1) // an empty DB needs none
	lastLost, err := eachBatch(log, 0, func(_ uint64, b *Batch) error {
		if b.Len() == 0 && checkpoint == 1 { // format 1 logged no more than this of an ingest
			checkpoint = 0
		}
		for _, e := range b.entries {
			if bytes.Equal(e.Key, checkpointKey) {
				checkpoint = codec.NewReader(e.Value).Uint()
			}
		}
		return nil
	})
	if lastLost >= checkpoint {
		return 0, err
	}
	return checkpoint, err
}

// restore applies the batches that the tree lacks, and mends its kept keys.
func (d *DB) restore(log source) error {
	if len(d.Tree.Metadata()) == 0 && log.Head() > 0 { // the tree is new, and no log has what was ingested
		checkpoint, err := findCheckpoint(log)
		if d.noteLoss(OthersLost); err != nil {
			return err
		} else if checkpoint == 0 {
			d.noteLoss(KeptLost)
		} else {
			d.skipTo(checkpoint-1, OthersLost)
		}
	}
	_, err := eachBatch(log, d.Position(), func(position uint64, b *Batch) error {
		d.skipTo(position-1, KeptLost)
		return d.reapply(b.entries, position)
	})
	if err != nil {
		return err
	}
	d.skipTo(log.Head(), KeptLost)
	mended := false
	for err = d.measureKept(); err == nil && d.KeptDamaged(); err = d.measureKept() {
		if err := d.mend(log); err != nil {
			return err
		}
		mended = true
	}
	checkpoint, checkpointErr := d.Tree.Get(checkpointKey)
	d.checkpoint.Store(codec.NewReader(checkpoint).Uint())
	return errors.Join(err, checkpointErr, d.finishIngest(mended))
}

// skipTo passes over any batches up to a position that have not been applied, at some cost.
func (d *DB) skipTo(position uint64, cost Loss) {
	d.applying.Lock()
	defer d.applying.Unlock()
	if d.applied.position < position {
		d.applied = progress{position, max(d.applied.loss, cost), d.applied.raised}
	}
}

// reapply applies entries that are already in the log. It waits for flushes to catch up, unless the disk has no room for them.
func (d *DB) reapply(entries []sstable.Entry, position uint64) error {
	d.applying.Lock()
	flush := d.apply(entries, position)
	if d.applying.Unlock(); flush <= 1 {
		return nil
	}
	roomy, cancel := d.Volume.UnlessFull(d.ctx)
	defer cancel()
	if err := d.Tree.Await(roomy, flush-1); !disk.NoSpace(context.Cause(roomy)) {
		return err
	}
	return nil
}

func (d *DB) kept(key []byte) bool { return bytes.Compare(key, d.opts.KeptBelow) < 0 }

// KeptDamaged reports whether some kept keys cannot be read. The next Lock mends them.
func (d *DB) KeptDamaged() bool {
	holes := d.Tree.Holes()
	return len(holes) > 0 && d.kept(holes[0].From)
}

// mend ends the holes among the kept keys, with their values in the log. Nothing may be committed meanwhile.
// If the log has no whole checkpoint, it makes do with what is left in both places, and notes any loss.
func (d *DB) mend(log source) error {
	holes := slices.DeleteFunc(slices.Clone(d.Tree.Holes()), func(h lsm.Hole) bool { return !d.kept(h.From) })
	sound := func(e sstable.Entry) bool {
		i, found := slices.BinarySearchFunc(holes, e.Key, func(h lsm.Hole, key []byte) int { return bytes.Compare(h.From, key) })
		return !found && (i == 0 || bytes.Compare(e.Key, holes[i-1].To) >= 0)
	}
	checkpoint, err := findCheckpoint(log)
	// An older table may have a key whose deletion was in the damaged block, and came before the checkpoint.
	for i := 0; i < len(holes) && err == nil && checkpoint > 0 && log.Head() >= d.Position(); i++ {
		err = d.eachLeft(holes[i].Range, func(key, _ []byte) error {
			return d.reapply([]sstable.Entry{{Key: bytes.Clone(key), Whole: true}}, d.Position())
		})
	}
	if err != nil {
		return err
	}
	lastLost, err := eachBatch(log, max(checkpoint, 1)-1, func(_ uint64, b *Batch) error {
		return d.reapply(slices.DeleteFunc(b.entries, sound), d.Position())
	})
	if err = errors.Join(err, d.reapply(d.unloggedChanges(), d.Position())); err != nil {
		return err
	} else if lastLost >= checkpoint && !d.opts.Refilled(d, holes) {
		d.noteLoss(KeptLost)
	}
	if err := d.EndHoles(lsm.Range{From: []byte{}, To: d.opts.KeptBelow}, holes); err != lsm.ErrMoreDamage { // which the caller goes on to mend
		return err
	}
	return nil
}

// EndHoles is the tree's Mend, for keys that have been given their values. It begins the flush that makes this durable.
func (d *DB) EndHoles(keys lsm.Range, known []lsm.Hole) error {
	err := d.Tree.Mend(keys, nil, known)
	if err == nil && len(known) > 0 {
		d.freeze()
	}
	return err
}

// Left is the tree's Get, but for a key in a hole it returns any value that can still be read. That may not be the latest.
func (d *DB) Left(key []byte) ([]byte, error) {
	value, err := d.Tree.Get(key)
	if !errors.As(err, new(*lsm.HoleError)) {
		return value, err
	}
	walkErr := d.eachLeft(lsm.Range{From: key, To: append(slices.Clip(key), 0)}, func(_, left []byte) error {
		value, err = bytes.Clone(left), nil
		return nil
	})
	return value, errors.Join(err, walkErr)
}

// eachLeft visits what can be read of some keys. The tree notes any damage that it meets.
func (d *DB) eachLeft(keys lsm.Range, visit func(key, value []byte) error) error {
	walk := d.Tree.Walk()
	defer walk.Close()
	walk.Lenient = true
	for walk.Seek(keys.From, keys.To); walk.Valid(); walk.Next() {
		if err := visit(walk.Key(), walk.Value()); err != nil {
			return err
		}
		keys.From = append(bytes.Clone(walk.Key()), 0)
	}
	if errors.Is(walk.Err(), lsm.ErrMoreDamage) { // in a table that a new walk will not meet
		return d.eachLeft(keys, visit)
	}
	return walk.Err()
}
