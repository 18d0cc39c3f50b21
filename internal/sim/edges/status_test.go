package edges_test

import (
	"encoding/json"
	"testing"
	"time"

	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/roster"
)

func TestAnEdgeIsListedUnderItsNewParentThoughTheLastOnesClockIsFast(t *testing.T) {
	story(t, func(y yard) {
		y.Rounds(10)
		y.a.PowerCut()
		const key = roster.EdgePrefix + "status/quarry"
		old := y.c.Get(key)
		var status map[string]any
		y.Must(json.Unmarshal(old.Siblings[0].Value, &status))
		status["seen"] = time.Now().Add(time.Hour)
		text, _ := json.Marshal(status)
		y.c.Put(key, string(text), old.Context)
		y.quarry.MoveTo(y.b)
		y.Rounds(20)
		if list, err := y.Client(y.c).Edges(y.T.Context()); err != nil || list[0].Parent != "b" {
			y.T.Errorf("the list is %+v, with the error %v", list, err)
		}
	})
}

func TestAWriteThatWaitsAgesThoughTheClockIsSetBack(t *testing.T) {
	story(t, func(y yard) {
		y.quarry.Line.Refuse(wire.PushPath)
		y.quarry.Suspend(time.Hour)
		y.Rounds(2)
		y.atQuarry().put(wagon, "stopped", "")
		y.quarry.Suspend(-time.Hour)
		if y.Sleep(time.Minute); y.quarry.Status().Edge.OldestPendingSeconds < 59 || !y.quarry.Says("writes_waiting") {
			y.T.Errorf("the status is %+v", y.quarry.Status().Edge)
		}
	})
}

func TestAnEdgeSaysThatItsCertificateIsExpiring(t *testing.T) {
	story(t, func(y yard) {
		for days, want := range map[int]bool{10: true, 365: false} {
			y.quarry.Options.Expiry = func() time.Time { return time.Now().AddDate(0, 0, days) }
			if y.quarry.Restart(); y.quarry.Says("certificate_expiring") != want {
				y.T.Errorf("with %d days left, the conditions are %+v", days, y.quarry.Status().Conditions)
			}
		}
	})
}
