package lsm

import (
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestAStarvedMembersFlushWaitsUntilItsMemoryRunsOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opts := options(vfstest.NewMem())
		opts.MemtableBytes, opts.Budget = 1<<20, &budget.Budget{Cores: 1}
		opts.Budget.Review(0, time.Second)
		opts.Budget.Delivered(1<<20, time.Now().Add(-time.Minute))
		s := newSubject(t, opts, 1)
		rest, last := s.flushRest(newMemtable(&opts, nil)), time.Hour
		for n, held := 0, 0.0; held < stallMemtables; n++ {
			held = float64(s.Apply([]sstable.Entry{{Key: key(n), Value: make([]byte, 1000)}})) / (1 << 20)
			now := rest(0)
			if now > last || held < waitingMemtables && now < 100*budget.Slice {
				t.Fatalf("with %.2f memtables held it rests for %s, after %s", held, now, last)
			}
			last = now
		}
		if last != 0 {
			t.Errorf("it rests for %s while writes stall", last)
		}
	})
}

func TestAWalkSortsOnlyTheRegionsThatItComesTo(t *testing.T) {
	opts := options(vfstest.NewMem())
	opts.MemtableBytes, opts.Fences, opts.Regions = 64<<20, nil, [][]byte{key(100), key(200)}
	s := newSubject(t, opts, 1)
	for n := range 300 {
		s.Apply([]sstable.Entry{{Key: key(n * 7 % 300), Value: []byte("before")}})
	}
	w := s.Walk()
	defer w.Close()
	s.Apply([]sstable.Entry{{Key: key(250), Value: []byte("after"), Whole: true}})
	for region, from := range []int{90, 190, 240} {
		found := 0
		for ok := w.Seek(key(from), key(100*region+100)); ok && string(w.Value()) == "before"; ok = w.Next() {
			found++
		}
		if want := 100*region + 100 - from; found != want {
			t.Errorf("from %d it found %d keys, want %d", from, found, want)
		}
		for later := region + 1; later < 3; later++ {
			if unsorted := len(s.active.orders[later].unsorted); unsorted != 100 {
				t.Errorf("a walk of region %d has left %d keys of region %d unsorted", region, unsorted, later)
			}
		}
	}
}
