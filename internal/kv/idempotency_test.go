package kv_test

import (
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk"
)

func isTableRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, disk.TableSuffix)
}

func TestASlowReadOfAnIdempotencyRecordHoldsUpNoOtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Send(Named("once", Wagon))
		Must(t, d.Store().Flush(d.Context()))
		d.MustGet(Wagon) // so that only the idempotency record is read from the disk

		var retry, other sync.WaitGroup
		var stuck, saved atomic.Bool
		answer := make(chan struct{})
		d.Files.Before(func(op errorfs.Op) error {
			if isTableRead(op) && !stuck.Swap(true) {
				<-answer
			}
			return nil
		})
		retry.Go(func() { d.Send(Named("once", Wagon)) })
		if synctest.Wait(); !stuck.Load() {
			t.Fatal("the retry read no table")
		}
		other.Go(func() { saved.Store(d.Send(Named("another", "wagon/8")) != nil) })
		if synctest.Wait(); !saved.Load() {
			t.Error("a write is waiting for another's idempotency record to be read")
		}
		close(answer)
		retry.Wait()
		other.Wait()
		d.Want(Wagon, "x")
	})
}

func TestARetryThatOverlapsItsFirstAttemptMakesNoSecondVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.HoldWriters()
		var attempts sync.WaitGroup
		var answers [2][]kv.Result
		for i := range answers {
			attempts.Go(func() { answers[i] = d.Send(Named("once", Wagon)) })
		}
		synctest.Wait() // each has looked for an idempotency record, and found none
		d.ReleaseWriters()
		if attempts.Wait(); !reflect.DeepEqual(answers[0], answers[1]) {
			t.Errorf("one attempt got %v, and the other %v", answers[0], answers[1])
		}
		d.Want(Wagon, "x")
	})
}
