package lsm

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

const dir = "/tree"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// concatenate shows any change that is lost, repeated or out of order.
func concatenate(b []byte, changes [][]byte, _ bool) ([]byte, error) {
	return append(b, bytes.Join(changes, nil)...), nil
}

func options(files vfs.FS) Options {
	return Options{
		FS: files, Dir: dir, MemtableBytes: 32 << 10, Fences: [][]byte{key(1000)}, MergeOperator: concatenate,
		Replicated: Range{[]byte{}, key(1000)}, Worded: Range{[]byte{}, key(1000)},
		Regions: [][]byte{key(100), key(1000), key(1200)},
	}
}

func key(n int) []byte { return fmt.Appendf(nil, "%06d", n) }

// A subject is a tree, and a map of what it should hold.
type subject struct {
	*Tree
	t      testing.TB
	random *rand.Rand
	want   map[string]string
	notes  []map[string]string // what each flush's metadata stands for
}

func newSubject(t testing.TB, opts Options, seed uint64) *subject {
	s := &subject{t: t, random: rand.New(rand.NewPCG(seed, 0)), want: map[string]string{}}
	s.metadata()
	s.open(opts)
	return s
}

func (s *subject) open(opts Options) {
	tree, err := Open(opts)
	must(s.t, err)
	s.t.Cleanup(tree.Close)
	s.Tree = tree
}

func (s *subject) metadata() []byte {
	s.notes = append(s.notes, maps.Clone(s.want))
	return []byte(strconv.Itoa(len(s.notes) - 1))
}

func noted(t *Tree) int {
	n, _ := strconv.Atoi(string(t.Metadata()))
	return n
}

func (s *subject) flush() { must(s.t, s.Await(context.Background(), s.Freeze(s.metadata()))) }

// entry makes a change, a value or a deletion, and expects it.
func (s *subject) entry(n int) sstable.Entry {
	e := sstable.Entry{Key: key(n), Whole: s.random.IntN(4) == 0}
	if !e.Whole || s.random.IntN(2) == 0 {
		e.Value = fmt.Appendf(nil, "%x%x;", s.random.Uint64(), s.random.Uint64())
	}
	if e.Whole {
		delete(s.want, string(e.Key))
	}
	if len(e.Value) > 0 {
		s.want[string(e.Key)] += string(e.Value)
	}
	return e
}

// edit changes keys in a span whose width is anything from one to all.
func (s *subject) edit(edits, keys int) {
	width := 1 + s.random.IntN(keys)>>s.random.IntN(12)
	from := s.random.IntN(keys - width + 1)
	for range edits {
		s.Apply([]sstable.Entry{s.entry(from + s.random.IntN(width))})
	}
}

func (s *subject) ingest(keys int) {
	s.flush()
	var paths []string
	for n := s.random.IntN(keys); len(paths) < 3; {
		paths = append(paths, fmt.Sprint("/staged", len(paths)))
		w, err := sstable.Create(s.opts.FS, paths[len(paths)-1], BaseStyle)
		must(s.t, err)
		for range s.random.IntN(200) {
			n += 1 + s.random.IntN(4)
			must(s.t, w.Add(s.entry(n)))
		}
		must(s.t, w.Close())
	}
	must(s.t, s.Ingest(paths, s.metadata()))
	for _, path := range paths {
		must(s.t, s.opts.FS.Remove(path))
	}
}

func wantAll(t testing.TB, w *Walk, want map[string]string) {
	t.Helper()
	got, last := map[string]string{}, ""
	for w.Seek(nil, nil); w.Valid() && string(w.Key()) > last; w.Next() {
		last = string(w.Key())
		got[last] = string(w.Value())
	}
	if must(t, w.Close()); !maps.Equal(got, want) {
		t.Fatalf("a walk found %d keys of %d, or wrong values", len(got), len(want))
	}
}

// probe reads some keys, and walks some spans.
func (s *subject) probe(keys int) {
	w := s.Walk()
	for from := s.random.IntN(keys / 4); from < keys; from += s.random.IntN(keys / 4) {
		to := from + s.random.IntN(100)
		for w.Seek(key(from), key(to)); from < to; from++ {
			want, held := s.want[string(key(from))]
			got, err := s.Get(key(from))
			if must(s.t, err); string(got) != want || held && !(w.Valid() && string(w.Value()) == want) {
				s.t.Fatalf("key %d reads %q and walks %q, want %q", from, got, w.Value(), want)
			} else if held {
				w.Next()
			}
		}
		if w.Valid() {
			s.t.Fatalf("a walk to %d went on to %s", to, w.Key())
		}
	}
	must(s.t, w.Close())
}

