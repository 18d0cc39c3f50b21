//go:build unported

package stories

import (
	"errors"
	"slices"
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func acceptWithoutARoster(t *testing.T, alsoItsFile bool) {
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		later := c.Join(a)
		c.Converge()
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		a.Put(wagon, "x", nil)
		loseRoster(c, a, alsoItsFile)
		_, err := a.Node().AcceptLoss(c.T.Context())
		check(c, errors.Is(err, ranges.ErrUnasked), "a member that has a good copy was not asked: %v", err)
		check(c, a.Node().Revoked("stolen"), "the token is taken")
		check(c, alsoItsFile || slices.Contains(a.Node().Revocations(), "stolen"), "the revocation is forgotten")
		c.Heal()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		check(c, slices.Contains(a.Node().Revocations(), "stolen"), "the revocation has not come back")
		a.Want(wagon, "x")
		check(c, later.Node().Revoked("stolen"), "the revocation has been undone")
	})
}

// Release 1.0 does not write the file, so it is as old as the last start of release 1.1.
func TestAMemberWhoseRosterFileIsOldGivesUpNothingThatAnotherHolds(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a, path := c.Members[0], sim.DataDir+"/roster.json"
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Rounds(3)
		old, err := disk.ReadFile(a.Disk.FS(), path)
		c.Must(err)
		c.Join(a)
		settle(c)
		c.Rounds(10)
		c.Partition(a)
		restart(c, a) // which flushes
		c.Must(a.Stop())
		rotEveryTable(a)
		c.Must(disk.WriteFile(a.Disk.FS(), path, old))
		a.Start()
		c.Rounds(10)
		_, err = a.Node().AcceptLoss(c.T.Context())
		check(c, errors.Is(err, ranges.ErrUnasked), "a member that has a good copy was not asked: %v", err)
	})
}

func TestAMemberThatHasLostItsRosterTakesNoTokenAndAcceptsNoLossUntilItIsToldTo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		loseRoster(c, a, false)
		_, err := a.Node().AcceptLoss(c.T.Context())
		check(c, errors.Is(err, ranges.ErrUnasked), "it takes itself to be alone: %v", err)
		check(c, a.Node().Revoked("another"), "it vouches for a token")
		a.Options.AcceptStaleData = true
		restart(c, a)
		check(c, a.Node().Revoked("stolen") && !a.Node().Revoked("another"), "it does not go by what is left")
		_, err = a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		a.Options.AcceptStaleData = false
		restart(c, a)
		check(c, !a.Node().RosterLost() && a.Node().Revoked("stolen") && !a.Node().Revoked("another"), "the acceptance has not mended the roster")
	})
}

// The acceptance waits for the member that is gone, and the record of its removal belongs among those that are damaged.
func TestAMemberWhoseRosterIsDamagedCanRemoveOneThatIsGoneAndRevokeAToken(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]bool{"it has a copy": false, "it has none": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, gone := c.Members[0], c.Members[1]
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				if lost {
					loseRoster(c, a, false)
					override(c, a)
				} else {
					settle(c)
					c.Rounds(10)
					c.Partition(a)
					restart(c, a) // which flushes
					rotEveryTable(a)
					scrub(c, a)
				}
				c.Must(gone.Stop())
				check(c, remove(c, a, gone, true)(), "it is not removed")
				c.Must(a.Node().Revoke(c.T.Context(), "later"))
				_, err := a.Node().AcceptLoss(c.T.Context())
				c.Must(err)
				restart(c, a)
				n := a.Node()
				check(c, sound(a) && !n.RosterLost() && n.Replica().Roster().Forced(gone.ID) && len(n.Revocations()) == 2, "its roster is not mended: %v", n.Revocations())
			})
		})
	}
}

func TestAMemberThatHasLostItsRosterStillAsksEveryMemberBeforeItAcceptsALoss(t *testing.T) {
	t.Parallel()
	acceptWithoutARoster(t, false)
}

func TestAMemberThatHasLostEveryCopyOfItsRosterGivesUpNothingThatAnotherHolds(t *testing.T) {
	t.Parallel()
	acceptWithoutARoster(t, true)
}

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
