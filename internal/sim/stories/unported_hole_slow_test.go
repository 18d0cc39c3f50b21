//go:build unported

package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

func TestALargeValueIsRepairedOverASlowLine(t *testing.T) {
	t.Parallel()
	const photoBytes, rate = 512 << 10, 8 << 10
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, damaged := c.Members[0], c.Members[1]
		photo := randomValue(photoBytes)
		a.Put(wagon, photo, nil)
		stock(c)
		flipText(c, damaged, []byte(photo[photoBytes/2:][:32]))
		c.Net.Shape(a, damaged, sim.Delay, rate)
		scrub(c, damaged)
		check(c, !sound(damaged), "it has found no damage")
		c.Await("the repair", 6*photoBytes/rate, func() bool { return sound(damaged) })
		check(c, damaged.Values(wagon)[0] == photo, "it has another value")
	})
}

// The peer always has some write that it must sync before it answers.
func TestDamageIsRepairedFromABusyPeerWithASlowDisk(t *testing.T) {
	t.Parallel()
	for _, round := range []time.Duration{time.Second, 100 * time.Millisecond} {
		t.Run(fmt.Sprint("rounds of ", round), func(t *testing.T) { repairFromASlowDisk(t, round) })
	}
}
