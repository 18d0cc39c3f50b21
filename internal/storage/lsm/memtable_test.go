package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestKeysSortAsTheirBytesDo(t *testing.T) {
	text := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 0xff}), 0, 12) // zeros look like a short key's padding
	rapid.Check(t, func(t *rapid.T) {
		var keys arena
		var ids []place
		shared := text.Draw(t, "shared")
		for _, rest := range rapid.SliceOfN(text, 1, 40).Draw(t, "rests") {
			ids = append(ids, keys.addKey(slices.Concat(shared, rest)))
		}
		want := slices.SortedFunc(slices.Values(ids), func(a, b place) int { return bytes.Compare(keys.key(a), keys.key(b)) })
		if keys.sort(ids); !slices.EqualFunc(ids, want, func(a, b place) bool { return bytes.Equal(keys.key(a), keys.key(b)) }) {
			t.Fatalf("got %v, want %v", ids, want)
		}
	})
}

// The keys are made of zeros and a few other bytes, so they tie in every rank, and many are longer than a merge ranks.
func TestAMemtableGivesItsKeysInOrderHoweverOftenItIsWalked(t *testing.T) {
	for _, walkOneIn := range []int{500, 20 * sortedRunKeys} {
		m, random, distinct := newMemtable(&Options{}, nil), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
		for len(distinct) < sortedRunKeys*5/2 {
			key := make([]byte, 1+random.IntN(2*rankedBytes))
			for range random.IntN(4) {
				key[random.IntN(len(key))] = []byte{1, 0xff}[random.IntN(2)]
			}
			m.addAll([]sstable.Entry{{Key: key, Value: key}})
			if distinct[string(key)] = true; random.IntN(walkOneIn) == 0 {
				m.view(new(sync.RWMutex), span{})
			}
		}
		var walk merge
		var got []string
		view := m.view(new(sync.RWMutex), span{})
		for walk.start(nil, []*memView{view}, nil); walk.next(nil); {
			got = append(got, string(walk.key))
		}
		if !slices.Equal(got, slices.Sorted(maps.Keys(distinct))) || len(view.sortedRuns) > 8 {
			t.Errorf("%d keys came back as %d, from %d runs; sorted: %t", len(distinct), len(got), len(view.sortedRuns), slices.IsSorted(got))
		}
	}
}

// One iteration is a memtable of the usual size.
func BenchmarkMemtable(b *testing.B) {
	const keys, frameEdits = 400_000, 50
	entries := make([]sstable.Entry, keys)
	for i := range entries {
		entries[i] = sstable.Entry{Key: fmt.Appendf(nil, "wagon/%08d/part/%04d", rand.N(keys), rand.N(10)), Value: make([]byte, 100)}
	}
	fill := func() *memtable {
		m := newMemtable(&Options{}, &memtable{keys: keys})
		for frame := range slices.Chunk(entries, frameEdits) {
			m.addAll(frame)
		}
		return m
	}
	b.Run("fill", func(b *testing.B) {
		for b.Loop() {
			fill()
		}
	})
	b.Run("merge", func(b *testing.B) {
		view := fill().view(new(sync.RWMutex), span{})
		for b.Loop() {
			var m merge
			for m.start(nil, []*memView{view}, nil); m.next(nil); {
				m.stack.copies = append(m.stack.copies, m.stack.values[0]...)
			}
		}
	})
	b.Run("merge in slices", func(b *testing.B) { // as a flush does, with other work between them to empty the caches
		const sliceKeys, lineBytes = 600, 64
		view, other := fill().view(new(sync.RWMutex), span{}), make([]byte, 32<<20)
		var took time.Duration
		for b.Loop() {
			var m merge
			m.start(nil, []*memView{view}, nil)
			for more := true; more; {
				for i := 0; i < len(other); i += lineBytes {
					other[i]++
				}
				began := time.Now()
				for i := 0; i < sliceKeys && more; i++ {
					if more = m.next(nil); more {
						m.stack.copies = append(m.stack.copies, m.stack.values[0]...)
					}
				}
				took += time.Since(began)
			}
		}
		b.ReportMetric(float64(took)/float64(b.N*view.memtable.keys), "ns/key")
	})
}

