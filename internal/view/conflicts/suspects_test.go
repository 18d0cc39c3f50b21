package conflicts

import (
	"fmt"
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
				s.notice(&causal.Edit{Key: fmt.Sprint(time.Now(), i)}, time.Now().UnixMilli())
			}
			for _, key := range suspected {
				s.notice(&causal.Edit{Key: key, Contested: true}, time.Now().UnixMilli())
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
		if s.notice(&edits[i%len(edits)], made+int64(i)*1000/perSecond); i%perSecond == 0 {
			s.take(time.Second, true)
		}
	}
}
