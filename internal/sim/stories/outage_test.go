package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// longOutage leaves the last member cut off, with 1,500 of 2,000 records changed,
// which is far more than any log holds.
func longOutage(c *sim.Cluster) (away *sim.Member) {
	away = c.Members[len(c.Members)-1]
	fill(c.Members[0], 0, 2000)
	c.Await("the first records to spread", 200, func() bool { return c.Level() })
	settle(c)
	c.Rounds(20) // for any lease to end
	c.Partition(away)
	c.Rounds(10)
	fill(c.Members[0], 0, changed)
	others := c.Members[:len(c.Members)-1]
	c.Await("the others to be level", 200, func() bool { return c.Level(others...) })
	c.Members[0].ShedOwnEdits()
	return away
}

const changed = 1500

// slowRepair makes the state delta of a longOutage take about 15 rounds.
func slowRepair(members int) sim.Config {
	return sim.Config{Members: members, LogLimit: tinyLog, RepairRate: 24 << 10}
}

// midTransfer returns the sender, once the first part of a state delta is in.
func midTransfer(c *sim.Cluster, asker *sim.Member) (sender *sim.Member) {
	c.T.Helper()
	c.Await("a state delta to be under way", 40, func() bool {
		p := asker.Status().CatchUp
		return p != nil && p.Kind != "replay" && p.Done > 0
	})
	return c.Member(asker.Status().CatchUp.Peer)
}

func finishTransfer(c *sim.Cluster) {
	c.T.Helper()
	c.Await("the transfer to be installed", 60, func() bool { return c.Level() })
	c.Converge()
}

func TestTheLogLimitHoldsThroughAnOutage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		c.Partition(away)
		for round := range 30 {
			fill(c.Members[round%2], 0, 100)
			c.Rounds(1)
			check(c, a.Status().LogBytes <= tinyLog && b.Status().LogBytes <= tinyLog, "a log is past its limit")
		}
		c.Heal()
		c.Converge()
		check(c, len(away.Items()) == 100, "%d of 100 records arrived", len(away.Items()))
	})
}

func TestAStateDeltaSendsEachChangedRecordOnceAndNoOther(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		away := longOutage(c)
		fill(c.Members[0], 0, changed) // a second time
		c.Converge(c.Members[:2]...)
		c.Members[0].ShedOwnEdits()
		before := away.Status()
		c.Heal()
		c.Converge()

		after := away.Status()
		records, bytes := after.Repair.DeltaRecordsReceived-before.Repair.DeltaRecordsReceived, after.PeerBytesReceived-before.PeerBytesReceived
		t.Logf("%d edits to %d of 2,000 records came as %d records in %d bytes", 2*changed, changed, records, bytes)
		check(c, records == changed && bytes < changed*valueBytes*13/10, "%d records came, in %d bytes", records, bytes)
		check(c, after.FullResyncs == before.FullResyncs, "it took a full resync")
	})
}

func TestAStateDeltaKeepsToTheRepairRate(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(2), func(c *sim.Cluster) {
		away := longOutage(c)
		c.Heal()
		sender := midTransfer(c, away)
		before := c.Net.Sent(sender, away)
		c.Rounds(7)
		const part = 140 << 10 // which leaves at once, and is then waited out
		sent := c.Net.Sent(sender, away) - before
		check(c, sent <= 7*c.Config.RepairRate+part && !c.Level(), "%d bytes went in 7 s", sent)
		finishTransfer(c)
	})
}

func TestAnInterruptedStateDeltaResumesWhereItStopped(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(c *sim.Cluster, asker, sender *sim.Member){
		"the link is cut":    func(c *sim.Cluster, asker, _ *sim.Member) { c.Partition(asker); c.Rounds(30); c.Heal() },
		"the link is reset":  func(c *sim.Cluster, asker, sender *sim.Member) { c.Net.Reset(asker, sender) },
		"the asker restarts": func(c *sim.Cluster, asker, _ *sim.Member) { c.Must(asker.Stop()); asker.Start() },
		"the asker is slow to stop": func(c *sim.Cluster, asker, _ *sim.Member) {
			asker.Node().Replica().Interrupt() // the first step of a stop
			c.Rounds(30)
			c.Must(asker.Stop())
			asker.Start()
		},
		"the asker loses power":  func(_ *sim.Cluster, asker, _ *sim.Member) { asker.PowerCut(); asker.Start() },
		"the sender restarts":    func(c *sim.Cluster, _, sender *sim.Member) { c.Must(sender.Stop()); sender.Start() },
		"the sender loses power": func(_ *sim.Cluster, _, sender *sim.Member) { sender.PowerCut(); sender.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
				away := longOutage(c)
				before := away.Status().Repair.DeltaRecordsReceived
				c.Heal()
				sender, run := midTransfer(c, away), away.Node()
				interrupt(c, away, sender)
				finishTransfer(c)

				repair := away.Status().Repair
				received := repair.DeltaRecordsReceived - before
				if away.Node() != run {
					received += run.Status().Repair.DeltaRecordsReceived
				}
				check(c, repair.Resumes > 0 && received == changed, "%d resumes, and %d records came", repair.Resumes, received)
			})
		})
	}
}

func TestAStateDeltaWhoseSenderIsGoneIsAskedOfAnother(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
		away := longOutage(c)
		c.Heal()
		midTransfer(c, away).PowerCut()
		finishTransfer(c)
	})
}

