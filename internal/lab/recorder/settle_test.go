package recorder

import (
	"testing"

	"depotledger.example/depot/internal/lab/recorder/rig"
)

func TestOnlyARoundWithANewEditIsLeftOutOfTheBound(t *testing.T) {
	var late lateWrites
	m := new(rig.Member)
	for i, step := range []struct{ written, waited, want int }{
		{9, 0, 0},
		{9, 30, 0}, // the members are slow to agree
		{10, 30, 0},
		{10, 31, 1},
		{12, 31, 1}, // the same round
		{20, 50, 2},
		{20, 60, 2},
		{0, 61, 2}, // it has restarted
	} {
		if got := late.look(map[*rig.Member]*rig.Status{m: {Written: step.written}}, step.waited); got != step.want {
			t.Errorf("step %d: %d rounds are left out, want %d", i, got, step.want)
		}
	}
}
