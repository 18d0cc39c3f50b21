package db

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

// A checkpoint logs every kept key again, a batch at a time, among the owner's batches. From its first position on, the
// log's own stream is a second copy of those keys, and earlier files are dropped. So a key that stays pins no garbage.

// checkpointKey has the first position of the last checkpoint that was finished.
var checkpointKey = []byte("\x00checkpoint")

const (
	// keyOverheadBytes is more than the log or a table adds to a key and its value.
	keyOverheadBytes = 16
	// checkpointBatchBytes keeps writers waiting briefly.
	checkpointBatchBytes = 64 << 10
	// fullSlackBytes is too little garbage to be worth rewriting, even on a full disk.
	fullSlackBytes = 64 << 10
)

// A Writer commits a batch that fill makes under Lock. The owner supplies it, since the owner must know of every position.
type Writer func(ctx context.Context, fill func(*Batch) error) error

// spares is wal.Options.Spare.
func (d *DB) spares(last causal.Clock) bool { return last[origin] >= d.checkpoint.Load() }

// trimLog drops the own stream before the checkpoint, and the window up to a position. Watches have the rest while there is room.
func (d *DB) trimLog(window uint64) {
	if checkpoint := d.checkpoint.Load(); checkpoint > 0 {
		d.log.KeepAfter(window)
		d.log.Trim(causal.Clock{origin: checkpoint - 1, format1Origins[0]: math.MaxUint64, format1Origins[1]: math.MaxUint64}, true)
	}
}

// KeptBytes returns about what one copy of the kept keys takes.
func (d *DB) KeptBytes() int64 { return d.keptBytes.Load() }

// CountedBytes is KeptBytes for the keys in Options.Counted.
func (d *DB) CountedBytes() int64 { return d.countedBytes.Load() }

// count notes that a kept key has grown by some bytes.
func (d *DB) count(key string, grown int64) {
	d.keptBytes.Store(max(0, d.keptBytes.Load()+grown))
	if string(d.opts.Counted.From) <= key && key < string(d.opts.Counted.To) {
		d.countedBytes.Add(grown)
	}
}

// bytesOf returns what a key adds to a checkpoint.
func (d *DB) bytesOf(key, value []byte) int64 {
	if len(value) == 0 || d.opts.Tree.Expired != nil && d.opts.Tree.Expired(key) {
		return 0
	}
	return int64(len(key) + len(value) + keyOverheadBytes)
}

// measureKept reads and counts the kept keys, at a start.
func (d *DB) measureKept() error {
	d.keptBytes.Store(0)
	d.countedBytes.Store(0)
	return d.eachLeft(lsm.Range{To: d.opts.KeptBelow}, func(key, value []byte) error {
		d.count(string(key), d.bytesOf(key, value))
		return nil
	})
}

// countGrowth counts some entries, which have yet to be applied.
func (d *DB) countGrowth(entries []sstable.Entry) {
	values := map[string][]byte{}
	for _, e := range entries {
		if d.kept(e.Key) {
			values[string(e.Key)] = e.Value
		}
	}
	for key, value := range values {
		old, _ := d.Tree.Get([]byte(key)) // after damage the count is too high, until the next checkpoint
		d.count(key, d.bytesOf([]byte(key), value)-d.bytesOf([]byte(key), old))
	}
}

// Scrub reads both copies of the kept keys. The next Lock mends the tree's, and the next Reclaim replaces the log's.
func (d *DB) Scrub(ctx context.Context) error {
	d.Tree.UncacheBelow(d.opts.KeptBelow)
	if err := d.eachLeft(lsm.Range{To: d.opts.KeptBelow}, func(_, _ []byte) error { return ctx.Err() }); err != nil {
		return err
	}
	next, synced := d.checkpoint.Load(), d.log.Synced()
	for entry, err := range d.log.OwnAfter(max(next, 1) - 1) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		} else if entry.Position != next {
			break
		}
		next++
	}
	d.checkpointDue = next <= synced
	return nil
}

