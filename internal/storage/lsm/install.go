package lsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A change is a step from one version to the next.
type change struct {
	partitions func(current []partition) []partition // is given a copy
	metadata   []byte                                // nil keeps the current one
	durable    func()                                // if not nil, is called before readers see it
	flushed    bool                                  // the oldest frozen memtable is in the new version
	added      []virtualTable                        // by that flush
	missed     map[int]bool                          // the serials of the holes in which the new tables are known to have no entry
	ingested   bool                                  // it changes keys by no flush
	replaced   []span                                // are cut from the tables up to lastTable, and their holes end
	lastTable  uint64
	unsynced   *disk.Group // if not nil, has new tables that are to be synced beside the manifest
}

// install makes a change durable, and then shows it to readers. After an error
// nobody knows which version the disk holds, so the tree stops.
func (t *Tree) install(c change) error {
	t.installing.Lock()
	defer t.installing.Unlock()
	return t.installLocked(c)
}

// installLocked is install for a caller that holds installing.
func (t *Tree) installLocked(c change) error {
	old := t.current
	cuts := slices.Clip(old.cuts)
	for _, s := range c.replaced {
		cuts = append(cuts, cut{s.exported(), c.lastTable})
	}
	next := t.newVersion(c.partitions(slices.Clone(old.partitions)), cuts, old.after(c.metadata, &t.opts))
	t.mu.RLock()
	known, flushed := t.damage, t.flushed
	if t.mu.RUnlock(); c.flushed {
		flushed++
	}
	err := context.Cause(t.ctx)
	if next.sequence = old.sequence + 1; err == nil {
		err = next.manifest(known.after(c, old, next, flushed), flushed).save(cmp.Or(c.unsynced, disk.NewGroup(t.opts.FS)), t.opts.Dir)
	}
	if err != nil {
		next.release()
		return t.fail(err)
	}
	if c.durable != nil {
		c.durable()
	}
	t.mu.Lock()
	t.epoch++
	if t.current = next; c.flushed {
		t.frozen, t.flushed = slices.Delete(t.frozen, 0, 1), flushed
	}
	before := t.damage // more may have been found meanwhile
	t.damage = before.after(c, old, next, flushed)
	kept := t.damage.tablesKept(next)
	unneeded := t.keepOpen(old, kept)
	t.mu.Unlock()
	releaseFiles(unneeded)
	unused := before.tablesKept(old)
	maps.DeleteFunc(unused, func(id uint64, _ bool) bool { return kept[id] })
	err = t.remove(slices.Sorted(maps.Keys(unused)))
	t.installed.Send()
	t.toCompact.Send()
	old.release()
	if err != nil {
		return t.fail(err)
	}
	return nil
}

// remove durably removes tables. Readers keep them open.
func (t *Tree) remove(ids []uint64) error {
	for _, id := range ids {
		if err := t.opts.FS.Remove(t.opts.path(tableName(id))); err != nil && !errors.Is(err, fs.ErrNotExist) && !disk.BadInode(err) {
			return err
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return disk.SyncDir(t.opts.FS, t.opts.Dir)
}

// over returns a change's way of laying virtual tables over all that is there.
func over(tables []virtualTable) func([]partition) []partition {
	return func(partitions []partition) []partition {
		for i, p := range partitions {
			partitions[i] = p.with(tables...)
		}
		return partitions
	}
}

// Ingest lays tables over what has been flushed, and replaces the metadata, in one
// durable step. The tables are linked, and so must be on the tree's file system.
// The memtables must be empty, and stay so meanwhile.
func (t *Tree) Ingest(paths []string, metadata []byte) error {
	return t.ingest(paths, change{metadata: metadata, ingested: true, durable: t.opts.BeforeIngested})
}

// Replace is Ingest for tables that are all that some ranges should now hold, and have no key outside them.
// It ends the holes there. Every key of the ranges must be in a hole that has left the tree.
func (t *Tree) Replace(ranges []Range, paths []string, metadata []byte) error {
	c := change{metadata: metadata}
	holes := holeList(t.Holes())
	for _, keys := range ranges {
		s := keys.span()
		if !t.opts.replicated(s.from) || len(s.without(holes.overlapping(s).spans())) > 0 {
			return fmt.Errorf("replace the keys from %q to %q, which are not all in holes", s.from, s.to)
		}
		c.replaced = append(c.replaced, s)
	}
	return t.ingest(paths, c)
}

func (t *Tree) ingest(paths []string, c change) error {
	t.installing.Lock() // so that every table of the version that it changes is numbered below its own
	defer t.installing.Unlock()
	c.lastTable = t.lastID.Load()
	out := output{tree: t, seqNum: t.opts.seqNum(c.metadata)}
	for _, path := range paths {
		id := out.newID()
		err := vfs.LinkOrCopy(t.opts.FS, path, t.opts.path(tableName(id)))
		if err == nil {
			err = out.open(id)
		}
		if err != nil {
			out.discard()
			return err
		}
	}
	c.partitions, c.missed = over(out.tables), holeList(t.Holes()).missedBy(out.tables)
	return t.installLocked(c)
}

// Checkpoint makes dir, whose parent must be durable, a tree that holds what has been flushed. Its tables are
// links, so it is quick, and it outlives a restart. It is written through files,
// which must be a view of the tree's own file system. It has the tree's holes, with the tables that were set aside for them.
func (t *Tree) Checkpoint(ctx context.Context, files vfs.FS, dir string) error {
	if err := t.checkTails(); err != nil {
		return err
	}
	if err := t.installing.LockContext(ctx); err != nil { // no table is removed meanwhile
		return err
	}
	defer t.installing.Unlock()
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	t.mu.RLock()
	known, flushed := t.damage, t.flushed
	t.mu.RUnlock()
	for id := range known.tablesKept(t.current) {
		err := vfs.LinkOrCopy(files, t.opts.path(tableName(id)), files.PathJoin(dir, tableName(id)))
		if missing := errors.Is(err, fs.ErrNotExist) && t.current.files[id] == nil; err != nil && !missing { // as its hole says
			return err
		}
	}
	group := disk.NewGroup(files)
	group.AddDir(files.PathDir(dir))
	return t.current.manifest(known, flushed).save(group, dir)
}

// checkTails keeps a checkpoint from losing the whole of a table that the tree can still read.
func (t *Tree) checkTails() (err error) {
	v := t.useCurrent()
	defer v.release()
	var buf []byte
	for _, f := range v.files {
		if buf, err = t.readTail(f, buf); err != nil {
			break
		}
	}
	return err
}
