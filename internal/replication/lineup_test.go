package replication

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// orderOf lines up links that have reached some times, behind one that waits so long for the core, and returns their order.
func orderOf(t *testing.T, wait time.Duration, reached ...int64) (order []int64) {
	synctest.Test(t, func(*testing.T) {
		var l lineup
		var links sync.WaitGroup
		links.Go(func() { l.pass(0, func() { time.Sleep(wait) }) })
		for _, at := range reached {
			synctest.Wait()
			links.Go(func() { l.pass(at, func() { order = append(order, at) }) })
		}
		if links.Wait(); l.busy() {
			t.Error("the lineup is busy after every link has passed")
		}
	})
	return order
}

func TestTheLinkWithTheOldestEditsHasTheCoreFirst(t *testing.T) {
	if order := orderOf(t, time.Millisecond, 30, 10, 40, 20); !slices.Equal(order, []int64{10, 20, 30, 40}) {
		t.Errorf("the order was %v", order)
	}
}

func TestALinkIsNotPassedOverForLongWhateverItsTimes(t *testing.T) {
	if order := orderOf(t, lineupWaitMax, 30, 10, 40, 20); !slices.Equal(order, []int64{30, 10, 40, 20}) {
		t.Errorf("the order was %v", order)
	}
}
