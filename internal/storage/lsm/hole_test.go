package lsm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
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
	return refused
}

func (s *subject) scrub() {
	pass, err := s.BeginScrub()
	for err == nil && !pass.Done() {
		_, err = s.Scrub(&pass, 8<<10)
	}
	must(s.t, err)
}

func (s *subject) mend() {
	for known := s.Holes(); len(known) > 0; known = s.Holes() {
		var entries []sstable.Entry
		for n := range damagedKeys {
			if known[0].span().holds(key(n)) {
				entries = append(entries, sstable.Entry{Key: key(n), Value: []byte(s.want[string(key(n))]), Whole: true})
			}
		}
		if _, err := s.Mend(known[0].From, known[0].To, entries, known); !errors.Is(err, ErrMoreDamage) {
			must(s.t, err)
		}
	}
}

func TestDamageCostsItsKeysThroughFlushesCompactionsAndCrashes(t *testing.T) {
	refused := 0
	for seed := range uint64(20) {
		files := disktest.New()
		s := newSubject(t, options(files), seed)
		reopen := func(change func()) {
			s.Close()
			files = files.Crash(0, seed)
			s.opts.FS = files
			change()
			s.open(options(files))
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
			s.mend() // which the crash undoes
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
func TestAPartitionThatIsSparedHoldsUpNoOthersCompaction(t *testing.T) {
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

// A whole entry above a hole says that the key owes nothing to what was lost, and a backdated repair believes it.
func TestAFlushFromBeforeAMendLeavesTheChangesToItsKeysAsChanges(t *testing.T) {
	files, release := disktest.New(), make(chan struct{})
	opts := options(files)
	opts.SeqNum = func(metadata []byte) uint64 { return uint64(len(metadata)) }
	opts.BeforeCompaction = func(context.Context) { <-release }
	s := newSubject(t, opts, 1)
	for n := range 900 {
		s.Apply([]sstable.Entry{{Key: key(n), Value: []byte("the first value;")}})
	}
	must(t, s.Await(t.Context(), s.Freeze([]byte("."))))
	f, err := files.OpenReadWrite(s.tables()[0])
	must(t, err)
	_, err = f.WriteAt([]byte("spoilt"), 100)
	must(t, errors.Join(err, f.Close()))
	s.scrub()

	s.installing.Lock() // one flush is slow, and the next waits for it
	s.Freeze([]byte(".."))
	for range hotEntries {
		s.Apply([]sstable.Entry{{Key: key(0), Value: []byte("a change;")}})
	}
	waiting := s.Freeze([]byte("..."))
	s.mend()
	s.installing.Unlock()
	must(t, s.Await(t.Context(), waiting))
	opts.FS, opts.ReadOnly = files.Crash(0, 1), true
	close(release)

	s.open(opts)
	w := s.Walk()
	defer w.Close()
	doubt, layered := Doubt(w.Holes(), key(0), key(1))
	if w.Above(doubt); !layered || len(w.Holes()) != 1 || !w.Seek(key(0), key(1)) || w.Whole() {
		t.Errorf("above the holes %v, the key is %q, and whole: %v", w.Holes(), w.Value(), w.Whole())
	}
}

// A block comes back only for the keys that have not been mended, and one that a compaction has left out is in no table.
func TestABlockThatCanBeReadAgainEndsItsHoleOnlyIfNothingHasTakenItsPlace(t *testing.T) {
	for name, story := range map[string]struct {
		meanwhile func(*subject, Hole)
		ends      bool
	}{
		"a flush":      {func(s *subject, _ Hole) { s.edit(300, 900); s.flush() }, true},
		"a compaction": {func(s *subject, _ Hole) { must(s.t, s.Compact(context.Background())) }, false},
		"a mend of one key": {func(s *subject, h Hole) {
			s.want[string(key(0))] = "mended"
			_, err := s.Mend(key(0), key(1), []sstable.Entry{{Key: key(0), Value: []byte("mended"), Whole: true}}, s.Holes())
			must(s.t, err)
		}, true},
		"a mend that leaves some keys no value": {func(s *subject, _ Hole) { s.mendAway(5, 25) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			files := disktest.New()
			s := newSubject(t, options(files), 1)
			for n := range 900 {
				s.Apply([]sstable.Entry{s.entry(n)})
			}
			s.flush()
			must(t, s.Compact(t.Context()))
			first := s.tables()[0]
			files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == first {
					return syscall.EIO
				}
				return nil
			})
			s.scrub()
			files.Before(nil)
			known := s.Holes()
			story.meanwhile(s, known[0])
			if ended, err := s.Reread(t.Context()); err != nil || ended != story.ends || (s.wantRightOrRefused() == 0) != story.ends {
				t.Fatalf("Reread gave %v (%v), and left %v", ended, err, s.Holes())
			}
			if _, err := s.Mend(known[0].From, known[0].To, nil, known); story.ends && !errors.Is(err, ErrMoreDamage) {
				t.Errorf("a Mend that was worked out without the block gave %v", err)
			}
		})
	}
}

func TestABlockKeepsItsPlaceInBoundedSpaceHoweverMuchIsWrittenOverIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files)
		opts.SeqNum = func(metadata []byte) uint64 { n, _ := strconv.Atoi(string(metadata)); return uint64(n) }
		s := newSubject(t, opts, 1)
		rewrite := func() {
			for n := range 900 {
				s.want[string(key(n))] = fmt.Sprintf("%x%x;", s.random.Uint64(), s.random.Uint64())
				s.Apply([]sstable.Entry{{Key: key(n), Value: []byte(s.want[string(key(n))]), Whole: true}})
			}
			s.flush()
			time.Sleep(time.Minute) // for any compaction
		}
		rewrite()
		must(t, s.Compact(t.Context()))
		first := s.tables()[0]
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == first {
				return syscall.EIO
			}
			return nil
		})
		s.scrub()
		for range 40 {
			if rewrite(); len(s.tables()) > 20 {
				t.Fatalf("it has %d tables", len(s.tables()))
			}
		}
		files.Before(nil)
		if ended, err := s.Reread(t.Context()); err != nil || !ended || s.wantRightOrRefused() > 0 {
			t.Fatalf("Reread gave %v (%v), and left %v", ended, err, s.Holes())
		}
	})
}

