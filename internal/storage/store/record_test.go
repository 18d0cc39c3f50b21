package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
	"depotledger.example/depot/internal/storage/wide"
)

// A crowd is a model of one record that blind changes take in and out of the wide form.
type crowd struct {
	*rand.Rand
	versions map[causal.Dot]causal.Version
	made     uint64
}

func (c *crowd) change() (change causal.Change) {
	for _, d := range slices.SortedFunc(maps.Keys(c.versions), causal.Dot.Compare) {
		if c.IntN(400) == 0 {
			change.Removes = append(change.Removes, d)
		} else if c.IntN(800) == 0 {
			part := c.IntN(3)
			cut := causal.CutParts(3, func(i int) bool { return i == part })
			change.Cuts = append(change.Cuts, causal.VersionCut{Dot: d, Cut: cut})
		}
	}
	if c.IntN(300) == 0 {
		change = causal.Change{Removes: slices.SortedFunc(maps.Keys(c.versions), causal.Dot.Compare)}
	}
	c.made++
	size := []int{0, 300, 3000, c.IntN(3 * wide.NarrowBytesMax)}[min(c.IntN(16)/5, 3)]
	change.Adds = []causal.Version{{Dot: causal.Dot{Origin: causal.Origin(1 + c.IntN(50)), Counter: c.made}, Value: bytes.Repeat([]byte{'a' + byte(c.made%26)}, size)}}

	after := c.record().Change().Clone().Then(change).Record()
	clear(c.versions)
	for _, v := range after.Versions {
		c.versions[v.Dot] = v
	}
	return change
}

func (c *crowd) record() causal.Record {
	return causal.Record{Versions: slices.SortedFunc(maps.Values(c.versions), func(v, w causal.Version) int { return v.Dot.Compare(w.Dot) })}
}

func wantRecord(t *testing.T, what string, record Record, want causal.Record) {
	t.Helper()
	defer record.Close()
	got, err := record.Whole()
	if must(t, err); !slices.EqualFunc(got.Versions, want.Versions, func(v, w causal.Version) bool {
		return v.Dot == w.Dot && v.Cut == w.Cut && bytes.Equal(v.Value, w.Value)
	}) {
		t.Fatalf("%s gave %d versions, which are not the model's %d", what, len(got.Versions), len(want.Versions))
	}
}

func TestAWideRecordReadsTheSameHoweverItIsFolded(t *testing.T) {
	for seed := range uint64(4) {
		s := open(t, vfstest.NewMem())
		c := crowd{Rand: rand.New(rand.NewPCG(seed, 0)), versions: map[causal.Dot]causal.Version{}}
		apply(s, "a", 1)
		// A walk stands before the record while later changes come, and must not see them.
		walk, then := s.Records("a"), c.record()
		for range 1000 {
			b := s.NewBatch()
			b.Change("k", c.change())
			b.Commit(0)
			switch roll := c.IntN(200); {
			case roll == 0:
				must(t, s.Compact(t.Context()))
			case roll < 3:
				must(t, s.Flush(t.Context()))
			case roll < 25:
				record, err := s.Read("k")
				must(t, err)
				wantRecord(t, "a read", record, c.record())
			case roll < 35:
				var record Record
				if walk.Next(); walk.Valid() {
					record = walk.Record()
				}
				must(t, walk.Close())
				wantRecord(t, "a walk", record, then)
				walk, then = s.Records("a"), c.record()
			}
		}
		must(t, walk.Close())
	}
}

func TestAReadOfAKeyThatFillsAMemtableVisitsFewOfItsChanges(t *testing.T) {
	s, err := Open(Options{FS: vfstest.NewMem(), Dir: storeDir, Memory: 64 << 20})
	must(t, err)
	defer s.Close()
	const versions = 50_000
	for n := range uint64(versions) {
		apply(s, "k", n+1)
	}
	record, err := s.Read("k")
	must(t, err)
	defer record.Close()
	if operands := len(record.long.Operands); operands > versions/20 || len(held(t, s, "k")) != versions {
		t.Errorf("%d versions are folded from %d changes", len(held(t, s, "k")), operands)
	}
}
