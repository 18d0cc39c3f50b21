package lsm

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

// booksIn counts the tables that have a book, of those that were flushed and of the others.
func booksIn(tree *Tree) (flushed, compacted int) {
	const formatWithBook = 3 // a table's last byte
	v := tree.useCurrent()
	defer v.release()
	for id, f := range v.files {
		text, _ := disk.ReadFile(tree.opts.FS, tree.path(tableName(id))) // a compaction may have removed it
		if !bytes.HasSuffix(text, []byte{formatWithBook}) {
			continue
		} else if f.Filtered() {
			flushed++
		} else {
			compacted++
		}
	}
	return flushed, compacted
}

// Each run learns its own book, of other words, and must read and rewrite the tables of those before.
func TestTablesWithBooksOutliveCrashes(t *testing.T) {
	const keys, runs = 3000, 3
	bookish := func(files vfs.FS) Options {
		return Options{FS: files, Dir: dir, MemtableBytes: 8 << 20, Fold: concatenate, denseFrom: 1}
	}
	files := disktest.New()
	s := newSubject(t, bookish(files), 1)
	edit := func(run int, whole bool) {
		for n := run; n < keys; n += 1 + s.random.IntN(2) {
			var value []byte
			for range 30 {
				value = strconv.AppendUint(append(value, ' '), rand.NewPCG(uint64(run), s.random.Uint64N(300)).Uint64(), 36)
			}
			if whole {
				delete(s.want, string(key(n)))
			}
			s.want[string(key(n))] += string(value)
			s.Apply([]sstable.Entry{{Key: key(n), Value: value, Whole: whole}})
		}
		s.flush()
	}
	for run := range runs {
		for s.learner.Best() == nil {
			edit(run, true)
		}
		var promised atomic.Uint64
		promised.Store(uint64(len(s.notes) - 1))
		cuts := files.CutEverywhere(&promised, func() {
			edit(run, false)
			promised.Add(1)
			must(t, s.Compact(t.Context()))
			edit(run, false)
			promised.Add(1)
		})
		if flushed, compacted := booksIn(s.Tree); flushed == 0 || compacted == 0 {
			t.Fatalf("run %d has books in %d flushed tables and %d compacted ones", run, flushed, compacted)
		}
		for i := run; i < len(cuts); i += runs {
			tree, err := Open(bookish(cuts[i].Disk))
			if err != nil || noted(tree) < int(cuts[i].Promised) {
				t.Fatalf("cut before %v, with flush %d promised: %v", cuts[i].Before, cuts[i].Promised, err)
			}
			wantAll(t, tree.Walk(), s.notes[noted(tree)])
			tree.Close()
		}
		files = files.Crash(0, 0)
		s.Close()
		s.open(bookish(files))
		s.probe(keys)
	}
	wantAll(t, s.Walk(), s.want)
}
