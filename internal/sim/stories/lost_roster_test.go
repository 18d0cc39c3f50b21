package stories

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestAMemberKnowsWhetherItMayHaveForgottenARevocation(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"found while it runs": true, "found at a start": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				settle(c)
				c.Rounds(10)
				c.Partition(a)
				restart(c, a) // which flushes
				if running {
					rotEveryTable(a)
					scrub(c, a)
					c.Rounds(1)
				}
				if c.Must(a.Stop()); !running { // only now, or it might find that before it stops
					rotEveryTable(a)
				}
				for starts := range 2 {
					if starts > 0 {
						c.Must(a.Stop())
					}
					a.Start()
					n := a.Node()
					check(c, n.Revoked("stolen") && n.RosterLost() != running, "revoked: %v; the roster is lost: %v", n.Revoked("stolen"), n.RosterLost())
					check(c, slices.Contains(n.Revocations(), "stolen"), "the revocation is forgotten")
				}
				c.Heal()
				c.Await("the roster to be repaired", sim.ConvergeRounds, func() bool { return a.Node().Revoked("stolen") && !a.Node().RosterLost() })
			})
		})
	}
}

func TestAMemberThatHasLostItsRosterGivesNoRecordsToOneThatWasRemoved(t *testing.T) {
	t.Parallel()
	for name, oldFile := range rosterFiles {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, gone := abc(c)
				forgetRemovals(c, true, oldFile, gone)
				c.Rounds(100)
				check(c, len(gone.Clock().OfMember(a.ID)) == 0, "the removed member has been sent %v", gone.Clock())
				b.Start()
				c.Await("the roster to be repaired", 2*sim.ConvergeRounds, func() bool { return a.Node().Replica().Roster().Removed(gone.ID) })
			})
		})
	}
}

func TestAMemberThatHasForgottenTheOthersTakesNoEditForStable(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		later := c.Join(a)
		retire(c, a) // by when the log has dropped the admission
		loseRoster(c, a, true)
		_, known := a.Node().Replica().Roster().Member(later.ID)
		check(c, !known, "the story needs a member that is forgotten")
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Rounds(10)
		check(c, !a.Watermark().CoversAll(a.Clock()), "it takes an edit for stable that no other member has")
		c.Heal()
		c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return sound(a) })
		c.Converge()
	})
}