func TestATreeBehavesAsAMap(t *testing.T) {
	const keys = 12_000
	var splits, joins, cutTables atomic.Int32
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(10) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				s := newSubject(t, onCoresIf(seed >= 8, options(vfstest.NewMem())), seed)
				old, oldWant, partitions := s.Walk(), map[string]string{}, 2
				for range 200 {
					s.step(keys)
					s.probe(keys)
					must(t, s.probeBackward(keys))
					if s.random.IntN(20) == 0 {
						wantAll(t, old, oldWant)
						old, oldWant = s.Walk(), maps.Clone(s.want)
					}
					v := s.useCurrent()
					if len(v.partitions) > partitions {
						splits.Add(1)
					} else if len(v.partitions) < partitions {
						joins.Add(1)
					}
					if v.fileBytes > (v.baseBytes+v.l0Bytes)*21/20 {
						cutTables.Add(1)
					}
					partitions = len(v.partitions)
					v.release()
				}
				wantAll(t, old, oldWant)
			})
		}
	})
	if splits.Load() == 0 || joins.Load() == 0 || cutTables.Load() == 0 {
		t.Errorf("it reached %d splits, %d joins and %d partly dead tables", splits.Load(), joins.Load(), cutTables.Load())
	}
}

func (s *subject) step(keys int) {
	switch n := s.random.IntN(40); {
	case n == 0:
		must(s.t, s.Compact(context.Background()))
	case n == 1:
		s.ingest(keys)
	case n == 2: // a restart, which loses what was not flushed
		s.Close()
		s.open(s.opts)
		s.want = maps.Clone(s.notes[noted(s.Tree)])
	case n == 3:
		for k := s.random.IntN(keys); k < keys; k++ {
			s.Apply([]sstable.Entry{{Key: key(k), Whole: true}})
			delete(s.want, string(key(k)))
		}
	case n < 8:
		s.flush()
	case n < 16:
		s.Freeze(s.metadata())
	default:
		s.edit(s.random.IntN(800), keys)
	}
}

func TestAPowerCutLeavesSomeFlushWhole(t *testing.T) {
	files := disktest.New()
	var promised atomic.Uint64
	var s *subject
	cuts := files.CutEverywhere(&promised, func() {
		opts := options(files)
		opts.MemtableBytes = 4 << 10
		s = newSubject(t, opts, 1)
		for round := range 8 {
			for range 100 {
				s.Apply([]sstable.Entry{s.entry(800 + s.random.IntN(600))})
			}
			if round == 4 {
				s.ingest(1000)
			} else {
				s.flush()
			}
			promised.Store(uint64(len(s.notes) - 1))
		}
		must(t, s.Compact(t.Context()))
		s.Close()
	})
	for _, cut := range cuts {
		opts := options(cut.Disk)
		opts.ReadOnly = cut.Promised > 0 // so that a missing tree is an error
		tree, err := Open(opts)
		if err != nil || noted(tree) < int(cut.Promised) {
			t.Fatalf("cut before %v, with flush %d promised: %v", cut.Before, cut.Promised, err)
		}
		wantAll(t, tree.Walk(), s.notes[noted(tree)])
		tree.Close()
	}
}

func TestAFailedWriteStopsTheTreeAndLosesNoFlush(t *testing.T) {
	for failing, failed := int32(1), true; failed; failing++ {
		files := disktest.New()
		var writes atomic.Int32
		s := newSubject(t, options(files), 1)
		files.Before(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == failing {
				return syscall.EIO
			}
			return nil
		})
		promised := 0
		for range 3 {
			for n := range 200 {
				s.Apply([]sstable.Entry{s.entry(n)})
			}
			if err := s.Await(t.Context(), s.Freeze(s.metadata())); err == nil {
				promised = len(s.notes) - 1
			} else if !errors.Is(err, syscall.EIO) {
				t.Fatal(err)
			}
			wantAll(t, s.Walk(), s.want)
		}
		s.Close()
		failed = writes.Load() >= failing
		if s.open(options(files.Crash(0, 0))); noted(s.Tree) < promised {
			t.Fatalf("write %d failed, and flush %d is lost", failing, promised)
		}
		wantAll(t, s.Walk(), s.notes[noted(s.Tree)])
	}
}

// The log drops what the metadata covers, so a start must not show one that a power cut would take back.
func TestAStartMakesTheManifestThatItFindsDurable(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	var renamed atomic.Bool
	files.Before(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename {
			renamed.Store(true)
		} else if renamed.Load() && disktest.IsSync(op) {
			return syscall.EIO // as if the process had been killed here
		}
		return nil
	})
	_ = s.Await(t.Context(), s.Freeze(s.metadata()))
	s.Close()
	files.Before(nil)
	s.open(options(files))
	shown := noted(s.Tree)
	if s.open(options(files.Crash(0, 0))); shown != 1 || noted(s.Tree) != shown {
		t.Errorf("a start showed flush %d, and a power cut left %d", shown, noted(s.Tree))
	}
}

