package lsm

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/sstable"
)

// A file is a table of the tree's. It is closed when no version has it, and no Long.
type file struct {
	*sstable.Table
	id       uint64
	seqNum   uint64 // its blocks' ages count back from this
	versions atomic.Int32
}

func (f *file) span() span {
	from, to := f.Bounds()
	return span{from, to}
}

// A virtualTable is a part of an SSTable that one partition uses. It is the whole table
// unless the partition's bounds have changed since that was begun.
type virtualTable struct {
	file *file
	span
	bytes int64
}

func newVirtualTable(f *file, s span) virtualTable {
	return virtualTable{f, s, max(1, f.BytesBefore(s.to)-f.BytesBefore(s.from))}
}

// A partition is a span of keys that is compacted on its own. It never changes.
type partition struct {
	span
	tables []virtualTable // oldest first
	// A virtual table is in L0 if it lies over an older one, or has a filter, which takes
	// memory. The others are the base.
	baseBytes, l0Bytes int64
	l0Tables           int
	// fileBytes counts its tables whole, since one that it shares with a neighbour is freed only when both have been rewritten.
	fileBytes int64
}

// with returns p with whatever it spans of some newer virtual tables.
func (p partition) with(tables ...virtualTable) partition {
	p.tables = slices.Clip(p.tables)
	for _, added := range tables {
		if !added.overlaps(p.span) {
			continue
		}
		if s := added.within(p.span); !bytes.Equal(s.from, added.from) || !bytes.Equal(s.to, added.to) {
			added = newVirtualTable(added.file, s)
		}
		if added.file.Filtered() || slices.ContainsFunc(p.tables, func(older virtualTable) bool { return older.overlaps(added.span) }) {
			p.l0Bytes, p.l0Tables = p.l0Bytes+added.bytes, p.l0Tables+1
		} else {
			p.baseBytes += added.bytes
		}
		p.tables, p.fileBytes = append(p.tables, added), p.fileBytes+added.file.Size()
	}
	return p
}

func (p *partition) bytes() int64 { return p.baseBytes + p.l0Bytes }

// A version is the tables at one moment, and the metadata that describes them.
type version struct {
	tree       *Tree
	partitions []partition // in order, and spanning every key
	cuts       []cut
	flushHistory
	sequence uint64 // of its manifest
	files    map[uint64]*file
	users    atomic.Int32

	fileBytes, baseBytes, l0Bytes int64
	depth                         int // the most virtual tables in a partition
	l0Tables                      int
}

// newVersion returns a version with one user.
func (t *Tree) newVersion(partitions []partition, cuts []cut, history flushHistory) *version {
	v := &version{tree: t, partitions: partitions, flushHistory: history, files: map[uint64]*file{}}
	v.cuts = cutsInUse(cuts, partitions)
	v.users.Store(1)
	for _, p := range partitions {
		v.baseBytes, v.l0Bytes, v.depth = v.baseBytes+p.baseBytes, v.l0Bytes+p.l0Bytes, max(v.depth, len(p.tables))
		v.l0Tables += p.l0Tables
		for _, table := range p.tables {
			if f := table.file; v.files[f.id] == nil {
				v.files[f.id], v.fileBytes = f, v.fileBytes+f.Size()
				f.versions.Add(1)
			}
		}
	}
	return v
}

// release leaves the closing of tables to the background. Closing one that has been
// removed frees its pages and blocks, which takes milliseconds, and there may be a hundred.
func (v *version) release() {
	if v.users.Add(-1) > 0 {
		return
	}
	var unused []*file
	for _, f := range v.files {
		if f.versions.Add(-1) == 0 {
			unused = append(unused, f)
		}
	}
	if len(unused) > 0 {
		v.tree.closers.Go(func() { closeAll(v.tree.ctx, unused) })
	}
}

// releaseFiles ends one use of each of some files.
func releaseFiles(files []*file) {
	for _, f := range files {
		if f.versions.Add(-1) == 0 {
			_ = f.Close() // it was only read
		}
	}
}

func closeAll(ctx context.Context, files []*file) {
	var task budget.Task
	for _, f := range files {
		if task.Due() {
			task.Rest(ctx, restMax) // the log's syncs wait for the file system too
		}
		_ = f.Close() // it was only read
	}
}

func (v *version) partitionOf(key []byte) *partition {
	return &v.partitions[sort.Search(len(v.partitions), func(i int) bool { return isBelow(key, v.partitions[i].to) })]
}

// find adds key's entries to s.
func (v *version) find(key []byte, s *stack, cursor *sstable.Cursor, known *damage) error {
	hash, tables := new(sstable.HashOf(key)), v.partitionOf(key).tables
	for i := 0; i < len(tables) && !s.whole; i++ {
		tables[i].file.Prefetch(hash)
	}
	lastCut := lastCutAt(key, v.cuts)
	mayHold := func(p *virtualTable) bool { return p.file.MayHold(hash) && p.holds(key) && p.file.id > lastCut }
	var watch coldWatch
	for i := len(tables) - 1; i >= 0 && !s.whole; i-- {
		p := &tables[i]
		if !mayHold(p) {
			continue
		}
		watch.begin()
		cursor.Lost = known.lost[p.file.id]
		e, err := cursor.Find(p.file.Table, key)
		if err != nil {
			return v.tree.holeFrom(p.file, err)
		} else if e != nil {
			s.pushStored(v.tree, p.file, cursor)
		}
		if !s.whole && watch.firstCold() {
			for older := range i {
				if mayHold(&tables[older]) {
					tables[older].file.ReadAheadAt(key)
				}
			}
		}
	}
	return nil
}
