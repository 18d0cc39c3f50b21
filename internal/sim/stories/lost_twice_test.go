package stories

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about damage to both copies of what a store keeps twice.

// rotEveryTable damages the first block of each.
func rotEveryTable(m *sim.Member) {
	for _, f := range storeFiles(m) {
		if strings.HasSuffix(f.Path, disk.TableSuffix) {
			m.Disk.Flip(f.Path, 3)
		}
	}
}

func TestLosingBothCopiesOfTheRetiredOriginsCostsNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", causal.Context{})
		retire(c, a)
		had := a.Clock()
		a.Backup() // which flushes
		c.Must(a.Stop())
		rotEveryTable(a)
		for range 2 {
			a.Start()
			c.Rounds(5)
			check(c, !has(a, "store_set_aside"), "its store has been set aside")
			check(c, a.Clock().CoversAll(had), "it has forgotten %v", had.Beyond(a.Clock()))
			c.Must(a.Stop())
		}
	})
}

// The records' own tables are sound, and no byte changes.
func TestSectorsThatRecoverInBothCopiesOfTheSmallTablesCostNoRecord(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"found while it runs": true, "found at a start": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				restart(c, a)
				a.Backup() // which flushes
				var small []string
				for _, f := range storeFiles(a) {
					if strings.HasSuffix(f.Path, disk.TableSuffix) && f.Size < sim.SectorBytes {
						small = append(small, f.Path)
					}
				}
				end := a.Disk.FailReads(func(path string, at int64) bool { return at == 0 && slices.Contains(small, path) })
				if !running {
					restart(c, a)
				}
				scrub(c, a)
				c.Rounds(2)
				check(c, a.Node().Replica().Damage().Found() >= 2, "the story needs damage to both copies")
				end()
				c.Rounds(10)
				check(c, sound(a), "some keys are still refused: %q", a.Node().Damaged())
				restart(c, a)
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

// A sweep is on the disk only after the next flush.
func TestTheManifestStandsInForRecentRetirementsThoughAStartHasUndoneASweep(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		retire(c, a)
		a.Backup() // which flushes
		origin := a.Node().Replica().Origin()
		retire(c, a)
		c.Rounds(2)
		had := a.Clock()
		c.Must(a.Stop())
		rotEveryTable(a)
		a.Start()
		check(c, a.Node().Replica().Clock()[origin] > 0, "the story needs a sweep that is undone")
		c.Rounds(5)
		check(c, !has(a, "store_set_aside"), "its store has been set aside")
		check(c, a.Clock().CoversAll(had), "it has forgotten %v", had.Beyond(a.Clock()))
	})
}

// loseRoster starts a member, which is cut off, with its roster's records and both copies of them damaged.
func loseRoster(c *sim.Cluster, m *sim.Member, alsoItsFile bool) {
	settle(c)
	c.Rounds(10)
	c.Partition(m)
	restart(c, m) // which flushes
	c.Must(m.Stop())
	if rotEveryTable(m); alsoItsFile {
		m.Disk.Flip(m.Disk.Files("roster.json")[0].Path, 40)
	}
	m.Start()
	check(c, m.Node().RosterLost(), "its roster is not lost")
	c.Rounds(10)
}

func TestAMemberThatHasLostItsRosterStillKnowsWhoHasBeenRemoved(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, gone := abc(c)
		c.Must(gone.Stop())
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
		loseRoster(c, a, false)
		check(c, a.Node().Replica().Roster().Removed(gone.ID), "the removal is forgotten")
	})
}

// forgetRemovals has the first member remove some, and lose its roster once its log has dropped that. Its roster file is either
// damaged, or from before, as release 1.0 leaves it. The second member is then stopped, and those that were removed come back.
func forgetRemovals(c *sim.Cluster, force, oldFile bool, gone ...*sim.Member) {
	a, b, path := c.Members[0], c.Members[1], sim.DataDir+"/roster.json"
	settle(c)
	c.Rounds(3)
	old, err := disk.ReadFile(a.Disk.FS(), path)
	c.Must(err)
	if force {
		for _, m := range gone {
			c.Must(m.Stop())
		}
	}
	for _, m := range gone {
		if c.Await("the removal", sim.ConvergeRounds, remove(c, a, m, force)); !force {
			c.Await("it to hear", sim.ConvergeRounds, func() bool { return has(m, "member_removed") })
			c.Must(m.Stop())
		}
	}
	a.Put(wagon, "secret", causal.Context{})
	retire(c, a, a, b)
	if loseRoster(c, a, true); oldFile {
		c.Must(errors.Join(a.Stop(), disk.WriteFile(a.Disk.FS(), path, old)))
		a.Start()
	}
	check(c, a.Node().RosterLost() && !a.Node().Replica().Roster().Removed(gone[0].ID), "the story needs a removal that is forgotten")
	c.Must(b.Stop())
	c.Heal()
	for _, m := range gone {
		m.Start()
	}
}

var rosterFiles = map[string]bool{"its file is damaged": false, "its file is old": true}

