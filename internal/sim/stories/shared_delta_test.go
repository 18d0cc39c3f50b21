package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/transfer"
)

const sideMembers = 7

// splitPastTheLogs cuts the last member off, and has both sides edit and delete the same records. The others
// form a tree: a asks across the cut, b and c follow it, d and e follow b, and f and g follow c.
func splitPastTheLogs(c *sim.Cluster) (side []*sim.Member, away *sim.Member) {
	side, away = c.Members[:sideMembers], c.Members[sideMembers]
	fill(away, 0, 100)
	c.Converge()
	workAlone(c, away, 0)
	erase(away, 0, 20)
	away.ShedOwnEdits()
	fill(side[4], 10, 20)
	erase(side[5], 90, 20)
	c.Await("the side to be level", 20, func() bool { return c.Level(side...) })
	return side, away
}

func recordsSent(m *sim.Member) uint64     { return m.Status().Repair.DeltaRecordsSent }
func recordsReceived(m *sim.Member) uint64 { return m.Status().Repair.DeltaRecordsReceived }

// sharing is slowRepair, at a rate that lets a holder feed its followers.
func sharing() sim.Config {
	config := slowRepair(sideMembers + 1)
	config.RepairRate *= 2
	return config
}

func TestASideSharesOneStateDeltaWhichCrossesTheHealedCutOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sharing(), func(c *sim.Cluster) {
		side, away := splitPastTheLogs(c)
		across := func() (bytes int64) {
			for _, m := range side {
				bytes += c.Net.Sent(away, m)
			}
			return bytes
		}
		before, sentBefore := across(), total(c.Members, recordsSent)
		c.Heal()
		c.Await("all to be receiving", 40, every(side, isStaging))
		wantLive(c, side[6], side[0], wagon)
		c.Await("everything to spread", 25, func() bool { return c.Level() })
		sent, bytes := total(c.Members, recordsSent)-sentBefore, across()-before
		check(c, sent < 2*changed, "%d records were sent from snapshots", sent)
		check(c, bytes < 2*changed*valueBytes, "%d bytes crossed the cut", bytes)
		c.Converge()
	})
}

func TestASharedStateDeltaGoesOnWhereItStoppedAfter(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *sim.Cluster, holder, follower *sim.Member){
		"its holder loses power": func(_ *sim.Cluster, holder, _ *sim.Member) { holder.PowerCut() },
		"its holder restarts":    func(c *sim.Cluster, holder, _ *sim.Member) { restart(c, holder) },
		"its holder's disk fills": func(c *sim.Cluster, holder, _ *sim.Member) {
			holder.Disk.SetCapacity(1)
			c.Rounds(5)
			holder.Disk.SetCapacity(1 << 40)
		},
		"it is cut from its holder": func(c *sim.Cluster, holder, follower *sim.Member) { c.Net.Cut(holder, follower) },
		"it loses power": func(_ *sim.Cluster, _, follower *sim.Member) {
			follower.PowerCut()
			follower.Start()
		},
		"its holder's line turns thin": func(c *sim.Cluster, holder, follower *sim.Member) {
			c.Net.Shape(holder, follower, sim.Delay, 200)
		},
		"a second cut": func(c *sim.Cluster, _, _ *sim.Member) {
			c.Partition(c.Members[sideMembers])
			c.Rounds(4)
			c.Heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sharing(), func(c *sim.Cluster) {
				side, away := splitPastTheLogs(c)
				holder, follower := side[1], side[3]
				before := recordsReceived(follower)
				c.Heal()
				c.Await("half of it", 40, func() bool { return recordsReceived(follower) > before+changed/2 })
				check(c, follower.Status().CatchUp.Peer == holder.Name, "it follows %s", follower.Status().CatchUp.Peer)
				fault(c, holder, follower)
				if recordsReceived(follower) < before+changed/2 { // it counts from its start
					before = 0
				}
				c.Await("the install", 80, func() bool { return follower.Clock().CoversAll(away.Clock()) })
				received := recordsReceived(follower) - before
				check(c, received < changed*5/4 && (before > 0 || received > 0), "it received %d records", received)
				c.Net.Shape(holder, follower, sim.Delay, 0)
				if c.Heal(); !holder.Up() {
					holder.Start()
				}
				c.Await("everything to spread", 100, func() bool { return c.Level() })
				c.Converge()
			})
		})
	}
}

