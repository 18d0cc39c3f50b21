package causaltest

import (
	"flag"
	"runtime"
	"strings"
	"sync"
	"testing"
)

var (
	historyCount = flag.Int("model.histories", 0, "how many histories the slow model plays, in place of each test's own number")
	firstSeed    = flag.Uint64("model.seed", 0, "the seed of the first of them")
)

// historySteps is the length of each history.
const historySteps = 260

// Run plays so many worlds, or a tenth of that under -short. It fails the test with the trace of one that
// the oracle objects to, or if one of the wanted things never happened.
func Run(t *testing.T, kind Kind, histories int, wanted ...string) {
	if *historyCount > 0 {
		histories = *historyCount
	} else if testing.Short() {
		histories, wanted = histories/10, nil
	}
	var mu sync.Mutex
	var players sync.WaitGroup
	reached, each := map[string]int{}, runtime.GOMAXPROCS(0)
	for first := range each {
		players.Go(func() {
			for i := first; i < histories && !t.Failed(); i += each {
				seed, counts := *firstSeed+uint64(i), map[string]int{}
				w := NewWorld(seed, kind, counts)
				err := w.Play(historySteps)
				mu.Lock()
				if err != nil && !t.Failed() {
					t.Errorf("%s\n%v\nTo play it again: -model.seed=%d -model.histories=1", strings.Join(w.Trace, "\n"), err, seed)
				}
				for what, n := range counts {
					reached[what] += n
				}
				mu.Unlock()
			}
		})
	}
	players.Wait()
	t.Log(reached)
	for _, what := range wanted {
		if reached[what] == 0 && *historyCount == 0 && !t.Failed() {
			t.Errorf("there were no %s", what)
		}
	}
}
