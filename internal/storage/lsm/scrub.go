package lsm

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// A Scrub is how far a pass over the tables has come. It leaves out those that are made
// after it began, whose entries a flush or a compaction has just handled.
type Scrub struct {
	Table, LastTable uint64
	Offset           int64
	// uncached says that Table has been dropped from the system's cache. A restart forgets it, and so drops it again.
	uncached bool
}

// Done reports whether the pass is over.
func (s Scrub) Done() bool { return s.Table > s.LastTable }

// BeginScrub starts a pass. It writes both manifests afresh, which is simpler than checking them.
func (t *Tree) BeginScrub() (s Scrub, err error) {
	if !t.opts.ReadOnly {
		err = t.install(change{partitions: over(nil)})
	}
	v := t.useCurrent()
	defer v.release()
	for id := range v.files {
		s.LastTable = max(s.LastTable, id)
	}
	return s, err
}

// Scrub checks about bytesMax more, and returns how many it read. Damage becomes holes, and is no error.
func (t *Tree) Scrub(s *Scrub, bytesMax int64) (read int64, err error) {
	v, d := t.useKnown()
	defer v.release()
	var buf []byte
	for _, id := range slices.Sorted(maps.Keys(v.files)) {
		if id < s.Table || id > s.LastTable {
			continue
		} else if id > s.Table {
			s.Table, s.Offset, s.uncached = id, 0, false
		}
		f := v.files[id]
		if !s.uncached { // whatever is in the cache from now on has just come from the disk
			f.Uncache()
			s.uncached = true
		}
		f.ReadAhead(s.Offset, bytesMax)
		for b := range f.Blocks(s.Offset) {
			if read >= bytesMax {
				return read, nil
			}
			if !slices.Contains(d.lost[id], b.Owner) {
				if buf, err = f.ReadBlock(buf, b); errors.Is(err, disk.ErrDamaged) {
					t.lose(f, err)
				} else if err != nil {
					return read, err
				}
			}
			s.Offset, read = b.Offset+b.Length, read+b.Length
		}
		if buf, err = t.readTail(f, buf); err != nil && !errors.Is(err, disk.ErrDamaged) {
			return read, err
		}
		read += int64(len(buf))
	}
	if !t.opts.ReadOnly && len(t.Holes()) > 0 { // the operator may stop the member now, to give them up
		if err := t.install(change{partitions: over(nil)}); err != nil {
			return read, err
		}
	}
	s.Table, s.Offset = s.LastTable+1, 0
	return read, nil
}

// UncacheBelow drops from the system's cache the tables that have keys below a fence, so that a walk checks the disk.
func (t *Tree) UncacheBelow(fence []byte) {
	v := t.useCurrent()
	defer v.release()
	for _, f := range v.files {
		if isBelow(f.span().from, fence) {
			f.Uncache()
		}
	}
}

// readTail checks that a table could be opened again. If not, it is rewritten while it is still open.
func (t *Tree) readTail(f *file, buf []byte) ([]byte, error) {
	buf, err := f.ReadTail(buf)
	if _, missing := t.opts.FS.Stat(t.opts.path(tableName(f.id))); errors.Is(missing, fs.ErrNotExist) {
		t.installing.Lock() // so that one which has only been compacted away is known to be
		defer t.installing.Unlock()
		t.lose(f, errors.Join(disk.ErrDamaged, missing))
	} else if errors.Is(err, disk.ErrDamaged) {
		t.lose(f, err)
	}
	return buf, err
}

// Export writes a read-only tree's files, each to the writer that next gives. Every block is
// checked on its way, so unless there is an error the copy has no hole.
func (t *Tree) Export(next func(name string, size int64) (io.Writer, error)) error {
	v, d := t.useKnown()
	defer v.release()
	if err := d.holes.refuse(span{}); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(v.files)) {
		w, err := next(tableName(id), v.files[id].Size())
		if err == nil {
			err = t.exportTable(w, v.files[id], d.lost[id])
		}
		if err != nil {
			return err
		}
	}
	data, err := disk.Encode(manifestFormat, v.manifest(d, 0))
	for _, name := range manifestNames {
		var w io.Writer
		if err == nil {
			w, err = next(name, int64(len(data)))
		}
		if err == nil {
			_, err = w.Write(data)
		}
	}
	return err
}

func (t *Tree) exportTable(w io.Writer, f *file, lost []int64) (err error) {
	var buf []byte
	for b := range f.Blocks(0) {
		if slices.Contains(lost, b.Owner) {
			buf = make([]byte, b.Length)
		} else if buf, err = f.ReadBlock(buf, b); err != nil {
			return t.holeFrom(f, err)
		}
		if _, err := w.Write(buf); err != nil {
			return err
		}
	}
	if buf, err = t.readTail(f, buf); err == nil {
		_, err = w.Write(buf)
	}
	return err
}

// holeFrom turns the error of a read of f into a HoleError, if it is one block's.
func (t *Tree) holeFrom(f *file, err error) error {
	if block, isBlock := errors.AsType[*sstable.BlockError](err); isBlock {
		t.lose(f, err)
		return &HoleError{Hole{Range: Range{block.From, block.To}}}
	}
	return err
}
