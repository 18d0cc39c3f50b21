//go:build linux

package clients_test

import (
	"net/http"
	"testing"

	"depotledger.example/depot/internal/edge/wire"
)

func TestAnEmptyTabletPassesOverAFirstParentThatWasNotItsLast(t *testing.T) {
	t.Parallel()
	const here, elsewhere, missing = `{"away_ms":[9000,9000],"last":"here"}`, `{"away_ms":[0,20000],"last":"elsewhere"}`, ""
	for name, said := range map[string][2]string{
		"the times overlap":             {elsewhere, here},
		"a proxy answers for the first": {missing, here},
	} {
		t.Run(name, func(t *testing.T) {
			y := newYard(t, newTabletStage(t), "van")
			status := map[bool]int{false: http.StatusOK, true: http.StatusNotFound}
			y.toYork.faults.Store(wire.PolicyPath, answerWith(status[said[0] == missing], said[0]))
			y.toLeeds.faults.Store(wire.PolicyPath, answerWith(status[said[1] == missing], said[1]))
			y.want("its parent", y.openTab().run(`await tablet.ready(); return stated("parent")`), raw(`"leeds"`))
		})
	}
}
