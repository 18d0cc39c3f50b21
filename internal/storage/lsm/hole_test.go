package lsm

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
)

const damagedKeys = 2000

func (s *subject) tables() (paths []string) {
	names, _ := s.opts.FS.List(dir)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if isTable(name) {
			paths = append(paths, s.opts.path(name))
		}
	}
	return paths
}

// spoil flips a byte of some table, cuts it short or removes it.
func (s *subject) spoil() {
	tables := s.tables()
	path := tables[s.random.IntN(len(tables))]
	if s.random.IntN(8) == 0 {
		must(s.t, s.opts.FS.Remove(path))
		return
	}
	disktest.Rewrite(s.t, s.opts.FS, path, func(data []byte) []byte {
		if len(data) == 0 { // a compaction had just begun it
			return data
		}
		at := s.random.IntN(len(data))
		if data[at] ^= 1; s.random.IntN(8) == 0 {
			return data[:at+1]
		}
		return data
	})
}

// wantRightOrRefused reads every key. Each must be right, or lie in a hole and say so.
func (s *subject) wantRightOrRefused() (refused int) {
	s.t.Helper()
	for n := range damagedKeys {
		value, err := s.Get(key(n))
		if hole, met := errors.AsType[*HoleError](err); met && hole.span().holds(key(n)) {
			refused++
		} else if err != nil || string(value) != s.want[string(key(n))] {
			s.t.Fatalf("%s is %q (%v), want %q", key(n), value, err, s.want[string(key(n))])
		}
	}
	w := s.Walk()
	defer w.Close()
	n := s.random.IntN(damagedKeys)
	for w.Seek(key(n), nil); w.Valid(); w.Next() {
		for ; !bytes.Equal(key(n), w.Key()); n++ {
			if s.want[string(key(n))] != "" {
				s.t.Fatalf("a walk has passed over %s", key(n))
			}
		}
		if n++; string(w.Value()) != s.want[string(w.Key())] {
			s.t.Fatalf("a walk shows %s as %q", w.Key(), w.Value())
		}
	}
	if err := s.probeBackward(damagedKeys); !errors.As(err, new(*HoleError)) {
		must(s.t, err)
	}
	return refused
}

func (s *subject) scrub() {
	pass, err := s.BeginScrub()
	for err == nil && !pass.Done() {
		_, err = s.Scrub(&pass, 8<<10)
	}
	must(s.t, err)
}

// mend ends every hole, with what its keys should hold.
func (s *subject) mend() {
	for known := s.Holes(); len(known) > 0; known = s.Holes() {
		s.mendRange(known[0].Range)
	}
}

// mendRange ends the holes in a range, which is all in holes if it has left the tree.
func (s *subject) mendRange(keys Range) {
	known, left := s.Holes(), s.opts.replicated(keys.From)
	var entries []sstable.Entry
	for n := range damagedKeys {
		if value := s.want[string(key(n))]; keys.span().holds(key(n)) && (value != "" || !left) {
			entries = append(entries, sstable.Entry{Key: key(n), Value: []byte(value), Whole: true})
		}
	}
	if left {
		s.replace(keys, entries)
	} else if err := s.Mend(keys, entries, known); !errors.Is(err, ErrMoreDamage) {
		must(s.t, err)
	}
}

func (s *subject) replace(keys Range, entries []sstable.Entry) {
	must(s.t, disk.MakeDir(s.opts.FS, "/draft"))
	draft := s.NewDraft("/draft")
	must(s.t, errors.Join(draft.Apply(entries), draft.Spill()))
	s.flush()
	must(s.t, s.Replace([]Range{keys}, draft.Paths(), s.metadata()))
	draft.Close()
	must(s.t, disk.RemoveAll(s.opts.FS, "/draft"))
}

func TestDamageCostsItsKeysThroughFlushesCompactionsAndCrashes(t *testing.T) {
	refused := 0
	for seed := range uint64(26) {
		files := disktest.New()
		s := newSubject(t, onCoresIf(seed >= 20, options(files)), seed)
		reopen := func(change func()) {
			s.Close()
			files = files.Crash(0, seed)
			s.opts.FS = files
			change()
			s.open(onCoresIf(seed >= 20, options(files)))
		}
		for range 4 {
			for range 5 {
				s.edit(300, damagedKeys)
				s.flush()
			}
			reopen(s.spoil)
			s.edit(300, damagedKeys)
			if s.flush(); s.random.IntN(2) == 0 {
				must(t, s.Compact(t.Context()))
			}
			refused += s.wantRightOrRefused()
			s.scrub()
			s.mend() // of which the crash undoes some
			reopen(func() {})
			s.wantRightOrRefused()
			s.scrub()
			s.mend()
			s.flush()
			reopen(func() {})
			s.scrub()
			if n := s.wantRightOrRefused(); n > 0 {
				t.Fatalf("%d keys are still refused", n)
			}
		}
	}
	if refused == 0 || refused > 20*4*damagedKeys/2 {
		t.Errorf("%d reads were refused, want some and not most", refused)
	}
}