func TestADepotServesItsCrewsWhileItCatchesUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(2), func(c *sim.Cluster) {
		a, away := c.Members[0], longOutage(c)
		old, fresh := away.Values(key(0)), a.Values(key(0))
		c.Heal()
		midTransfer(c, away)

		away.Want(key(0), old...) // staged, and not shown until all of it is installed
		away.Put(key(0), "made meanwhile", away.Get(key(0)).Context)
		c.Rounds(2)
		a.Want(key(0), fresh[0], "made meanwhile")
		check(c, away.Status().CatchUp != nil, "the transfer ended too soon to tell")

		finishTransfer(c)
		away.Want(key(0), fresh[0], "made meanwhile")
	})
}

func TestAReturningDepotsOwnEditsGoOutFirst(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(3), func(c *sim.Cluster) {
		away := longOutage(c)
		away.Put(wagon, "made offline", causal.Context{})
		c.Heal()
		c.Await("the offline edit to spread", 5, every(c.Members, func(m *sim.Member) bool { return len(m.Values(wagon)) == 1 }))
		check(c, !c.Level(), "the transfer ended too soon to tell")
		finishTransfer(c)
	})
}

func TestEditsMadeDuringATransferAreSpooledSoThatOneIsEnough(t *testing.T) {
	t.Parallel()
	sim.Run(t, slowRepair(2), func(c *sim.Cluster) {
		away := longOutage(c)
		before := away.Status().Repair
		c.Heal()
		sender := midTransfer(c, away)
		made := uint64(0)
		for ; away.Status().Repair.StateDeltas == before.StateDeltas && made < 2000; made += 20 {
			fill(sender, 2000, 20)
			c.Sleep(c.Config.Round / 4)
		}
		c.Converge()

		after := away.Status().Repair
		check(c, made*valueBytes > tinyLog, "only %d edits were made meanwhile, which a log could hold", made)
		check(c, after.StateDeltas == before.StateDeltas+1 && after.SpooledEdits > before.SpooledEdits, "repair: %+v", after)
	})
}

func TestASmallGapIsReplayedFromAnyPeerWithNoPassOverAStore(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		origin, _, away := abc(c)
		fill(origin, 0, 2000)
		settle(c)
		away.PowerCut()
		fill(origin, 0, 50)
		c.Converge()
		origin.PowerCut()

		away.Start()
		c.Converge()
		check(c, total(c.Up(), recordsRead) == 0, "a store was read")
	})
}

func TestAGapThatOnlyItsOriginsStillHoldIsReplayedFromThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 7, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		origins, away := c.Members[:6], c.Members[6]
		away.PowerCut()
		for step := range 8 { // each log has room for its own edits, and not for all
			for i, m := range origins {
				fill(m, 100*i+10*step, 10)
			}
			c.Converge()
		}
		_, missing := origins[0].Node().Replica().Log().Seek([]causal.Dot{origins[1].Get(key(100)).Siblings[0].Dot}, 0)
		check(c, len(missing) == 1, "one log still holds the whole gap")

		away.Start()
		c.Converge()
		check(c, total(c.Members, recordsRead) == 0, "a store was read")
	})
}

// Every author still holds its own edits, but each of those waits for another's.
func TestALargeGapIsSoughtInOnlyAFewLogs(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 16, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		authors, away := c.Members[:15], c.Members[15]
		c.Converge()
		away.PowerCut()
		for range 4 {
			for _, m := range authors {
				fill(m, 0, 10)
				c.Await("the next author to have them", 5, func() bool { return c.Level(authors...) })
			}
		}
		for i, m := range authors {
			fill(m, 10+10*i, 10)
		}
		c.Converge()

		away.Start()
		c.Converge()
		repair := away.Status().Repair
		check(c, repair.StateDeltas == 1 && repair.Replays <= 6, "it asked %d logs, and took %d state deltas", repair.Replays, repair.StateDeltas)
	})
}

func TestATransferLeavesNothingBehindWhereverThePowerIsCut(t *testing.T) {
	t.Parallel()
	for name, when := range map[string]func(sim.Op) bool{
		"while staging":            sim.Nth(2, sim.On("rename", "/stage/progress.json")),
		"while installing":         sim.On("link", "/store/"),
		"while draining the spool": sim.Nth(2, sim.On("remove", "/stage")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, slowRepair(2), func(c *sim.Cluster) {
				away := longOutage(c)
				away.Disk.CutPowerAt(when, 100)
				c.Heal()
				c.Await("the power cut", 60, func() bool { return !away.Up() })
				away.Start()
				finishTransfer(c)
				settle(c)

				c.Await("every incoming delta, spool and snapshot to go", 40, every(c.Members, func(m *sim.Member) bool {
					names, _ := m.Disk.FS().List(sim.DataDir)
					return !slices.Contains(names, "spool") && !slices.Contains(names, replica.IncomingDir) && len(m.Node().Replica().Transfers().Snapshots()) == 0
				}))
			})
		})
	}
}

func TestTwoHalvesThatOutgrewTheirLogsMergeWithinTheBound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 10, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		east, west := c.Members[:5], c.Members[5:]
		c.Rounds(3)
		c.Partition(east...)
		for step := range 10 {
			fill(east[0], 50*step, 50)
			fill(west[0], 50*step, 50)
			c.Rounds(1)
		}
		c.Heal()
		t.Logf("converged in %.1f rounds", c.Converge())
		check(c, len(west[4].Values(key(0))) == 2 && len(east[4].Values(key(499))) == 2, "one side's edits were lost")
		check(c, total(c.Members, recordsRead) > 0, "the logs held the gap after all")
	})
}
