package store_test

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/store"
)

func TestAStepOfCountingTheQueueIsBoundedThoughMostOfItHasBeenDequeued(t *testing.T) {
	const queued, limit = 5000, 300
	s, err := store.Open(store.Options{FS: disktest.New(), Dir: "/store", Memory: 64 << 20})
	check(t, err)
	defer s.Close()
	b := s.NewBatch()
	for counter := uint64(1); counter <= queued; counter++ {
		d := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: counter}
		if b.Enqueue(d, "wagon"); counter%1000 != 0 {
			b.Dequeue(d)
		}
	}
	b.Commit(1)
	found, steps := 0, 0
	for next, more := "", true; more; more, steps = next != "", steps+1 {
		var n, read int
		n, read, next, err = s.CountQueue(next, limit, func() {})
		if check(t, err); read > limit {
			t.Fatalf("a step has read %d entries", read)
		}
		found += n
	}
	if found != queued/1000 || steps < queued/limit {
		t.Errorf("it found %d tombstones in %d steps", found, steps)
	}
}
