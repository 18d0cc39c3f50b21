package lsm

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

// A change is a step from one version to the next.
type change struct {
	partitions func(current []partition) []partition // is given a copy
	metadata   []byte                                // nil keeps the current one
	holes      []Hole                                // that come with it
	revise     func(Hole) Hole                       // if not nil, gives the others new notes
	durable    func()                                // if not nil, is called before readers see it
	flushed    bool                                  // the oldest frozen memtable is in the new version
}

// install makes a change durable, and then shows it to readers. After an error
// nobody knows which version the disk holds, so the tree stops.
func (t *Tree) install(c change) error {
	t.installing.Lock()
	defer t.installing.Unlock()
	return installLocked(t, c)
}

// installLocked is install for a caller that holds installing.
func installLocked(t *Tree, c change) error {
	old := t.current
	partitions := c.partitions(slices.Clone(old.partitions))
	next := t.newVersion(partitions, historyAfter(t, old.flushHistory, c.metadata, partitions))
	t.mu.RLock()
	known, flushed := t.damage, t.flushed
	if t.mu.RUnlock(); c.flushed {
		flushed++
	}
	err := context.Cause(t.ctx)
	if next.sequence = old.sequence + 1; err == nil {
		err = next.manifest(known.revised(c.revise), flushed, c.holes).save(t.opts.FS, t.opts.Dir)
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
		t.frozen, t.flushed = slices.Delete(t.frozen, 0, 1), t.flushed+1
	}
	t.damage = t.damage.revised(c.revise)
	unused := t.settleDamage(c.holes)
	for id := range old.files {
		if _, kept := t.damage.lost[id]; next.files[id] == nil && !kept && !slices.Contains(unused, id) {
			unused = append(unused, id)
		}
	}
	t.mu.Unlock()
	err = t.remove(unused)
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
		if err := t.opts.FS.Remove(t.opts.path(tableName(id))); err != nil && !errors.Is(err, fs.ErrNotExist) {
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

// Ingest lays tables over what has been flushed, adds holes and replaces the metadata, in one
// durable step. The tables are linked, and so must be on the tree's file system.
// The memtables must be empty, and stay so meanwhile.
func (t *Tree) Ingest(paths []string, metadata []byte, holes ...Hole) error {
	return ingest(t, paths, change{metadata: metadata, holes: holes})
}

// Rewrite is Ingest for tables that give older entries a new form. The holes are revised in the same step.
func Rewrite(t *Tree, paths []string, metadata []byte, revise func(Hole) Hole) error {
	return ingest(t, paths, change{metadata: metadata, revise: revise})
}

func ingest(t *Tree, paths []string, c change) error {
	out := output{tree: t, seqNum: t.opts.seqNum(c.metadata), plain: true}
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
	c.partitions, c.durable = over(out.tables), t.opts.BeforeIngested
	return t.install(c)
}

// Checkpoint makes dir a tree that holds what has been flushed. Its tables are
// links, so it is quick, and it outlives a restart. It is written through files,
// which must be a view of the tree's own file system.
func (t *Tree) Checkpoint(ctx context.Context, files vfs.FS, dir string) error {
	if err := t.checkTails(); err != nil {
		return err
	}
	if err := t.installing.LockContext(ctx); err != nil { // no table is removed meanwhile
		return err
	}
	defer t.installing.Unlock()
	if err := disk.MakeDir(files, dir); err != nil {
		return err
	}
	t.mu.RLock()
	known, flushed := t.damage.finalized(nil), t.flushed
	t.mu.RUnlock()
	for id := range t.current.named(known) {
		if err := vfs.LinkOrCopy(files, t.opts.path(tableName(id)), files.PathJoin(dir, tableName(id))); err != nil {
			return err
		}
	}
	return t.current.manifest(known, flushed, nil).save(files, dir)
}

// named returns the tables that v's manifest would name.
func (v *version) named(known *damage) map[uint64]*file {
	files := map[uint64]*file{}
	for _, p := range v.partitions {
		for _, table := range known.remaining(&p) {
			files[table.file.id] = table.file
		}
	}
	return files
}

// checkTails keeps a checkpoint from losing the whole of a table that the tree can still read.
func (t *Tree) checkTails() (err error) {
	v, known := t.useKnown()
	defer v.release()
	var buf []byte
	for _, f := range v.named(known.finalized(nil)) {
		if buf, err = t.readTail(f, buf); err != nil {
			break
		}
	}
	return err
}
