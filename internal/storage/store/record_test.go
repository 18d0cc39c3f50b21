package store

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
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
				now := s.Moment()
				back := now.Records(Range{}, true)
				now.Close()
				wantRecord(t, "a backward walk", back.Record(), c.record())
				if back.Next(); !back.Valid() || back.Key() != "a" {
					t.Fatal("a backward walk did not go on to the key below")
				}
				must(t, back.Close())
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

// overwrite commits a change that replaces the version before it.
func overwrite(s *Store, counter uint64) {
	b, c := s.NewBatch(), change(counter, counter-1)
	c.Gone = []causal.Dropped{{Dot: dot(counter - 1)}}
	b.Change("k", c)
	b.Commit(0)
}

func TestARecordRemembersWhatHasGoneUntilItIsSettled(t *testing.T) {
	s := open(t, vfstest.NewMem())
	overwrite(s, 2)
	overwrite(s, 3)
	for stable, gone := range []int{1, 1, 1, 0} {
		b := s.NewBatch()
		b.RaiseWatermark(causal.Clock{origin: uint64(max(stable, 1))})
		b.Commit(0)
		must(t, s.Compact(t.Context()))
		if r, err := s.Get("k"); err != nil || len(r.Gone) != gone {
			t.Errorf("with %d stable edits it is %v, %v", stable, r, err)
		}
	}
}

func TestNothingIsForgottenUnderAWatermarkThatACrashWouldLose(t *testing.T) {
	files := disktest.New()
	s := open(t, files)
	for counter := uint64(2); counter <= 3; counter++ {
		overwrite(s, counter)
		must(t, s.Flush(t.Context()))
	}
	b := s.NewBatch()
	b.RaiseWatermark(causal.Clock{origin: 3})
	b.Commit(0)
	must(t, s.tree.Compact(t.Context()))

	s = open(t, files.Crash(0, 0))
	if r, err := s.Get("k"); err != nil || len(r.Gone) == 0 {
		t.Errorf("under the watermark %v, the record is %v: %v", s.Progress().Watermark, r, err)
	}
}

func FuzzProgress(f *testing.F) {
	f.Add((&Progress{Position: 1, Clock: causal.Clock{origin: 1}}).append(nil))
	f.Fuzz(func(t *testing.T, data []byte) { _, _ = parseProgress(data) })
}
