package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
)

func TestAClusterDoesNotGiveWayToAnOldDiskThatPassesForCurrent(t *testing.T) {
	t.Parallel()
	for _, both := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			low, high := c.Members[0], c.Members[1]
			settle(c)
			isolate(c, low)
			tie(c, low, 1)
			tie(c, high, 9)
			loser, winner := high, low
			if acceptOwnBackup(c, high); both {
				acceptOwnBackup(c, low)
				loser, winner = low, high
			}
			c.Heal()
			c.Rounds(2 * sim.ConvergeRounds)
			check(c, winner.Node().Ready() && has(loser, "old_generation"), "the wrong member has given way")
		})
	}
}

// tie gives a member a generation that differs from the others' only in its digest, as two migrations of one weight do.
func tie(c *sim.Cluster, m *sim.Member, digest uint64) {
	migrated := roster.Fact{Salvaged: &roster.Salvage{Epoch: causal.Epoch{Generation: 31<<16 | digest}}}
	c.Must(m.Node().Replica().Membership().Declare(c.T.Context(), migrated))
}

func acceptOwnBackup(c *sim.Cluster, m *sim.Member) {
	m.Restore(m.Backup())
	m.Options.AcceptStaleData = true
	m.Start()
	c.Must(m.Stop())
	m.Options.AcceptStaleData = false
	m.Start()
}

func TestAnAcceptedDiskThatHasSinceHeardFromAllWinsATie(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		sound, old := c.Members[0], c.Members[1]
		settle(c)
		acceptOwnBackup(c, sound)
		c.Rounds(sim.ConvergeRounds)
		isolate(c, sound)
		tie(c, sound, 1)
		tie(c, old, 9)
		acceptOwnBackup(c, old)
		c.Heal()
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, sound.Node().Ready() && has(old, "old_generation"), "the wrong member has given way")
	})
}

func TestAnOldDiskThatHasExcusedTheSoundMemberLosesATie(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		sound, accepted, excusing := abc(c)
		settle(c)
		isolate(c, sound)
		tie(c, sound, 1)
		tie(c, accepted, 9)
		tie(c, excusing, 9)
		c.Rounds(sim.ConvergeRounds)
		backup := excusing.Backup()
		excusing.Restore(backup)
		acceptOwnBackup(c, accepted)
		excusing.Start()
		c.Must(excusing.Node().Excuse([]string{sound.Name}))
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, excusing.Node().Ready(), "the excuse has not ended its wait")
		c.Heal()
		c.Rounds(2 * sim.ConvergeRounds)
		check(c, sound.Node().Ready() && has(excusing, "old_generation"), "the wrong member has given way")
	})
}

func TestADiskThatASoundMemberHasFilledWinsATie(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Lamp3", "the refilled member has given way", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			sound, refilled, old := abc(c)
			settle(c)
			isolate(c, old)
			tie(c, sound, 1)
			tie(c, old, 9)
			refilled.Wipe()
			refilled.Start()
			c.Must(refilled.Node().Excuse([]string{old.Name}))
			c.Await("the refill", 2*sim.ConvergeRounds, refilled.Node().Ready)
			acceptOwnBackup(c, old)
			sound.PowerCut()
			c.Heal()
			c.Rounds(2 * sim.ConvergeRounds)
			check(c, refilled.Node().Ready(), "the refilled member has given way")
		})
	})
}