func TestACheckpointOutlivesTheTablesThatItWasMadeOf(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	s.edit(500, 2000)
	s.flush()
	must(t, s.Checkpoint(t.Context(), files, "/checkpoint"))
	s.edit(500, 2000)
	s.flush()
	must(t, s.Compact(t.Context()))

	opts := options(files.Crash(0, 0))
	opts.Dir, opts.ReadOnly = "/checkpoint", true
	s.open(opts)
	wantAll(t, s.Walk(), s.notes[1])
}

func TestLosingBothManifestsIsDamageAndAStrayTableIsRemoved(t *testing.T) {
	files := disktest.New()
	s := newSubject(t, options(files), 1)
	s.Apply([]sstable.Entry{{Key: key(1), Value: key(1)}})
	s.flush()
	s.Close()
	without := files.Crash(0, 0)
	for _, name := range manifestNames {
		must(t, without.Remove(s.opts.path(name)))
	}
	if _, err := Open(options(without)); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("without a manifest: %v", err)
	}
	must(t, disk.WriteFile(files, s.opts.path(tableName(7)), nil))
	if s.open(options(files)); disk.Exists(files, s.opts.path(tableName(7))) {
		t.Error("a table that a crash left is still there")
	}
}

func TestATableUnderAnothersNameIsDamage(t *testing.T) {
	files := vfstest.NewMem()
	s := newSubject(t, options(files), 1)
	for n := range 2 {
		s.Apply([]sstable.Entry{{Key: key(1), Value: key(n)}})
		s.flush()
	}
	s.Close()
	must(t, vfs.Copy(files, s.opts.path(tableName(1)), s.opts.path(tableName(2))))
	s.open(options(files))
	if _, err := s.Get(key(1)); !errors.As(err, new(*HoleError)) {
		t.Errorf("reading gave %v", err)
	}
}

func TestReadersSeeEachBatchWhole(t *testing.T) {
	s := newSubject(t, options(vfstest.NewMem()), 1)
	var readers sync.WaitGroup
	var done atomic.Bool
	for range 2 {
		readers.Go(func() {
			for last := ""; !done.Load(); {
				w := s.Walk()
				w.Seek(nil, nil)
				first := string(w.Value())
				w.Seek(key(999_999), nil)
				second := string(w.Value())
				later, err := s.Get(key(0))
				if err = errors.Join(err, w.Close()); err != nil || first != second || first < last || string(later) < first {
					t.Errorf("after %q, a walk saw %q and %q, and then a read %q: %v", last, first, second, later, err)
					return
				}
				last = string(later)
			}
		})
	}
	for n := 1; n <= 3*sortedRunKeys; n++ {
		s.Apply([]sstable.Entry{{Key: key(0), Value: key(n), Whole: true}, {Key: key(n), Value: key(n)}, {Key: key(999_999), Value: key(n), Whole: true}})
		if n < sortedRunKeys && n%200 == 0 {
			s.Freeze([]byte("note"))
		}
	}
	done.Store(true)
	readers.Wait()
}

// A meter counts the bytes that a tree writes to tables, and its reads of them.
type meter struct {
	vfs.FS
	written, reads atomic.Int64
}

type meteredFile struct {
	vfs.File
	meter *meter
}

func (m *meter) Create(name string) (vfs.File, error) {
	f, err := m.FS.Create(name)
	if isTable(name) {
		f = meteredFile{f, m}
	}
	return f, err
}

func (m *meter) Open(name string) (vfs.File, error) {
	f, err := m.FS.Open(name)
	return meteredFile{f, m}, err
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.meter.written.Add(int64(len(p)))
	return f.File.Write(p)
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.meter.reads.Add(1)
	return f.File.ReadAt(p, offset)
}

const churnKeys, churnValueBytes = 40_000, 100

// churn fills a tree, and then replaces values at random, letting it rest after each flush.
func churn(t *testing.T, flushes, perFlush int, rested func(*subject)) (s *subject, amplification float64) {
	files := &meter{FS: vfstest.NewMem()}
	s = newSubject(t, options(files), 1)
	noise := rand.NewChaCha8([32]byte{})
	set := func(n int) {
		value := make([]byte, churnValueBytes)
		_, _ = noise.Read(value)
		s.Apply([]sstable.Entry{{Key: key(n), Value: value, Whole: true}})
	}
	for n := range churnKeys {
		set(n)
	}
	s.flush()
	synctest.Wait() // or Compact would race the tree's own compaction, and the partitions would depend on which won
	must(t, s.Compact(t.Context()))
	synctest.Wait()
	files.written.Store(0)
	for range flushes {
		for range perFlush {
			set(s.random.IntN(churnKeys))
		}
		s.flush()
		synctest.Wait()
		rested(s)
	}
	return s, float64(files.written.Load()) / float64(flushes*perFlush*churnValueBytes)
}

