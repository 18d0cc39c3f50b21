package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

const storeDir, origin = "/store", causal.Origin(7)

func must(t rapid.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t testing.TB, files vfs.FS) *Store {
	t.Helper()
	must(t, disk.MakeDir(files, storeDir))
	s, err := Open(Options{FS: files, Dir: storeDir, Memory: 1 << 20})
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func dot(counter uint64) causal.Dot { return causal.Dot{Origin: origin, Counter: counter} }

func change(added uint64, removed ...uint64) causal.Change {
	c := causal.Change{Adds: []causal.Version{{Dot: dot(added), Value: []byte("value")}}}
	for _, n := range removed {
		c.Removes = append(c.Removes, dot(n))
	}
	return c
}

// apply commits the edit at a position, whose counter is the same number.
func apply(s *Store, key string, position uint64, removed ...uint64) {
	b := s.NewBatch()
	b.Change(key, change(position, removed...))
	b.RaiseClock(causal.Head{Dot: dot(position)}, 1, causal.Life{})
	b.Commit(position)
}

func held(t rapid.TB, s *Store, key string) (counters []uint64) {
	t.Helper()
	r, err := s.Get(key)
	must(t, err)
	for _, v := range r.Versions {
		counters = append(counters, v.Dot.Counter)
	}
	return counters
}

func TestBlindChangesReadTheSameHoweverTheyAreFolded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, err := Open(Options{FS: vfstest.NewMem(), Dir: storeDir, Memory: 1 << 20})
		must(t, err)
		defer s.Close()
		want, position := map[uint64]bool{}, uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"edit": func(t *rapid.T) {
				position++
				removed := rapid.SliceOfDistinct(rapid.Uint64Range(0, position-1), rapid.ID).Draw(t, "removed")
				removed = slices.DeleteFunc(slices.Sorted(slices.Values(removed)), func(n uint64) bool { delete(want, n); return n == 0 })
				want[position] = true
				apply(s, "k", position, removed...)
			},
			"empty": func(t *rapid.T) { // as a preempted edit or a transfer can
				var c causal.Change
				for _, n := range held(t, s, "k") {
					c.Removes = append(c.Removes, dot(n))
				}
				b := s.NewBatch()
				b.Change("k", c)
				b.Commit(0)
				clear(want)
			},
			"rewrite": func(t *rapid.T) {
				r, err := s.Get("k")
				b := s.NewBatch()
				b.Put("k", r)
				must(t, err)
				b.Commit(0)
			},
			"flush":   func(t *rapid.T) { must(t, s.Flush(t.Context())) },
			"compact": func(t *rapid.T) { must(t, s.Compact(t.Context())) },
			"": func(t *rapid.T) {
				if got, want := held(t, s, "k"), slices.Sorted(maps.Keys(want)); !slices.Equal(got, want) {
					t.Fatalf("the record holds %v, want %v", got, want)
				}
			},
		})
	})
}

func TestWhatSurvivesACrashDescribesItself(t *testing.T) {
	files := disktest.New()
	s := open(t, files)
	var flushed atomic.Uint64
	cuts := files.CutEverywhere(&flushed, func() {
		for position := uint64(1); position <= 9; position++ {
			if apply(s, "k", position); position%3 == 0 {
				must(t, s.Flush(t.Context()))
			}
			stored := s.Stored()
			if stored != position/3*3 {
				t.Fatalf("at position %d the store says that %d is durable", position, stored)
			}
			flushed.Store(stored)
		}
	})
	for _, cut := range cuts {
		s := open(t, cut.Disk)
		p := s.Progress()
		if got := held(t, s, "k"); p.Position < cut.Promised || p.Clock[origin] != p.Position || len(got) != int(p.Position) {
			t.Fatalf("cut before %v with %d stored: progress %v, record %v", cut.Before, cut.Promised, p, got)
		}
	}
}

// The table overlaps an unflushed write, and lies clear of another.
func TestAnIngestLandsWholeAndAfterEarlierWrites(t *testing.T) {
	for _, unflushed := range []string{"k", "z"} {
		files := disktest.New()
		s := open(t, files)
		must(t, s.Flush(t.Context()))
		table, err := s.NewTable("/staged.sst")
		must(t, err)
		must(t, errors.Join(table.Change("k", change(2)), table.Close()))
		b := s.NewBatch()
		b.Change(unflushed, change(1))
		b.Commit(0)

		var installed atomic.Uint64
		for _, cut := range files.CutEverywhere(&installed, func() {
			p := Progress{Clock: causal.Clock{origin: 2}, Watermark: causal.Clock{origin: 1}}
			must(t, s.Ingest(t.Context(), []string{"/staged.sst"}, "/scratch.sst", p))
			installed.Store(1)
		}) {
			s := open(t, cut.Disk)
			p := s.Progress()
			parts := []bool{slices.Contains(held(t, s, "k"), 2), p.Clock[origin] == 2, p.Watermark[origin] == 1}
			some, all := slices.Contains(parts, true), !slices.Contains(parts, false)
			if (some || cut.Promised == 1) && !(all && slices.Contains(held(t, s, unflushed), 1)) {
				t.Fatalf("cut before %v: landed %v, and %s holds %v", cut.Before, parts, unflushed, held(t, s, unflushed))
			}
		}
	}
}

