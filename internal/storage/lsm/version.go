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

// A span is the keys from one up to but not including another. A nil to has no end.
type span struct{ from, to []byte }

func isBelow(key, to []byte) bool { return to == nil || bytes.Compare(key, to) < 0 }

func (s span) holds(key []byte) bool { return bytes.Compare(key, s.from) >= 0 && isBelow(key, s.to) }

func (s span) overlaps(other span) bool {
	return isBelow(s.from, other.to) && isBelow(other.from, s.to)
}

func (s span) within(other span) span {
	if bytes.Compare(other.from, s.from) > 0 {
		s.from = other.from
	}
	if other.to != nil && isBelow(other.to, s.to) {
		s.to = other.to
	}
	return s
}

// without returns the keys of s that are in none of some others, in order. All have an end.
func (s span) without(others []span) (rest []span) {
	for _, other := range union(others) {
		if !other.overlaps(s) {
			continue
		} else if bytes.Compare(s.from, other.from) < 0 {
			rest = append(rest, span{s.from, other.from})
		}
		if s.from = other.to; !isBelow(s.from, s.to) {
			return rest
		}
	}
	return append(rest, s)
}

// A file is a table of the tree's. It is closed when no version has it, and no Long.
type file struct {
	*sstable.Table
	id     uint64
	seqNum uint64 // its blocks' ages count back from this
	merged bool   // by a compaction
	spans  uint64 // if it is merged, and this is not zero: every flush in it is less than so far below its sequence number
	// plain says that it has nothing that was put back, as in a hole, but among the keys that were mended.
	// Without it, the older tables show all that they did before it.
	plain    bool
	mended   []span
	versions atomic.Int32
	// unopened says that the disk would not read its summary. It is empty, and in no version's files. It only keeps
	// the table's place among the others, which says whose changes are the later, for as long as a hole awaits it.
	unopened bool
}

func (f *file) span() span {
	from, to := f.Bounds()
	return span{from, to}
}

// blocksAt returns the keys of f's blocks at some offsets.
func (f *file) blocksAt(offsets []int64) map[int64]span {
	if len(offsets) == 0 || f.unopened {
		return nil
	}
	blocks := map[int64]span{}
	for b := range f.Blocks(0) {
		if b.Offset == b.Owner && slices.Contains(offsets, b.Offset) {
			blocks[b.Offset] = span{bytes.Clone(b.From), bytes.Clone(b.To)}
		}
	}
	return blocks
}

// A virtualTable is a part of an SSTable that one partition uses. It is the whole table
// unless the partition's bounds have changed since that was begun, or damage has cut it.
type virtualTable struct {
	file *file
	span
	bytes int64
}

func newVirtualTable(f *file, s span) virtualTable {
	return virtualTable{f, s, max(1, f.BytesBefore(s.to)-f.BytesBefore(s.from))}
}

// less returns the parts of a virtual table that lie outside some spans.
func (table virtualTable) less(gone []span) (parts []virtualTable) {
	if len(gone) == 0 {
		return []virtualTable{table}
	}
	for _, s := range table.without(gone) {
		parts = append(parts, newVirtualTable(table.file, s))
	}
	return parts
}

// A partition is a span of keys that is compacted on its own. It never changes.
type partition struct {
	span
	tables []virtualTable // oldest first
	// A virtual table is in L0 if it lies over an older one, or has a filter, which takes
	// memory. The others are the base.
	baseBytes, l0Bytes int64
	l0Tables           int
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
		p.tables = append(p.tables, added)
	}
	return p
}

func (p *partition) bytes() int64 { return p.baseBytes + p.l0Bytes }

// A version is the tables at one moment, and the metadata that describes them.
type version struct {
	tree       *Tree
	partitions []partition // in order, and spanning every key
	flushHistory
	sequence uint64 // of its manifest
	files    map[uint64]*file
	users    atomic.Int32

	fileBytes, baseBytes, l0Bytes int64
	depth                         int // the most virtual tables in a partition
}

// newVersion returns a version with one user.
func (t *Tree) newVersion(partitions []partition, history flushHistory) *version {
	v := &version{tree: t, partitions: partitions, flushHistory: history, files: map[uint64]*file{}}
	v.users.Store(1)
	for _, p := range partitions {
		v.baseBytes, v.l0Bytes, v.depth = v.baseBytes+p.baseBytes, v.l0Bytes+p.l0Bytes, max(v.depth, len(p.tables))
		for _, table := range p.tables {
			if f := table.file; v.files[f.id] == nil && !f.unopened {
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
	hash, tables := sstable.HashOf(key), v.partitionOf(key).tables
	for i := len(tables) - 1; i >= 0 && !s.whole; i-- {
		if p := &tables[i]; p.file.MayHold(hash) && p.holds(key) {
			cursor.Lost = known.lost[p.file.id]
			e, err := cursor.Find(p.file.Table, key)
			if err != nil {
				return v.tree.holeFrom(p.file, err)
			} else if e != nil {
				s.pushStored(v.tree, p.file, cursor)
			}
		}
	}
	return nil
}