// The flushes are too small to be merged for their size.
func TestTheTablesOverAHoleAreKeptApartFromItHoweverManyTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files)
		opts.MemtableBytes = 1 << 20
		opts.SeqNum = func(metadata []byte) uint64 { n, _ := strconv.Atoi(string(metadata)); return uint64(n) }
		s := newSubject(t, opts, 1)
		flush := func() {
			s.Apply([]sstable.Entry{{Key: key(1), Value: []byte("x")}})
			s.flush()
			time.Sleep(time.Minute) // for any compaction
		}
		flush()
		hole := s.AddHole(Hole{From: key(0), To: key(2), Layer: uint64(noted(s.Tree)) + 1}, nil)
		for range 2 * sparedDepthMax {
			flush()
		}
		w := s.Walk()
		defer w.Close()
		if w.FoldedAcross(hole.From, hole.To, hole.Layer-1) {
			t.Error("they have been folded into it")
		}
	})
}

// A table whose end is damaged, or that has lost its name, must be rewritten before a restart loses all of it.
func TestABlockKeepsItsPlaceThoughAnotherTableCouldNotBeOpenedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := disktest.New()
		opts := options(files)
		opts.MemtableBytes = 1 << 20 // so that only damage brings a compaction
		opts.SeqNum = func(metadata []byte) uint64 { n, _ := strconv.Atoi(string(metadata)); return uint64(n) }
		s := newSubject(t, opts, 1)
		for range 2 {
			for n := range 900 {
				s.Apply([]sstable.Entry{s.entry(n)})
			}
			s.flush()
		}
		synctest.Wait() // or a compaction could be choosing among the tables from before the last flush
		older, awaited := s.tables()[0], s.tables()[1]
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == awaited {
				return syscall.EIO
			}
			return nil
		})
		s.scrub()
		must(t, files.Remove(older)) // it is still open
		s.scrub()
		time.Sleep(time.Minute) // for any compaction
		files.Before(nil)
		if ended, err := s.Reread(t.Context()); err != nil || !ended || s.wantRightOrRefused() > 0 {
			t.Fatalf("the block has lost its place: Reread gave %v (%v), and left %v", ended, err, s.Holes())
		}
	})
}

