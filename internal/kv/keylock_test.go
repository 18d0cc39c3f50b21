package kv_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// crowdedDepot has a record of 200 siblings, whose lock the test holds.
func crowdedDepot(t *testing.T, valueBytes int) (_ *Depot, seen causal.Context) {
	d := NewDepot(t, 1)
	d.Crowd(199, 1, valueBytes)
	d.Put(Wagon, "new", causal.Context{})
	d.Put("other", "calm", causal.Context{})
	seen = d.MustGet(Wagon).Context
	Must(t, d.KV().LockKey(t.Context(), Wagon))
	return d, seen
}

func TestACrowdOfReadsNeitherShutsOutNorOvertakesTheWriteThatMerges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, seen := crowdedDepot(t, 400)
		var calls sync.WaitGroup
		var displaced atomic.Int32
		for range kv.WaitersMin {
			calls.Go(func() {
				if item, _, err := d.Get(t.Context(), Wagon); errors.Is(err, engine.ErrOverloaded) {
					displaced.Add(1)
				} else if err != nil || len(item.Siblings) != 1 {
					t.Errorf("a read that waited got %d siblings and %v, and want the merged one", len(item.Siblings), err)
				}
			})
		}
		synctest.Wait()
		_, _, err := d.Get(t.Context(), Wagon)
		WantError(t, "one read too many", err, engine.ErrOverloaded)
		d.Want("other", "calm")
		calls.Go(func() { d.Put(Wagon, "merged", seen) })
		synctest.Wait()
		d.KV().UnlockKey(Wagon)
		if calls.Wait(); displaced.Load() != 1 {
			t.Errorf("the write took the places of %d reads", displaced.Load())
		}
	})
}

func TestEndlessSmallWritesAreAllMadeAndLetAReadThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := crowdedDepot(t, 20)
		var calls sync.WaitGroup
		var read atomic.Bool
		const writers = 10 * kv.WaitersMin
		for range writers {
			calls.Go(func() {
				for !read.Load() { // or until the record is full, which fails the test
					d.Put(Wagon, "blind", causal.Context{})
				}
			})
		}
		calls.Go(func() {
			defer read.Store(true)
			if item, _, err := d.KV().ReadItem(t.Context(), Wagon, true); err != nil || len(item.Siblings) != 200+writers {
				t.Errorf("the read got %d siblings and %v", len(item.Siblings), err)
			}
		})
		synctest.Wait()
		d.KV().UnlockKey(Wagon)
		calls.Wait()
	})
}

func TestACallThatGivesUpWaitingForAKeyLeavesItsLockToOthers(t *testing.T) {
	for range 20 { // it may be given the lock just as it gives up
		synctest.Test(t, func(t *testing.T) {
			d, _ := crowdedDepot(t, 20)
			impatient, giveUp := context.WithCancel(t.Context())
			var calls sync.WaitGroup
			calls.Go(func() { d.Get(impatient, Wagon) })
			synctest.Wait()
			giveUp()
			d.KV().UnlockKey(Wagon)
			calls.Wait()
			d.Replace("merged")
			d.Want(Wagon, "merged")
		})
	}
}

func TestACrowdedRecordThatNobodyEditsIsReadWithoutItsLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, _ := crowdedDepot(t, 20)
		time.Sleep(time.Minute)
		if got := len(d.MustGet(Wagon).Siblings); got != 200 {
			t.Errorf("the read got %d siblings", got)
		}
	})
}
