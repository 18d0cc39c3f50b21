package store

import (
	"context"
	"testing"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// An agingStore has long trails of its first origin, and only short ones of its second.
type agingStore struct {
	*trailMaker
	t      rapid.TB
	stable causal.Clock
	tight  bool
}

var longOrigin, shortOrigin, renamedOrigin = causal.NewOrigin(1, 1), causal.NewOrigin(2, 1), causal.NewOrigin(1, 2)

func newAgingStore(t rapid.TB, longEra uint64) *agingStore {
	s, err := Open(Options{FS: vfstest.NewMem(), Dir: storeDir, Memory: 1 << 20, TrailEra: 2, LongTrailEra: longEra})
	must(t, err)
	return &agingStore{trailMaker: &trailMaker{Store: s, clock: causal.Clock{}, position: 2}, t: t, stable: causal.Clock{}}
}

// pass makes some eras, each with one edit of either origin.
func (s *agingStore) pass(eras int, stable bool) {
	for range eras {
		s.commit(longOrigin, 1)
		if s.commit(shortOrigin, 1); stable {
			s.stable = s.clock.Clone()
		}
		must(s.t, s.Flush(context.Background()))
		must(s.t, s.Trails.Age(context.Background(), Aging{
			Unstable: func(d causal.Dot) bool { return s.stable[d.Origin] < min(d.Counter+1, s.clock[d.Origin]) },
			Long:     func(o causal.Origin) bool { return o == longOrigin },
			Tight:    s.tight, Task: &budget.Task{}, Exclusive: func(commit func()) error { commit(); return nil },
		}))
	}
}

func (s *agingStore) reopen() {
	must(s.t, s.Compact(context.Background()))
	must(s.t, s.Close())
	var err error
	s.Store, err = Open(s.opts)
	must(s.t, err)
}

// kept returns how many of an origin's last digests every kind of lookup finds. They must be unbroken.
func (s *agingStore) kept(o causal.Origin) uint64 {
	var dots []causal.Dot
	must(s.t, s.Trails.From(causal.Dot{Origin: o, Counter: 1}, func(trail causal.Trail) bool {
		for h := range trail.Heads() {
			dots = append(dots, h.Dot)
		}
		return true
	}))
	kept, ends := uint64(len(dots)), s.Trails.ReachingEach(dots)
	for i, d := range dots {
		if d.Counter != s.clock[o]-kept+uint64(i)+1 || ends[d].Dot != d {
			s.t.Fatalf("the trails up to %d have %v, and find %d of those together", s.clock[o], dots, len(ends))
		}
	}
	gaps, err := s.Trails.Gaps(context.Background(), &budget.Task{}, causal.Clock{o: s.clock[o]})
	if must(s.t, err); len(gaps) > 1 || len(gaps) == 1 && gaps[0].Last != s.clock[o]-kept {
		s.t.Fatalf("%d of %d are kept, and the gaps are %v", kept, s.clock[o], gaps)
	}
	return kept
}

func TestTrailsOutlastTheirErasIfTheyAreLongOrNotStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newAgingStore(t, 1<<20)
		defer func() { s.Close() }()
		for range rapid.IntRange(1, 5).Draw(t, "spells") {
			s.pass(rapid.IntRange(1, 14).Draw(t, "eras"), rapid.Bool().Draw(t, "stable"))
			if rapid.Bool().Draw(t, "reopen") {
				s.reopen()
			}
			made, unstable := s.clock[shortOrigin], s.clock[shortOrigin]-s.stable[shortOrigin]
			if long, short := s.kept(longOrigin), s.kept(shortOrigin); long != made || short < min(made, max(unstable+1, trailEras)) || short > max(unstable, trailEras)+2 {
				t.Fatalf("of %d digests each, with %d that are not stable, it has %d long and %d short", made, unstable, long, short)
			}
		}
	})
}

func TestTrailsAreBoundedAndYieldToADiskThatIsShortOfRoom(t *testing.T) {
	s := newAgingStore(t, 200)
	defer func() { s.Close() }()
	s.pass(2*heldErasMax, false)
	long, short := s.kept(longOrigin), s.kept(shortOrigin)
	if short > heldErasMax+1 || long <= short || long > short+50 {
		t.Errorf("with nothing stable it has %d long and %d short", long, short)
	}
	s.tight = true
	s.pass(trailEras+1, false)
	if long, short = s.kept(longOrigin), s.kept(shortOrigin); max(long, short) > trailEras+1 {
		t.Errorf("with no room it has %d long and %d short", long, short)
	}
}

func TestARenameMovesTheLongTrails(t *testing.T) {
	s := newAgingStore(t, 1<<20)
	defer func() { s.Close() }()
	s.pass(3*trailEras, true)
	entries, err := s.Trails.renamed(causal.Fork{Origin: longOrigin, Common: 2, As: renamedOrigin})
	must(t, err)
	b := s.NewBatch()
	b.entries = append(b.entries, entries...)
	b.Commit(0)
	if _, found := s.Trails.Reaching(causal.Dot{Origin: longOrigin, Counter: 3}); found {
		t.Error("the branch still has its old name")
	} else if _, found := s.Trails.Reaching(causal.Dot{Origin: renamedOrigin, Counter: 3}); !found {
		t.Error("the branch lacks its new name")
	}
}

// Release 1.0 renames a branch's trails, and knows nothing of the ends that are kept for good.
func TestAnEndOfFormatOneIsNotBelievedOnceItsOriginHasForked(t *testing.T) {
	t.Parallel()
	s := newAgingStore(t, 0)
	defer s.Close()
	end := causal.Head{Dot: causal.Dot{Origin: longOrigin, Counter: 9}, Digest: 1 << 20}
	b := s.NewBatch()
	b.KeepEnd(end)
	b.Commit(0)
	for _, common := range []uint64{9, 8} {
		s.mu.Lock()
		s.progress.Branches.Forks = causal.Forks{{Origin: longOrigin, Common: common, As: renamedOrigin}}
		s.mu.Unlock()
		_, one := s.Trails.Reaching(end.Dot)
		_, each := s.Trails.ReachingEach([]causal.Dot{end.Dot})[end.Dot]
		if want := common == end.Counter; one != want || each != want {
			t.Errorf("with a fork after %d, the end is found: %v and %v", common, one, each)
		}
	}
}
