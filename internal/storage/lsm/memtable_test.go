package lsm

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/storage/sstable"
)

func TestKeysSortAsTheirBytesDo(t *testing.T) {
	text := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 0, 1, 0xff}), 0, 12) // zeros look like a short key's padding
	rapid.Check(t, func(t *rapid.T) {
		var keys keyList
		var ids []keyID
		shared := text.Draw(t, "shared")
		for _, rest := range rapid.SliceOfN(text, 1, 40).Draw(t, "rests") {
			ids = append(ids, keys.add(slices.Concat(shared, rest)))
		}
		want := slices.SortedFunc(slices.Values(ids), func(a, b keyID) int { return bytes.Compare(keys.at(a), keys.at(b)) })
		if keys.sort(ids); !slices.EqualFunc(ids, want, func(a, b keyID) bool { return bytes.Equal(keys.at(a), keys.at(b)) }) {
			t.Fatalf("got %v, want %v", ids, want)
		}
	})
}

// The keys are made of zeros and a few other bytes, so they tie in every rank, and many are longer than a merge ranks.
func TestAMemtableGivesItsKeysInOrderHoweverOftenItIsWalked(t *testing.T) {
	for _, walkOneIn := range []int{500, 20 * sortedRunKeys} {
		m, random, distinct := newMemtable(&Options{}, 0), rand.New(rand.NewPCG(1, 2)), map[string]bool{}
		for len(distinct) < sortedRunKeys*5/2 {
			key := make([]byte, 1+random.IntN(2*rankedBytes))
			for range random.IntN(4) {
				key[random.IntN(len(key))] = []byte{1, 0xff}[random.IntN(2)]
			}
			m.addAll([]sstable.Entry{{Key: key, Value: key}})
			if distinct[string(key)] = true; random.IntN(walkOneIn) == 0 {
				m.view(nil)
			}
		}
		var walk merge
		var got []string
		view := m.view(new(sync.RWMutex))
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
		m := newMemtable(&Options{}, keys)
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
		view := fill().view(new(sync.RWMutex))
		for b.Loop() {
			var m merge
			for m.start(nil, []*memView{view}, nil); m.next(nil); {
				m.stack.copies = append(m.stack.copies, m.stack.values[0]...)
			}
		}
	})
	b.Run("merge in slices", func(b *testing.B) { // as a flush does, with other work between them to empty the caches
		const sliceKeys, lineBytes = 600, 64
		view, other := fill().view(new(sync.RWMutex)), make([]byte, 32<<20)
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
		b.ReportMetric(float64(took)/float64(b.N*view.keys.count), "ns/key")
	})
}