func TestTheQueueGivesOnlyWhatHasBecomeStable(t *testing.T) {
	s := open(t, vfstest.NewMem())
	b := s.NewBatch()
	for counter := range uint64(300) {
		b.Enqueue(dot(counter+1), fmt.Sprint(counter+1))
		b.Enqueue(causal.Dot{Origin: origin + 1, Counter: counter + 1}, "unstable")
	}
	b.Dequeue(dot(256))
	b.Commit(0)

	want := []Queued{{dot(255), "255"}, {dot(257), "257"}}
	for limit, upTo := range map[int]uint64{100: 257, 2: 300} {
		if got, err := s.Queue(causal.Clock{origin: 254}, causal.Clock{origin: upTo}, limit); err != nil || !slices.Equal(got, want) {
			t.Errorf("up to %d, at most %d: %v, %v", upTo, limit, got, err)
		}
	}
}

func TestTheQueueIsFoundAmongOriginsThatHaveNoneInIt(t *testing.T) {
	s := open(t, vfstest.NewMem())
	upTo, b := causal.Clock{}, s.NewBatch()
	for i := range causal.Origin(100) {
		upTo[origin+i] = 5
	}
	want := []Queued{{causal.Dot{Origin: origin + 7, Counter: 5}, "k"}, {causal.Dot{Origin: origin + 60, Counter: 1}, "k"}}
	for _, q := range append(want, Queued{causal.Dot{Origin: origin + 30, Counter: 6}, "unstable"}) {
		b.Enqueue(q.Dot, q.Key)
	}
	b.Commit(0)
	if got, err := s.Queue(nil, upTo, 10); err != nil || !slices.Equal(got, want) {
		t.Errorf("%v, %v", got, err)
	}
}

func TestADamagedTableIsReportedAndNeverRead(t *testing.T) {
	files := vfstest.NewMem()
	s, err := Open(Options{FS: files, Dir: storeDir})
	must(t, err)
	apply(s, "k", 1)
	must(t, errors.Join(s.Flush(t.Context()), s.Close()))
	names, _ := files.List(storeDir)
	slices.Sort(names) // the records' table comes before the trails'
	table := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TableSuffix) })]
	disktest.Flip(t, files, files.PathJoin(storeDir, table), 20)

	var told atomic.Bool
	s, err = Open(Options{FS: files, Dir: storeDir, OnDamage: func(error) { told.Store(true) }})
	must(t, err)
	defer s.Close()
	if _, err = s.Get("k"); !IsHole(err) || !told.Load() {
		t.Errorf("reading gave %v, and whether anyone was told is %t", err, told.Load())
	}
}

func TestAMissingStoreIsDamageAndAnotherFormatIsNot(t *testing.T) {
	files := vfstest.NewMem()
	if _, err := Open(Options{FS: files, Dir: storeDir, MustExist: true}); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening a missing store: %v", err)
	}
	s, err := Open(Options{FS: files, Dir: storeDir})
	must(t, err)
	must(t, errors.Join(s.tree.Await(t.Context(), s.tree.Freeze([]byte{layout + 1})), s.Close()))
	unlisted := files.PathJoin(storeDir, "000999.sst")
	must(t, disk.WriteFile(files, unlisted, nil))
	if _, err := Open(Options{FS: files, Dir: storeDir}); err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening a later version's store, which must not be refilled: %v", err)
	}
	if !disk.Exists(files, unlisted) {
		t.Error("a later version's store was tidied, by rules that may not be its own")
	}
	must(t, errors.Join(disk.MakeDir(files, "/first"), disk.WriteFile(files, "/first/MANIFEST-000001", nil)))
	if _, err := Open(Options{FS: files, Dir: "/first", MustExist: true}); err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("opening a store of the first format, which must not be refilled: %v", err)
	}
}

func TestACompactionDropsEmptyRecordsAndExpiredIdempotencyRecords(t *testing.T) {
	s := open(t, vfstest.NewMem())
	apply(s, "k", 1)
	must(t, s.Flush(t.Context()))
	b := s.NewBatch()
	b.Change("k", causal.Change{Removes: []causal.Dot{dot(1)}})
	b.Change("never there", causal.Change{Removes: []causal.Dot{dot(2)}})
	for era := range uint64(3) {
		b.SaveIdempotencyRecord(era, []byte{byte(era)}, []byte("receipt"))
	}
	b.Commit(0)
	s.Idempotency.BeginEra(2)
	must(t, s.Compact(t.Context()))
	if kept, _ := s.Idempotency.Record(1, []byte{1}); kept == nil || s.Entries() != 1+2*3 {
		t.Errorf("%d entries are left, want a run of hashes, and two copies of the era and of two idempotency records", s.Entries())
	}
}