// wordedValue returns one that has some of so many words, and a shape.
func wordedValue(random *rand.Rand, words int) []byte {
	value := []byte{byte(random.IntN(4))}
	for range value[0] {
		value = binary.LittleEndian.AppendUint64(value, uint64(random.IntN(words))*0x9e3779b97f4a7c15)
	}
	value = binary.AppendVarint(append(value, byte(random.IntN(200)), 1), 1<<40+random.Int64N(1e6))
	value = append(value, 0, 9, 0xfd, 'd', 'i', 'c', byte(random.IntN(2)))
	return binary.LittleEndian.AppendUint64(value, random.Uint64())[:len(value)+random.IntN(9)]
}

// With few words a flush copies its memtable's coded values, and with many it codes them again.
func TestCodedAndLargeValuesComeBackFromMemoryAndFromTables(t *testing.T) {
	for _, words := range []int{20, 6000} {
		opts := options(vfstest.NewMem())
		opts.MemtableBytes = 8 << 20
		s := newSubject(t, opts, 1)
		old, oldWant := s.Walk(), map[string]string{}
		for range 6 {
			for range 4000 {
				e := sstable.Entry{Key: key(s.random.IntN(1 + s.random.IntN(1500))), Whole: s.random.IntN(4) == 0}
				if e.Value = wordedValue(s.random, words); s.random.IntN(500) == 0 {
					e.Value = bytes.Repeat(e.Value, inlineBytesMax/8)
				}
				if s.Apply([]sstable.Entry{e}); e.Whole {
					delete(s.want, string(e.Key))
				}
				s.want[string(e.Key)] += string(e.Value)
			}
			s.probe(1500)
			wantAll(t, old, oldWant)
			old, oldWant = s.Walk(), maps.Clone(s.want)
			s.flush()
			s.probe(1500)
		}
		wantAll(t, old, oldWant)
		s.Close()
		s.open(opts)
		wantAll(t, s.Walk(), s.want)
	}
}

func TestALongKeyHasAChunkOfItsOwn(t *testing.T) {
	s := newSubject(t, options(vfstest.NewMem()), 1)
	for _, length := range []int{1, 200, 2 * chunkBytesMax, 3} {
		k := bytes.Repeat([]byte("k"), length)
		s.Apply([]sstable.Entry{{Key: k, Value: []byte("one")}, {Key: k, Value: []byte("two")}})
		s.want[string(k)] = "onetwo"
	}
	wantAll(t, s.Walk(), s.want)
}

// Walks, the sorter and the writer all meet in one memtable.
func TestWalksSeeEveryEarlierKeyWhileRunsAreSorted(t *testing.T) {
	const keys = 3 * sortedRunKeys
	opts := options(vfstest.NewMem())
	opts.MemtableBytes = 64 << 20
	s := newSubject(t, opts, 1)
	var applied atomic.Int64
	var walkers sync.WaitGroup
	for range 2 {
		walkers.Go(func() {
			for least := int64(0); least < keys; {
				least = applied.Load()
				w, found, last := s.Walk(), int64(0), []byte{}
				for w.Seek(nil, nil); w.Valid() && bytes.Compare(w.Key(), last) > 0; w.Next() {
					found, last = found+1, append(last[:0], w.Key()...)
				}
				if err := w.Close(); err != nil || found < least {
					t.Errorf("a walk found %d keys in order, of %d or more: %v", found, least, err)
					return
				}
			}
		})
	}
	for n := range keys {
		s.Apply([]sstable.Entry{{Key: key(n * 7919 % keys), Value: []byte("value")}})
		applied.Add(1)
	}
	walkers.Wait()
}

func TestKeysAreSortedOnlyInSpareTime(t *testing.T) {
	const runs = 4
	for idle, wantSorted := range map[float64]bool{0.9: true, 0: false} {
		synctest.Test(t, func(t *testing.T) {
			opts := options(vfstest.NewMem())
			opts.MemtableBytes, opts.Budget = 64<<20, &budget.Budget{Cores: 1}
			opts.Fences, opts.Regions = nil, nil
			opts.Budget.Review(idle, time.Second)
			s := newSubject(t, opts, 1)
			for n := range runs * sortedRunKeys {
				s.Apply([]sstable.Entry{{Key: key(n), Value: []byte("value")}})
				s.want[string(key(n))] = "value"
			}
			time.Sleep(2 * runs * budget.Slice)
			s.mu.RLock()
			unsorted := len(s.active.orders[0].unsorted)
			if s.mu.RUnlock(); (unsorted == 0) != wantSorted {
				t.Errorf("with %.1f of the core idle, %d keys are unsorted", idle, unsorted)
			}
			s.flush()
			wantAll(t, s.Walk(), s.want)
		})
	}
}
