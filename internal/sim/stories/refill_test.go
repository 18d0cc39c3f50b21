package stories

import (
	"fmt"
	"sync"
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

// A refill with a repair rate of 3,000 units a round shares an uplink of 3,750 with one link's live edits.
func TestRepairGivesWayToLiveTrafficButNeverStops(t *testing.T) {
	t.Parallel()
	const unit, repairRate, line = 1280, 3000, 3750
	const recordUnits, stepsPerRound, rounds = 10, 25, 2
	config := sim.Config{Members: 3, LogLimit: 256 << 20, Memory: 256 << 20, RepairRate: repairRate * unit}
	sim.Run(t, config, func(c *sim.Cluster) {
		sender, other, emptied := abc(c)
		records := 0
		write := func(unitsPerRound, steps int) {
			for range steps {
				began := time.Now()
				var crews sync.WaitGroup // a batch would wait for the line
				for range unitsPerRound / stepsPerRound / recordUnits {
					k := key(records)
					records++
					crews.Go(func() { sender.Put(k, randomValue(recordUnits*unit), causal.Context{}) })
				}
				crews.Wait()
				c.Sleep(c.Config.Round/stepsPerRound - time.Since(began))
			}
		}
		write(repairRate, 14*stepsPerRound)
		settle(c)
		emptied.Wipe()
		c.Net.ShareUplink(sender, []*sim.Member{other, emptied}, line*unit)
		c.Net.ShareUplink(other, []*sim.Member{sender, emptied}, line*unit)
		emptied.Start()
		c.Await("the refill to begin", sim.ConvergeRounds, func() bool { return emptied.Status().Repair.DeltaBytes > 0 })
		if recordsRead(sender) == 0 {
			sender, other = other, sender
		}

		for _, phase := range []struct{ live, repair int }{{0, 3000}, {750, 3000}, {1250, 2500}, {9000, 1500}, {0, 3000}} {
			write(phase.live, stepsPerRound/2)
			before := c.Net.Sent(sender, emptied)
			write(phase.live, rounds*stepsPerRound)
			repair := int(c.Net.Sent(sender, emptied)-before) / rounds / unit
			late := int(sender.Status().EditsTotal-other.Status().EditsTotal) * recordUnits
			check(c, repair >= phase.repair*98/100 && repair <= repairRate*102/100, "%+v: repair sent %d", phase, repair)
			if phase.live < line {
				check(c, late <= phase.live/5, "%+v: %d units of live edits wait behind the refill", phase, late)
			} else {
				c.Net.Cut(sender, other) // or the edits that it is owed would fill the line for ten rounds more
				other = sender
			}
		}
	})
}
