package lsm

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A change is a step from one version to the next.
type change struct {
	partitions func(current []partition) []partition // is given a copy
	note       []byte                                // nil keeps the current one
	flushed    bool                                  // the oldest frozen memtable is in the new version
}

// install makes a change durable, and then shows it to readers. After an error
// nobody knows which version the disk holds, so the tree stops.
func (t *Tree) install(c change) error {
	t.installing <- struct{}{}
	defer func() { <-t.installing }()
	old := t.current
	next := t.newVersion(c.partitions(slices.Clone(old.partitions)), t.annalsAfter(old.annals, c.note))
	err := context.Cause(t.ctx)
	if err == nil {
		err = next.save(t.opts.FS, t.opts.Dir)
	}
	if err != nil {
		next.release()
		return t.fail(err)
	}
	t.mu.Lock()
	t.epoch++
	if t.current = next; c.flushed {
		t.frozen, t.flushed = slices.Delete(t.frozen, 0, 1), t.flushed+1
	}
	t.mu.Unlock()
	err = t.removeUnused(old, next)
	t.installed.Send()
	t.toCompact.Send()
	old.release()
	if err != nil {
		return t.fail(err)
	}
	return nil
}

// removeUnused durably removes old's tables that next lacks. Readers keep them open.
func (t *Tree) removeUnused(old, next *version) (err error) {
	removed := false
	for id := range old.files {
		if next.files[id] == nil {
			removed, err = true, errors.Join(err, t.opts.FS.Remove(t.path(tableName(id))))
		}
	}
	if err != nil || !removed {
		return err
	}
	return disk.SyncDir(t.opts.FS, t.opts.Dir)
}

// over returns a change's way of laying pieces over all that is there.
func over(pieces []piece) func([]partition) []partition {
	return func(partitions []partition) []partition {
		for i, p := range partitions {
			partitions[i] = p.with(pieces...)
		}
		return partitions
	}
}

// Ingest lays tables over what has been flushed, and replaces the note, in one
// durable step. The tables are linked, and so must be on the tree's file system.
// The memtables must be empty, and stay so meanwhile.
func (t *Tree) Ingest(paths []string, note []byte) error {
	out := output{tree: t, tally: t.tally(note)}
	for _, path := range paths {
		id := out.newID()
		err := vfs.LinkOrCopy(t.opts.FS, path, t.path(tableName(id)))
		if err == nil {
			err = out.open(id)
		}
		if err != nil {
			out.discard()
			return err
		}
	}
	return t.install(change{partitions: over(out.pieces), note: note})
}

// Checkpoint makes dir a tree that holds what has been flushed. Its tables are
// links, so it is quick, and it outlives a restart. It is written through files,
// which must be a view of the tree's own file system.
func (t *Tree) Checkpoint(ctx context.Context, files vfs.FS, dir string) error {
	select {
	case t.installing <- struct{}{}: // no table is removed meanwhile
		defer func() { <-t.installing }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	for id := range t.current.files {
		if err := vfs.LinkOrCopy(files, t.path(tableName(id)), files.PathJoin(dir, tableName(id))); err != nil {
			return err
		}
	}
	return t.current.save(files, dir)
}
