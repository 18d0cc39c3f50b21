package conflicts

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
)

func TestOnlyRestlessKeysAreLeftWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s suspects
		s.init(4 << 20)
		round := func(all bool, want []string, suspected ...string) {
			t.Helper()
			for i := range 2 * s.calm {
				s.notice(&causal.Edit{Key: fmt.Sprint(time.Now(), i)}, causal.Dot{Origin: 1, Counter: 1}, time.Now().UnixMilli())
			}
			for _, key := range suspected {
				s.notice(&causal.Edit{Key: key, Contested: true}, causal.Dot{Origin: 1, Counter: 1}, time.Now().UnixMilli())
			}
			time.Sleep(time.Second)
			got := slices.DeleteFunc(s.take(time.Second, all).keys, func(key string) bool { return key != "hot" && key != "cold" })
			if !slices.Equal(got, want) {
				t.Fatalf("it takes %q, want %q", got, want)
			}
		}
		round(false, []string{"cold"}, "hot", "hot", "cold")
		round(false, nil, "hot")
		round(true, []string{"hot"}, "hot")
		round(false, nil, "hot", "hot")
		round(false, []string{"hot"})
	})
}

func TestARunOfEditsIsSuspectedOnlyOnceAnotherOriginHasJoinedIt(t *testing.T) {
	recent := recentEdits{maphash.MakeSeed(), make([]recentBucket, 1)}
	const york, leeds, start = 1 << 40, 2 << 40, 1_800_000_000_000
	for i, edit := range []struct {
		origin    causal.Origin
		second    int64
		suspected bool
	}{{york, 0, false}, {york, 1, false}, {leeds, 2, true}, {leeds, 3, true}, {york, 20, false}, {york, 21, false}, {leeds, 22, true}} {
		at := start + 1000*edit.second
		dot := causal.Dot{Origin: edit.origin, Counter: uint64(i + 1)}
		if got := recent.add(&causal.Edit{Key: "wagon/7"}, dot, at, at, spreadWithin); got != edit.suspected {
			t.Errorf("edit %d is suspected: %v", i, got)
		}
	}
}

func TestAnEditThatAwaitsTheLastIsNotSuspectedUnlessThatWas(t *testing.T) {
	recent := recentEdits{maphash.MakeSeed(), make([]recentBucket, 1)}
	const at = 1_800_000_000_000
	york, leeds, hull := causal.NewOrigin(1, 7), causal.NewOrigin(2, 7), causal.NewOrigin(3, 7)
	for i, edit := range []struct {
		dot, awaits causal.Dot
		suspected   bool
	}{
		{causal.Dot{Origin: york, Counter: 1}, causal.Dot{}, false},
		{causal.Dot{Origin: leeds, Counter: 1}, causal.Dot{Origin: york, Counter: 1}, false},
		{causal.Dot{Origin: leeds, Counter: 2}, causal.Dot{Origin: leeds, Counter: 1}, false},
		{causal.Dot{Origin: hull, Counter: 1}, causal.Dot{Origin: leeds, Counter: 1}, true},
		{causal.Dot{Origin: york, Counter: 2}, causal.Dot{Origin: hull, Counter: 1}, true},
	} {
		e := causal.Edit{Key: "wagon/7", Awaits: []causal.Awaited{{Dot: edit.awaits}}}
		if got := recent.add(&e, edit.dot, at, at, spreadWithin); got != edit.suspected {
			t.Errorf("edit %d is suspected: %v", i, got)
		}
	}
}

// BenchmarkNotice measures all that the index adds to applying an edit, at a busy replica with 1 GiB.
func BenchmarkNotice(b *testing.B) {
	var s suspects
	s.init(1 << 30)
	edits := make([]causal.Edit, 1<<20)
	for i := range edits {
		record := rand.IntN(40_000_000)
		if i%10 == 0 {
			record %= 1000
		}
		edits[i].Key = fmt.Sprintf("wagon/%08d/part/0003", record)
	}
	const perSecond = 25_000
	made := time.Now().UnixMilli()
	for i := 0; b.Loop(); i++ {
		if s.notice(&edits[i%len(edits)], causal.Dot{Origin: causal.Origin(i % 600), Counter: 1}, made+int64(i)*1000/perSecond); i%perSecond == 0 {
			s.take(time.Second, true)
		}
	}
}
