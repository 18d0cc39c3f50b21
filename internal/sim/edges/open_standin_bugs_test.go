package edges_test

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/edge/wire"
)

// The home hangs when a push has got through after an outage, and the pull has yet to begin again.
func TestAWriteLeavesInTwoMinutesThoughItsHomeHangsJustAfterAnOutage(t *testing.T) {
	bugtest.ExpectFailure(t, "Pledge4", `the write still waits`, func(t *testing.T) {
		story(t, func(y yard) {
			q := y.atQuarry()
			y.quarry.Line.Refuse(wire.PullPath)
			y.Must(y.a.Stop())
			y.a.Start()
			q.put(wagon, "first", "")
			y.Sleep(3 * time.Second)
			y.awaitValue(y.c, wagon, "first")
			y.quarry.Line.Refuse("")
			y.quarry.Line.Freeze(y.a.Name)
			y.Partition(y.a)
			q.put(numbered(1), "second", "")
			if y.Sleep(2 * time.Minute); len(y.c.Values(numbered(1))) == 0 {
				y.T.Error("the write still waits")
			}
			y.awaitValue(y.c, numbered(1), "second")
			y.Heal()
		})
	})
}