func TestASideWhoseFirstMemberIsLostMidwayStillCatchesUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sharing(), func(c *sim.Cluster) {
		side, _ := splitPastTheLogs(c)
		c.Heal()
		c.Await("all to be receiving", 40, every(side, isStaging))
		side[0].PowerCut()
		c.Await("the others to be level", 100, func() bool { return c.Level(c.Up()...) })
		side[0].Start()
		c.Converge()
	})
}

// The first member has had a state delta already, which it has yet to pass on to some others, when the next is due.
func TestAMemberThatLacksWhatAParcelLeavesOutAsksForItsOwnStateDelta(t *testing.T) {
	t.Parallel()
	config := slowRepair(sideMembers + 1)
	config.RepairRate /= 2
	sim.Run(t, config, func(c *sim.Cluster) {
		carrier, away := c.Members[0], c.Members[sideMembers]
		c.Converge()
		workAlone(c, away, 0)
		c.Net.Mend(away, carrier)
		c.Await("the first state delta", 100, func() bool { return stateDeltas(carrier) > 0 })
		c.Partition(away)
		workAlone(c, away, changed)
		c.Heal()
		c.Await("everything to spread", 400, func() bool { return c.Level() })
		check(c, c.Said("the parcel is not for this member"), "no member was offered a parcel that it could not use")
		c.Converge()
	})
}

// stallAHolder heals a split, and returns once the followers of a holder that can stage no more have installed.
func stallAHolder(c *sim.Cluster) (holder *sim.Member, release func()) {
	side, away := splitPastTheLogs(c)
	holder = side[1]
	c.Heal()
	c.Await("all to be receiving", 40, every(side, isStaging))
	release = holder.Disk.HangSyncs(transfer.IncomingDir + "/")
	for _, follower := range side[3:5] {
		c.Await("the install", 25, func() bool {
			up := follower.Status().CatchUp
			check(c, up == nil || up.Kind == "replay" || up.Peer == holder.Name, "%s has left its holder", follower.Name)
			return follower.Clock().CoversAll(away.Clock())
		})
	}
	check(c, !holder.Clock().CoversAll(away.Clock()), "the holder was not held up")
	return holder, release
}

func TestASlowHolderDoesNotHoldUpItsFollowers(t *testing.T) {
	t.Parallel()
	sim.Run(t, sharing(), func(c *sim.Cluster) {
		sentBefore := total(c.Members, recordsSent)
		_, release := stallAHolder(c)
		release()
		c.Await("everything to spread", 25, func() bool { return c.Level() })
		sent := total(c.Members, recordsSent) - sentBefore
		check(c, sent < 2*changed, "%d records were sent from snapshots", sent)
		c.Converge()
	})
}

func TestAHolderThatLosesThePartsThatItHasYetToStageStillCatchesUp(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(c *sim.Cluster, holder *sim.Member, release func()){
		"by a power cut": func(_ *sim.Cluster, holder *sim.Member, release func()) {
			release()
			holder.PowerCut()
			holder.Start()
		},
		"by a full disk": func(c *sim.Cluster, holder *sim.Member, release func()) {
			holder.Disk.SetCapacity(1)
			c.Rounds(3)
			holder.Disk.SetCapacity(1 << 40)
			c.Rounds(3)
			release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sharing(), func(c *sim.Cluster) {
				holder, release := stallAHolder(c)
				fault(c, holder, release)
				c.Await("everything to spread", 100, func() bool { return c.Level() })
				c.Converge()
			})
		})
	}
}
