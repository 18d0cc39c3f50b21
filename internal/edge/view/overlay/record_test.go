package overlay

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestTheViewDropsTheValuesThatHaveBeenCutFromAPatch(t *testing.T) {
	dot := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}
	patch := causal.Change{Adds: []causal.Version{{Dot: dot, Value: fmt.Appendf(nil, `{"report":"%09000d","exams":{"7":true}}`, 0)}}}
	cut := causal.Change{Cuts: []causal.VersionCut{{Dot: dot, Cut: causal.CutParts(2, func(part int) bool { return part == 0 })}}}
	for _, whole := range []bool{false, true} {
		folded, _ := Fold(nil, [][]byte{patch.Append(nil), cut.Append(nil)}, whole)
		if r, err := ParseRecord(folded); err != nil || string(r.Versions[0].Value) != `{"a":0,"exams":{"7":true}}` {
			t.Errorf("it keeps %.60s (%v)", r.Versions[0].Value, err)
		}
	}
}
