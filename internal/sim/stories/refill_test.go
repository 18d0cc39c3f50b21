package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestARefillFillsItsLineAndLeavesRoomForLiveEdits(t *testing.T) {
	t.Parallel()
	const records, recordBytes, looksPerRound = 2000, 16 << 10, 50
	for _, mbit := range []int{100, 500} {
		t.Run(fmt.Sprint(mbit, "Mbit"), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: 64 << 20}, func(c *sim.Cluster) {
				sender, other, emptied := abc(c)
				for i := range records {
					sender.Put(key(i), randomValue(recordBytes), causal.Context{})
					c.Sleep(time.Millisecond)
				}
				settle(c)
				rate := mbit * 1e6 / 8
				emptied.Wipe()
				c.Net.Cut(other, emptied)
				c.Net.ShareUplink(sender, []*sim.Member{other, emptied}, rate)
				emptied.Start()

				looks := 0
				for range sim.ConvergeRounds * looksPerRound {
					if s := emptied.Status(); s.Repair.StateDeltas > 0 {
						break
					} else if s.Repair.DeltaBytes == 0 {
						c.Sleep(c.Config.Round / looksPerRound)
						continue
					}
					sender.Put(key(records+looks), "live", causal.Context{})
					c.Sleep(c.Config.Round / looksPerRound)
					looks++
					late := sender.Status().EditsTotal - other.Status().EditsTotal
					check(c, late < looksPerRound/4, "%d live edits wait behind the refill", late)
				}
				carried := float64(emptied.Status().Repair.DeltaBytes)
				room := float64(rate) * c.Config.Round.Seconds() * float64(looks) / looksPerRound
				check(c, carried > records*recordBytes/2 && carried > 0.8*room, "the refill took %.0f of the line's %.0f bytes", carried, room)
				c.Heal()
				c.Converge()
			})
		})
	}
}