func TestAHoleThatAwaitsABlockCanBeMendedThoughItsTableIsThenLost(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	s.edit(300, 900)
	s.flush()
	first := s.tables()[0]
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 && op.Path == first {
			return syscall.EIO
		}
		return nil
	})
	s.scrub()
	files.Before(nil)
	s.edit(1, 1)
	s.flush()
	s.Close()
	must(t, files.Remove(first))
	s.open(options(files))
	known := s.Holes()
	if _, err := s.Mend(known[0].From, known[0].To, nil, known); known[0].Awaits == nil || err != nil {
		t.Errorf("mending %v gave %v", known[0], err)
	}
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

// Whatever happens while some tables cannot be opened, each key is right or refused, and they come back unless they have been replaced.
func TestTablesThatCanBeOpenedAgainTakeTheirOldPlaces(t *testing.T) {
	regained := 0
	for seed := range uint64(12) {
		files := disktest.New()
		s := newSubject(t, options(files), seed)
		var unreadable atomic.Pointer[[]string]
		unreadable.Store(new([]string))
		reopen := func() {
			s.Close()
			files = files.Crash(0, seed)
			files.Before(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && op.Offset > 0 && slices.Contains(*unreadable.Load(), op.Path) {
					return syscall.EIO
				}
				return nil
			})
			s.open(options(files))
		}
		for range 30 {
			switch s.random.IntN(7) {
			case 0, 1:
				s.edit(300, damagedKeys)
				s.flush()
			case 2:
				if tables := s.tables(); len(tables) > 0 {
					unreadable.Store(new(append(slices.Clip(*unreadable.Load()), tables[s.random.IntN(len(tables))])))
				}
				reopen()
			case 3:
				if unreadable.Store(new([]string)); s.random.IntN(2) == 0 {
					reopen()
				}
			case 4:
				s.mendSome()
				s.flush()
			case 5:
				if s.random.IntN(4) == 0 {
					must(t, s.Compact(t.Context()))
				}
			}
			ended, err := s.Reread(t.Context())
			if must(t, err); ended {
				regained++
			}
			s.wantRightOrRefused()
		}
	}
	if regained < 5 {
		t.Errorf("only %d tables came back", regained)
	}
}

func (s *subject) mendSome() {
	first := s.random.IntN(damagedKeys - 50)
	s.mendAway(first, first+50)
}

// mendAway deletes some keys, if any lies in a hole. As a repair does, it writes only those that it can see.
func (s *subject) mendAway(first, end int) {
	known := s.Holes()
	if firstHole(known, span{key(first), key(end)}) == nil {
		return
	}
	var entries []sstable.Entry
	w := s.Walk()
	w.Lenient = true
	for w.Seek(key(first), key(end)); w.Valid(); w.Next() {
		entries = append(entries, sstable.Entry{Key: bytes.Clone(w.Key()), Whole: true})
	}
	must(s.t, w.Close())
	if _, err := s.Mend(key(first), key(end), entries, known); !errors.Is(err, ErrMoreDamage) {
		must(s.t, err)
		for n := first; n < end; n++ {
			delete(s.want, string(key(n)))
		}
	}
}
