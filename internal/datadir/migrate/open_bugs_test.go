package migrate_test

import (
	"net/http"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/lab/cluster"
)

func TestAMigratedKeyAnswersNoOtherRequestThatHasAnOldContext(t *testing.T) {
	needHistory(t, cluster.Release11)
	t.Parallel()
	bugtest.ExpectFailure(t, "Lead3b", `the write got 200, and was not made`, func(t *testing.T) {
		t.Run("1.1", func(t *testing.T) {
			c := foundOld(t, cluster.Release11, 1)
			old := c.members[0]
			seen := c.write(old, "PUT", valuePath("wagon/8"), "fit", "")
			c.call(old, "PUT", valuePath("wagon/7"), "fit", "Idempotency-Key", "17")
			m := c.kill()[0]
			m.start()
			answer := m.call("PUT", valuePath("wagon/8"), "stopped", "Depot-Context", seen, "Idempotency-Key", "17")
			now := decode[record](t, m.call("GET", valuePath("wagon/8"), "").Body.Bytes())
			if answer.Code == http.StatusOK && now.Siblings[0].Value != "stopped" {
				t.Error("the write got 200, and was not made")
			}
		})
	})
}

func TestASalvageEntersTheUnsentEditsOfFormat1(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops2b", `it only lists map\[.*unsent at york`, func(t *testing.T) {
		_, members := unpack(t, "1.0-killed")
		york := members[0]
		members[1].start()
		members[2].start()
		york.refill()
		converge(t, members...)
		if listed := york.salvageOwn(); len(listed) > 0 {
			t.Fatalf("it only lists %q", listed)
		}
		converge(t, members...)
		york.showsBut(nil)
	})
}
