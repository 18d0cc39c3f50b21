package edges_test

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/replica/replicatest"
)

// A simulated line has no server that times a request, so a limit on the body stands in for that.
func TestALargeWriteCrossesASlowLine(t *testing.T) {
	for _, bitsASecond := range []int64{28_000, 4000} {
		t.Run(fmt.Sprint(bitsASecond), func(t *testing.T) {
			story(t, func(y yard) {
				y.quarry.Line.SetRate(bitsASecond / 8)
				y.quarry.Line.SetBodyLimit(bitsASecond/8*int64(admission.SlowStall/time.Second), 0)
				y.atQuarry().put("wagon/photo", string(replicatest.Noise(100<<10)), "")
				y.atQuarry().put(wagon, "hot axle box", "")
				y.Sleep(10 * time.Minute)
				if unsent := y.quarry.Status().Edge.Pending; unsent > 0 {
					y.T.Fatalf("after ten minutes, %d of the 2 writes are unsent", unsent)
				}
				y.at(y.c).want(wagon, "hot axle box")
			})
		})
	}
}

func TestAParentStandsInForAWriteThatTakesMinutesToReachIt(t *testing.T) {
	story(t, func(y yard) {
		y.a.PowerCut()
		y.quarry.Line.SetRate(5000)
		y.atQuarry().put(wagon, string(replicatest.Noise(700<<10)), "")
		y.Sleep(15 * time.Minute)
		if len(y.c.Values(wagon)) != 1 {
			y.T.Errorf("the write has not arrived: %+v", y.quarry.Status().Edge)
		}
	})
}