// Reclaim gives back the room of kept keys that have been deleted, once that is half of either copy.
// If the disk is full, or the owner wants room, the log that only watches need goes too, and so does the other keys' garbage.
// It must not run beside another Reclaim, Scrub or Purge.
func (d *DB) Reclaim(ctx context.Context, write Writer, roomWanted bool) error {
	full, slack := d.Volume.Full() || roomWanted, d.opts.LogLimit/8
	if full {
		slack, d.windowDropped = fullSlackBytes, max(d.checkpoint.Load(), 1)-1
		d.trimLog(d.windowDropped)
		if d.Tree.Unflushed() > 0 && !d.Volume.Spent() { // a few bytes of deletes may free many
			if err := d.Flush(ctx); err != nil && !errors.Is(err, ErrFull) {
				return err
			}
		}
		d.Tree.FreeRoom()
	}
	wasteful := func(size int64) bool { return size > 2*d.keptBytes.Load()+slack }
	if checkpoint := d.checkpoint.Load(); checkpoint == 0 || d.checkpointDue || wasteful(d.log.OwnBytesAfter(checkpoint-1)) {
		if err := d.takeCheckpoint(ctx, write, full); err != nil && !errors.Is(err, ErrFull) {
			return err
		}
	}
	if !wasteful(d.Tree.SizeBelow(d.opts.KeptBelow)) || d.Volume.Spent() {
		return nil
	} else if err := d.Flush(ctx); err != nil {
		return err
	}
	return d.Tree.CompactBelow(ctx, d.opts.KeptBelow)
}

// Purge rewrites the tree and drops the log so far, so that no file holds what has been deleted.
func (d *DB) Purge(ctx context.Context, write Writer) error {
	if err := d.takeCheckpoint(ctx, write, true); err != nil {
		return err
	}
	return d.Tree.Compact(ctx)
}

// Checkpoint puts every batch so far in the tree's tables, and returns a position up to which only watches need the log.
// It must not run beside a Reclaim, a Scrub or a Purge.
func (d *DB) Checkpoint(ctx context.Context, write Writer) (position uint64, _ error) {
	if err := d.takeCheckpoint(ctx, write, false); err != nil {
		return 0, err
	}
	return d.checkpoint.Load() - 1, nil
}

// DropWindow drops the log up to a position from Checkpoint. A watch that has yet to read that far is reset.
func (d *DB) DropWindow(position uint64) {
	d.windowDropped = max(d.windowDropped, position)
	d.trimLog(d.windowDropped)
}

// takeCheckpoint does not begin one that would not fit, since half a checkpoint frees nothing.
func (d *DB) takeCheckpoint(ctx context.Context, write Writer, dropWindow bool) error {
	kept := d.keptBytes.Load()
	if disk.RoomFor(d.Volume, disk.Frees) < kept+min(kept, d.opts.LogLimit)+fullSlackBytes {
		return ErrFull
	}
	var first uint64
	var copied int64
	err := write(ctx, func(*Batch) error {
		first, kept = d.Position()+1, d.keptBytes.Load()
		return errors.Join(d.Sync(ctx, first-1), d.log.Roll())
	})
	for from := []byte{}; from != nil && err == nil; {
		err = write(ctx, func(b *Batch) (err error) {
			var size int64
			from, size, err = d.copySome(b, from)
			copied += size
			return err
		})
	}
	if err == nil {
		err = d.Flush(ctx) // so that a program which takes no checkpoints refuses the folder before it has one
	}
	if err == nil {
		err = write(ctx, func(b *Batch) error {
			b.Put(checkpointKey, codec.AppendUint(nil, first))
			now := d.keptBytes.Load()
			d.keptBytes.Store(min(now, copied+max(0, now-kept))) // which leaves out the keys that have expired
			return nil
		})
	}
	if err == nil {
		err = d.Sync(ctx, d.Position())
	}
	if err != nil {
		return fmt.Errorf("copy the outbox to the log: %w", err)
	}
	d.checkpoint.Store(first)
	if d.checkpointDue = false; dropWindow {
		d.windowDropped = first - 1
	}
	d.trimLog(d.windowDropped)
	return nil
}

// copySome fills a batch with the kept keys from one on, and returns the next, or nil. It needs Lock.
func (d *DB) copySome(b *Batch, from []byte) (next []byte, size int64, _ error) {
	walk := d.Tree.Walk()
	defer walk.Close()
	b.unchanged = true
	for walk.Seek(from, d.opts.KeptBelow); walk.Valid(); walk.Next() {
		if size >= checkpointBatchBytes {
			return bytes.Clone(walk.Key()), size, nil
		} else if n := d.bytesOf(walk.Key(), walk.Value()); n > 0 {
			b.Put(bytes.Clone(walk.Key()), bytes.Clone(walk.Value()))
			size += n
		}
	}
	return nil, size, walk.Err()
}
