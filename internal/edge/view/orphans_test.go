package view

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
)

func TestAnOrphanHasOnlyFieldsThatWereWritten(t *testing.T) {
	was := overlay.Shrink(causal.Record{Versions: []causal.Version{{
		Dot:   causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1},
		Value: fmt.Appendf(nil, `{"note":"%09000d","result":"pass","bay":4}`, 0),
		Cut:   causal.CutParts(3, func(part int) bool { return part != 1 }),
	}}})
	orphans := orphansOf(document.Prefix+"exam/1", was, causal.Record{}, wire.Commit{}, time.Time{})
	if len(orphans) != 1 || string(orphans[0].Value) != `{"result":"pass"}` {
		t.Errorf("it keeps %+v", orphans)
	}
}
