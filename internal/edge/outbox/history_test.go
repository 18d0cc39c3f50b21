package outbox_test

import (
	"fmt"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/edge/outbox/outboxtest"
)

// outboxtest.Play checks the promises: no label is used twice, no write is lost, the effects store the whole outbox,
// and all is sent once the faults end.
func TestEveryHistoryKeepsThePromisesAndReplaysExactly(t *testing.T) {
	seeds := uint64(200)
	if testing.Short() {
		seeds = 30
	}
	reached := map[string]bool{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			steps := outboxtest.Play(t, outboxtest.OnEdge, seed, 300)
			if !reflect.DeepEqual(steps, outboxtest.Play(t, outboxtest.OnEdge, seed, 300)) {
				t.Error("the same seed gives other steps")
			}
			for _, step := range steps {
				reached["a restore"] = reached["a restore"] || step.Lost
				reached["pushes at once"] = reached["pushes at once"] || len(step.Did.Pushes) > 1
				for _, push := range step.Did.Pushes {
					reached["setting aside"] = reached["setting aside"] || len(push.Ops[0].Writes) == 0
					reached["following"] = reached["following"] || len(push.Ops[0].After) > 0
					reached["a receipt that went back"] = reached["a receipt that went back"] || push.Disk == 0
				}
			}
		})
	}
	for what, happened := range reached {
		if !happened {
			t.Errorf("no history has %s", what)
		}
	}
}
