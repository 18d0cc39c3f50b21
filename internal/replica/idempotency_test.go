package replica

import (
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

func named(name, key string) Request {
	return Request{Ops: []Op{{Key: key, Value: []byte("x")}}, IdempotencyKey: name}
}

func (d *depot) send(req Request) []Result {
	results, _, err := d.Write(d.ctx, req)
	if err != nil {
		d.t.Error(err)
	}
	return results
}

func isTableRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, disk.TableSuffix)
}

func TestASlowReadOfAnIdempotencyRecordHoldsUpNoOtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		d.send(named("once", wagon))
		must(t, d.store.Flush(d.ctx))
		d.get(wagon) // so that only the idempotency record is read from the disk

		var retry, other sync.WaitGroup
		var stuck, saved atomic.Bool
		answer := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if isTableRead(op) && !stuck.Swap(true) {
				<-answer
			}
			return nil
		})
		retry.Go(func() { d.send(named("once", wagon)) })
		if synctest.Wait(); !stuck.Load() {
			t.Fatal("the retry read no table")
		}
		other.Go(func() { saved.Store(d.send(named("another", "wagon/8")) != nil) })
		if synctest.Wait(); !saved.Load() {
			t.Error("a write is waiting for another's idempotency record to be read")
		}
		close(answer)
		retry.Wait()
		other.Wait()
		d.want(wagon, "x")
	})
}

func TestARetryThatOverlapsItsFirstAttemptMakesNoSecondVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		must(t, d.lock.Lock(d.ctx))
		var attempts sync.WaitGroup
		var answers [2][]Result
		for i := range answers {
			attempts.Go(func() { answers[i] = d.send(named("once", wagon)) })
		}
		synctest.Wait() // each has looked for an idempotency record, and found none
		d.lock.Unlock()
		if attempts.Wait(); !reflect.DeepEqual(answers[0], answers[1]) {
			t.Errorf("one attempt got %v, and the other %v", answers[0], answers[1])
		}
		d.want(wagon, "x")
	})
}

func FuzzIdempotencyRecord(f *testing.F) {
	d := newDepot(f, 1)
	seen := d.put(wagon, "y", d.put(wagon, "x", causal.Context{}))
	seed := &idempotencyRecord{id: make([]byte, idempotencyIDBytes), head: seen.Mark, answers: []answer{{causal.Answer{Context: seen}, 1}}, ops: 1}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := parseIdempotencyRecord(data); err == nil {
			if again, err := parseIdempotencyRecord(c.encode()); err != nil || len(again.answers) != len(c.answers) {
				t.Fatalf("%v reads back as %v, %v", c, again, err)
			}
			c.resultsFor(make([]Op, len(c.answers)))
		}
	})
}
