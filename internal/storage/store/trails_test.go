package store

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// A trailMaker commits batches of edits, with digests.
type trailMaker struct {
	*Store
	clock    causal.Clock
	position uint64
}

func newTrailMaker(t rapid.TB, memory int64, era uint64) *trailMaker {
	s, err := Open(Options{FS: vfstest.NewMem(), Dir: storeDir, Memory: memory, TrailEra: era})
	must(t, err)
	return &trailMaker{Store: s, clock: causal.Clock{}}
}

func (m *trailMaker) commit(o causal.Origin, edits int) {
	m.position++
	m.clock[o] += uint64(edits)
	b := m.NewBatch()
	b.Change(fmt.Sprint(m.position*7919%1000003), change(m.position))
	b.RaiseClock(causal.Head{Dot: causal.Dot{Origin: o, Counter: m.clock[o]}, Digest: causal.Digest(m.position)}, edits, nil)
	b.Commit(m.position)
}

func TestManyDotsAreFoundInTheTrailsAsEachWouldBe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newTrailMaker(t, 1<<20, rapid.Uint64Range(20, 2000).Draw(t, "era"))
		defer m.Close()
		origins := rapid.Custom(func(t *rapid.T) causal.Origin { return causal.Origin(rapid.IntRange(1, 5).Draw(t, "")) })
		for range rapid.IntRange(1, 12).Draw(t, "bursts") {
			o, edits := origins.Draw(t, "origin"), rapid.IntRange(1, 3).Draw(t, "edits")
			for range rapid.IntRange(1, 500).Draw(t, "batches") {
				m.commit(o, edits)
			}
			if rapid.Bool().Draw(t, "flush") {
				must(t, m.Flush(context.Background()))
			}
		}
		var dots []causal.Dot
		for _, o := range rapid.SliceOfN(origins, 1, 30).Draw(t, "asked") {
			dots = append(dots, causal.Dot{Origin: o, Counter: rapid.Uint64Range(0, m.clock[o]+1).Draw(t, "counter")})
		}
		ends := m.Trails.ReachingEach(dots)
		for _, d := range dots {
			got, found := ends[d]
			if want, held := m.Trails.Reaching(d); got != want || found != held {
				t.Fatalf("%v ends at %v (%t) among many, and at %v (%t) alone", d, got, found, want, held)
			}
		}
	})
}

func TestTheTrailsOfAStateDeltaKeepToTheirBudgetAndReachTheEndOfEachGap(t *testing.T) {
	m := newTrailMaker(t, 64<<20, 1<<20)
	defer m.Close()
	const origins, batches, bytesMax = 20, 10, 1 << 20
	for i := range origins * batches {
		o, note := causal.Origin(1+i%origins), make([]byte, 20<<10)
		if o == origins {
			note = make([]byte, 2*bytesMax)
		}
		m.position++
		m.clock[o]++
		b := m.NewBatch()
		b.RaiseClock(causal.Head{Dot: causal.Dot{Origin: o, Counter: m.clock[o]}, Digest: causal.Digest(m.position)}, 1, note)
		b.Commit(m.position)
	}
	trails, err := m.Trails.Between(causal.Clock{}, m.clock, bytesMax)
	must(t, err)
	bytes, heads, lastNotes := 0, 0, 0
	for _, trail := range trails {
		bytes += len(trail.Batches)
		for h, note := range trail.Heads() {
			if heads++; h.Counter == batches && len(note) > 0 {
				lastNotes++
			}
		}
	}
	if bytes > bytesMax || heads != origins*batches || lastNotes != origins-1 {
		t.Errorf("they take %d bytes, and have %d digests, and the last notes of %d origins", bytes, heads, lastNotes)
	}
}

// BenchmarkTrailsOfAMemberThatIsBehind looks up where each of 600 origins stood half a million batches ago.
func BenchmarkTrailsOfAMemberThatIsBehind(b *testing.B) {
	m := newTrailMaker(b, 256<<20, 1<<20)
	defer m.Close()
	var dots []causal.Dot
	for i := range 4_000_000 {
		if m.commit(causal.Origin(1+rand.IntN(600)), 1); i == 3_500_000 {
			dots = m.clock.Dots()
		}
	}
	b.Run("one by one", func(b *testing.B) {
		for b.Loop() {
			for _, d := range dots {
				m.Trails.Reaching(d)
			}
		}
	})
	b.Run("together", func(b *testing.B) {
		for b.Loop() {
			if found := len(m.Trails.ReachingEach(dots)); found != len(dots) {
				b.Fatalf("found %d of %d", found, len(dots))
			}
		}
	})
}