func TestSteadyEditsCostBoundedSpaceAndWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var peak int64
		_, amplification := churn(t, 100, 1500, func(s *subject) { peak = max(peak, s.Size()) })
		if space := float64(peak) / (churnKeys * churnValueBytes); space > 1.85 || amplification > 2.4 {
			t.Errorf("the tree took %.2f times the values' size, and wrote each %.2f times", space, amplification)
		}
	})
}

func TestSmallFlushesAreMergedWithoutTheBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := churn(t, 0, 0, nil)
		files := s.opts.FS.(*meter)
		for range 3 * depthMax {
			s.Apply([]sstable.Entry{s.entry(5000)})
			s.flush()
			synctest.Wait()
		}
		got, err := s.Get(key(5000))
		if must(t, err); string(got) != s.want[string(key(5000))] || s.current.depth > depthMax || files.written.Load() > 40<<10 {
			t.Errorf("depth %d, %d bytes written", s.current.depth, files.written.Load())
		}
	})
}

func TestAReadVisitsOneBlockUnlessItsKeyHasChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hot := key(churnKeys / 2)
		s, _ := churn(t, 20, 400, func(s *subject) {
			s.Apply(slices.Repeat([]sstable.Entry{{Key: hot, Value: []byte("+")}}, hotEntries))
		})
		files := s.opts.FS.(*meter)
		files.reads.Store(0)
		_, err := s.Get(hot)
		if must(t, err); files.reads.Load() != 1 {
			t.Errorf("a key that changed in every flush took %d reads", files.reads.Load())
		}
		for n := range 1000 {
			_, err := s.Get(key(n * 37))
			must(t, err)
		}
		if reads := files.reads.Load(); reads > 1050 {
			t.Errorf("1,000 keys took %d reads", reads)
		}
	})
}

func TestKeysThatComeInOrderDoNotKeepTheirFilters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSubject(t, options(vfstest.NewMem()), 1)
		for n := range churnKeys {
			if s.Apply([]sstable.Entry{{Key: key(n), Value: fmt.Append(nil, s.random.Uint64())}}); n%500 == 0 {
				s.flush()
				synctest.Wait()
			}
		}
		var filtered uint64
		for _, f := range s.current.files {
			if f.Filtered() {
				filtered += f.Count()
			}
		}
		if filtered > churnKeys/2 {
			t.Errorf("%d of %d keys are in filters", filtered, churnKeys)
		}
	})
}

func TestExpiredKeysGoAlthoughNothingIsWrittenNearThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 4000
		var oldest atomic.Int64
		opts := options(vfstest.NewMem())
		opts.Expired = func(k []byte) bool { return bytes.Compare(k, key(int(oldest.Load()))) < 0 }
		s := newSubject(t, opts, 1)
		var sizes []int64
		for n := range 10 * window {
			if s.Apply([]sstable.Entry{{Key: key(n), Value: fmt.Append(nil, s.random.Uint64())}}); (n+1)%500 == 0 {
				oldest.Store(int64(max(0, n-window)))
				s.flush()
				synctest.Wait()
				sizes = append(sizes, s.Size())
			}
		}
		if live := sizes[window/500-1]; slices.Max(sizes) > 2*live {
			t.Errorf("the live keys take %d bytes, and the tree grew to %d", live, slices.Max(sizes))
		}
	})
}

func TestLargeValuesAmongSmallWasteNoMemory(t *testing.T) {
	for _, large := range []int{inlineBytesMax, chunkBytesMax / 7} {
		m, taken := newMemtable(&Options{}, nil), 0
		for i := range 4000 {
			m.addAll([]sstable.Entry{{Key: key(i), Value: make([]byte, 10+i%2*(large-10))}})
		}
		for _, b := range slices.Concat(m.arena.chunks, m.large) {
			taken += cap(b)
		}
		if taken > int(m.bytes)*21/20 {
			t.Errorf("%d bytes of entries take %d", m.bytes, taken)
		}
	}
}

func TestAnOlderBinaryRefusesTheManifest(t *testing.T) {
	files := vfstest.NewMem()
	s := newSubject(t, options(files), 1)
	s.Apply([]sstable.Entry{{Key: key(1), Value: key(1)}})
	s.flush()
	if err := disk.Load(files, s.opts.path(manifestNames[0]), new(manifest)); err == nil || errors.Is(err, disk.ErrDamaged) {
		t.Errorf("loading gave %v", err)
	}
}
