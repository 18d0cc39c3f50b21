package fleet

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var searches = flag.Int("searches", 1, "how many seeded pairs of troubles to play")

// trapped are the seeds that once found a trap. They are always played.
var trapped = []int{19}

// troubles each draw their flags. The logs hold 20 s of the usual load.
var troubles = []func(*rand.Rand) string{
	func(r *rand.Rand) string { return fmt.Sprint("--surge=", 2+r.IntN(3)) },
	func(r *rand.Rand) string { return fmt.Sprintf("--down=0.%d", 20+r.IntN(30)) },
	func(*rand.Rand) string { return "--restart" },
	func(r *rand.Rand) string { return fmt.Sprint("--delay=", 2+r.IntN(2)) },
	func(r *rand.Rand) string { return fmt.Sprint("--slow-relays=", 1+r.IntN(10)) },
	func(r *rand.Rand) string { return fmt.Sprintf("--split=%ds", 8+r.IntN(30)) },
}

// A trap is a state that a fleet does not leave while the load goes on, though it has time to spare.
func TestNoPairOfTroublesTrapsTheFleet(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= max(*searches, slices.Max(trapped)); seed++ {
		if seed > *searches && !slices.Contains(trapped, seed) {
			continue
		}
		r := rand.New(rand.NewPCG(uint64(seed), 64))
		flags := []string{fmt.Sprint("--seed=", seed), fmt.Sprint("--members=", 57+r.IntN(90))}
		for _, i := range r.Perm(len(troubles))[:2] {
			flags = append(flags, troubles[i](r))
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			setting := scaled + "--trouble-for=12s --log-edits=500000 --delta-rate=30000 --load-on=150s "
			got := run(t, setting+strings.Join(flags, " "), coarse()).Recovery
			last := got.Seconds[len(got.Seconds)-1]
			t.Logf("%s: live after %v, with %d state deltas", flags, got.After, last.Deltas)
			if !got.Live {
				t.Errorf("it is still behind: %+v", last)
			}
			wantNoThinLine(t, got)
		})
	}
}