func TestADamagedTableIsKeptUntilItsHoleIsMended(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	for n := range 900 {
		s.Apply([]sstable.Entry{s.entry(n)})
	}
	s.flush()
	s.Close()
	spoilt := s.tables()[0]
	disktest.Flip(t, files, spoilt, 100)
	for range 2 {
		s.open(options(files))
		must(t, s.Compact(t.Context()))
		if s.Close(); !disk.Exists(files, spoilt) || len(s.Holes()) != 1 {
			t.Fatalf("the holes are %v, and the tables %s", s.Holes(), s.tables())
		}
	}
	s.open(options(files))
	if err := s.Export(func(string, int64) (io.Writer, error) { return io.Discard, nil }); !errors.As(err, new(*HoleError)) {
		t.Errorf("exporting a hole gave %v", err)
	}
	s.mend()
	if s.flush(); s.Compact(t.Context()) != nil || disk.Exists(files, spoilt) {
		t.Error("the damaged table is still there")
	}
}

func TestEitherManifestWillDoAndTheOtherIsWrittenAgain(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	stale, err := disk.ReadFile(files, s.opts.path(manifestNames[0]))
	must(t, err)
	s.edit(100, damagedKeys)
	s.flush()
	for _, name := range append(slices.Clone(manifestNames), manifestNames...) {
		s.Close()
		disktest.Flip(t, files, s.opts.path(name), 100)
		s.open(options(files))
		wantAll(t, s.Walk(), s.want)
	}
	s.Close()
	must(t, disk.WriteFile(files, s.opts.path(manifestNames[0]), stale)) // as after a lost write
	s.open(options(files))
	wantAll(t, s.Walk(), s.want)
}

func TestAValueThatWillNotFoldCostsOnlyItsKey(t *testing.T) {
	opts := options(disktest.New())
	opts.MergeOperator = func(b []byte, changes [][]byte, whole bool) ([]byte, error) {
		if b, _ = concatenate(b, changes, whole); bytes.Contains(b, []byte("poison")) {
			return b[:0], disk.ErrDamaged
		}
		return b, nil
	}
	s := newSubject(t, opts, 1)
	s.edit(500, damagedKeys)
	s.Apply([]sstable.Entry{{Key: key(7), Value: []byte("poison")}})
	s.flush()
	if must(t, s.Compact(t.Context())); s.wantRightOrRefused() != 1 {
		t.Errorf("the holes are %v", s.Holes())
	}
}

// A table whose end is damaged stops every checkpoint until it is rewritten.
func TestAHoleHoldsUpNoCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files)
		opts.Fences, opts.MemtableBytes = [][]byte{key(450)}, 1<<20
		s := newSubject(t, opts, 1)
		defer s.Close()
		for n := range 900 {
			s.Apply([]sstable.Entry{s.entry(n)})
		}
		s.flush()
		time.Sleep(time.Minute)
		v := s.useCurrent()
		first, last := v.partitionOf(key(0)).tables[0].file, v.partitionOf(key(899)).tables[0].file
		v.release()
		for table, offset := range map[*file]int64{first: 100, last: last.Size() - 8} {
			f, err := files.OpenReadWrite(s.opts.path(tableName(table.id))) // in place, since the tree has it open
			must(t, err)
			_, err = f.WriteAt([]byte("spoilt"), offset)
			must(t, errors.Join(err, f.Close()))
		}
		pass, err := s.BeginScrub()
		must(t, err)
		_, err = s.Scrub(&pass, 1<<30)
		must(t, err)
		time.Sleep(time.Minute)
		if err := s.Checkpoint(t.Context(), files, "checkpoint"); err != nil || len(s.Holes()) != 1 {
			t.Errorf("a checkpoint gave %v, and the holes are %v", err, s.Holes())
		}
	})
}

func TestOneCorruptInodeCostsItsTableAndNotEveryStart(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports one in this way")
	}
	const euclean = syscall.Errno(117)
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	for n := range damagedKeys {
		s.Apply([]sstable.Entry{s.entry(n)})
	}
	s.flush()
	must(t, s.Compact(t.Context()))
	s.Close()
	corrupt := s.tables()[0]
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == corrupt {
			return euclean
		}
		return nil
	})
	if s.open(options(files)); s.wantRightOrRefused() == 0 {
		t.Error("no key is refused")
	}
}