// Its log is over the limit, so that nothing stays in the window.
func TestAMemberThatHasLostItsRosterFindsARemovalAmongItsOwnOlderEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, gone := abc(c)
		settle(c)
		c.Must(errors.Join(b.Stop(), gone.Stop())) // so the removal is not stable
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
		a.Put(wagon, randomValue(2*tinyLog), causal.Context{})
		log := a.Node().Replica().Log()
		c.Await("the window to be empty", 10, func() bool { return log.Oldest().Position() > log.Head() })
		c.Must(a.Stop())
		rotEveryTable(a)
		c.Must(disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/roster.json"))
		a.Start()
		check(c, a.Node().RosterLost(), "its roster is not lost")
		check(c, a.Node().Replica().Roster().Removed(gone.ID), "the removal is forgotten")
	})
}

func TestAMemberThatHasLostItsRosterFindsARecentRemovalInItsLog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, gone := abc(c)
		settle(c)
		c.Must(errors.Join(b.Stop(), gone.Stop())) // so the removal is not stable
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, true))
		restart(c, a) // which flushes
		c.Must(a.Stop())
		rotEveryTable(a)
		c.Must(disk.RemoveAll(a.Disk.FS(), sim.DataDir+"/roster.json"))
		a.Start()
		check(c, a.Node().RosterLost() && a.Node().Replica().Roster().Removed(gone.ID), "the removal is forgotten")
	})
}

func TestARevocationOutlivesAStoreThatIsSetAside(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		retire(c, a) // by when the log has dropped it
		c.Must(a.Stop())
		damageStore(c, a)
		for _, a.Options.AcceptStaleData = range []bool{false, false, true} {
			a.Start()
			c.Rounds(5)
			check(c, has(a, "store_set_aside") && a.Node().Revoked("stolen"), "the revocation is forgotten")
			c.Must(a.Stop())
		}
		a.Start()
		later := c.Join(a)
		c.Await("a new member to have the revocation", 2*sim.ConvergeRounds, func() bool { return slices.Contains(later.Node().Revocations(), "stolen") })
	})
}

func wantNoLinkWithOneThatWasRemoved(t *testing.T, force, oldFile bool) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, gone := abc(c)
		forgetRemovals(c, force, oldFile, gone)
		for range 2 * sim.ConvergeRounds {
			c.Rounds(1)
			check(c, a.Status().Neighbours == 0, "it links with a removed member")
		}
	})
}

func TestAMemberThatHasLostItsRosterDeclinesACallerThatSaysItWasRemoved(t *testing.T) {
	t.Parallel()
	for name, oldFile := range rosterFiles {
		t.Run(name, func(t *testing.T) { wantNoLinkWithOneThatWasRemoved(t, false, oldFile) })
	}
}

func TestAMemberThatHasLostItsRosterDoesNotLinkWithOneThatWasRemovedByForce(t *testing.T) {
	t.Parallel()
	wantNoLinkWithOneThatWasRemoved(t, true, false)
}

func TestAMemberWhoseRosterFileIsOldDoesNotLinkWithOneThatWasRemovedByForce(t *testing.T) {
	wantNoLinkWithOneThatWasRemoved(t, true, true)
}

// A member asks strangers for a range only once it has a link, so there are two thieves, which have lost the same.
func TestAMemberThatHasLostItsRosterSendsNoRangeToOneThatWasRemovedByForce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, gone := c.Members[0], c.Members[2:]
		const values, valueBytes = 500, 2000
		for i := range values {
			a.Put(key(i), randomValue(valueBytes), causal.Context{})
		}
		settle(c)
		c.Rounds(10)
		forgetRemovals(c, true, false, gone...)
		sentToThem := func() int64 { return int64(c.Net.Sent(a, gone[0]) + c.Net.Sent(a, gone[1])) }
		before := sentToThem()
		for _, m := range gone {
			for percent := range int64(50) {
				rotAt(m, 50+percent)
			}
		}
		scrub(c, gone...)
		c.Rounds(10)
		sent := sentToThem() - before
		check(c, sent < values*valueBytes/6, "they have been sent %d bytes", sent)
		check(c, !sound(gone[0]) && !sound(gone[1]), "the story needs holes")
	})
}

// leaveBehind makes the first member lose its roster, and leaves it only the third, which has expired.
func leaveBehind(c *sim.Cluster, alsoItsFile bool) {
	a, b, behind := abc(c)
	settle(c)
	c.Must(behind.Stop())
	c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
	expire(c, behind, a, b)
	retire(c, a, a, b)
	loseRoster(c, a, alsoItsFile)
	c.Must(b.Stop())
	behind.Start()
	behind.Put("its own", "x", causal.Context{})
	c.Heal()
}

func TestAMemberThatHasOnlyItsRosterFileLinksWithOneThatIsBehind(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		leaveBehind(c, false)
		c.Await("a link", 10, func() bool { return c.Members[0].Status().Neighbours > 0 })
	})
}

// Nothing tells the member that is behind from one that has been removed.
func TestAMemberThatHasLostItsRosterLinksWithOneThatIsBehindOnceItIsToldTo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, _, behind := abc(c)
		leaveBehind(c, true)
		c.Rounds(10)
		check(c, a.Node().RosterLost() && a.Status().Neighbours == 0, "it has a link")
		override(c, a)
		c.Await("the write", 2*sim.ConvergeRounds, func() bool { return a.Clock().CoversAll(behind.Clock()) })
	})
}
