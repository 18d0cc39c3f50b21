//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestEditRecoveryDoesNotWaitForAMemberThatHoldsTheOriginalAndKeepsItsDelete(t *testing.T) {
	t.Parallel()
	for name, comesBack := range map[string]bool{"it comes back": true, "it is removed": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) { // so that the holder is not needed for a majority
				a, holder, other := abc(c)
				c.Converge()
				c.Partition(other, c.Members[3])
				fill(a, 0, 50)
				a.Put(wagon, "x", nil)
				c.Converge(a, holder)
				a.PowerCut()
				holder.Delete(wagon, holder.Get(wagon).Context)
				damageLog(c, a)

				c.Partition(holder)
				c.Rounds(10) // until the others have hung up, or what was sent into the cut would still reach them
				c.Net.Mend(a, other)
				c.Net.Mend(a, c.Members[3])
				a.Start()
				c.Await("its edits to leave", sim.ConvergeRounds, func() bool { return len(other.Values(wagon)) > 0 && !has(a, "salvage_waits") })

				if comesBack {
					c.Heal()
				} else {
					c.Await("the removal", sim.ConvergeRounds, remove(c, other, holder, true))
				}
				c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
				if comesBack {
					c.Converge()
					a.Want(wagon)
					other.Want(wagon)
				} else {
					c.Converge(a, other)
					other.Want(wagon, "x")
				}
			})
		})
	}
}

// The client takes its context to another member, which never gets the original.
func TestEditRecoveryKeepsTheRemovalOfAnEditThatNeverSpread(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		old := a.Put(wagon, "old", nil)
		c.Converge()
		c.Partition(a)
		fill(a, 0, 50)
		deleted, overwritten := a.Put(wagon, "x", old), a.Put("overwritten", "x", nil)
		a.Put("kept", "x", nil)
		a.PowerCut()
		b.Delete(wagon, deleted)
		b.Put("overwritten", "y", overwritten)
		damageLog(c, a)
		c.Heal()
		a.Start()
		c.Await("the edit recovery", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		c.Converge()
		b.Want(wagon)
		b.Want("overwritten", "y")
	})
}

func TestAContextThatSawTheOriginalRemovesItsCopy(t *testing.T) {
	t.Parallel()
	for name, knows := range map[string]bool{"where the copy is": true, "where it has yet to come": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				c.Partition(a)
				deleted, overwritten := strandTwo(c, a, func() {})
				if c.Heal(); !knows {
					c.Partition(b)
				}
				a.Start()
				c.Await("the edit recovery", 100, func() bool { return len(other.Values("kept")) > 0 })
				if knows {
					c.Converge()
				}
				a.Wipe() // the rule must not need the member that made the copies
				b.Delete(wagon, deleted)
				b.Put("overwritten", "y", overwritten)
				if knows {
					wantOnlyTheLaterWrites(c, b)
				}
				c.Heal()
				c.Await("the copy to go", sim.ConvergeRounds, func() bool { return other.Node().Ready() && len(other.Values(wagon)) == 0 && c.Level() })
				c.Rounds(2)
				c.Converge()
				wantOnlyTheLaterWrites(c, other)
			})
		})
	}
}

func TestAnOriginalThatAnExpiredMemberBringsBackTakesThePlaceOfItsCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		c.Partition(other)
		deleted, _ := strandTwo(c, a, func() { c.Converge(a, holder) })
		c.Partition(holder)
		holder.Delete(wagon, deleted)
		c.Net.Mend(a, other)
		a.Start()
		goOnWithout(c, holder, a, other)
		other.Put("overwritten", "y", other.Get("overwritten").Context) // which saw only the copy

		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		settle(c)
		wantOnlyTheLaterWrites(c, other)
		check(c, len(other.Items()) == 52, "%d records are left, want even those that were damaged", len(other.Items()))
	})
}

func TestAContextThatSawTheCopyRemovesTheOriginalWhereTheCopyIsUnknown(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		c.Partition(other)
		strandTwo(c, a, func() { c.Converge(a, holder) })
		c.Partition(holder)
		c.Net.Mend(a, other)
		a.Start()
		goOnWithout(c, holder, a, other)
		c.Converge(a, other)
		c.Rounds(1)
		holder.Delete(wagon, other.Get(wagon).Context)
		holder.Put("overwritten", "y", other.Get("overwritten").Context)

		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		settle(c)
		wantOnlyTheLaterWrites(c, other)
	})
}

func TestAnOriginalThatTurnsUpIsNotShownTwiceAndCostsNoEdit(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, holder, other := abc(c)
		copyBehindTheBackOf(c, holder, a, other)
		made := a.Clock()
		made.Join(holder.Clock())
		c.Heal()
		always(c, sim.ConvergeRounds, func(m *sim.Member) { m.Want("kept", "x") })
		settle(c)
		check(c, made.CoversAll(a.Clock()), "edits were made to tidy up")
	})
}

func TestOverwrittenCopiesLeaveNoPendingRemovals(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Memory: 256 << 20}, func(c *sim.Cluster) { // so that only the log has the edits
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 10_000, 7000) // the damage is among these
		fill(a, 0, 5000)
		fill(a, 0, 100) // so copies replace copies too
		erase(a, 100, 100)
		a.Put("kept", "x", nil)
		a.PowerCut()
		damageLog(c, a)
		c.Heal()
		a.Start()
		c.Await("the edit recovery", 100, func() bool { return len(b.Values("kept")) > 0 })
		check(c, len(b.Items()) < 11_901, "nothing was lost, so nothing was copied")
		settle(c) // which waits for the copied tombstones to go
		fill(b, 0, 5000)
		settle(c)
		for _, m := range c.Members {
			pending := m.Node().Replica().PendingRemovals()
			check(c, pending == 0, "%s has %d pending removals", m, pending)
		}
	})
}

func TestABackupKnowsWhatItsCopiesCarry(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(a)
		deleted, overwritten := strandTwo(c, a, func() {})
		c.Heal()
		a.Start()
		c.Await("the edit recovery", 100, func() bool { return len(b.Values("kept")) > 0 })
		check(c, !b.Clock().Covers(deleted[0].Dot), "it was not copied")
		backup := b.Backup()
		for _, m := range c.Members {
			m.Wipe()
		}
		b.Restore(backup)
		b.Options.AcceptStaleData = true
		for _, m := range c.Members {
			m.Start()
		}
		c.Converge()
		other.Delete(wagon, deleted)
		other.Put("overwritten", "y", overwritten)
		settle(c)
		wantOnlyTheLaterWrites(c, b)
	})
}

// Only what it replaced is missing, and nothing need wait for that (R4).
func TestARecoveredEditKeepsItsDotUnlessItFollowsALostOne(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(other)
		for i := range 5 {
			fill(b, 10*i, 10)
			c.Converge(a, b)
			a.Get(key(10 * i)) // so that each is a block of its log
		}
		b.Wipe()
		written := a.Put(key(49), "x", a.Get(key(49)).Context)
		a.PowerCut()
		damageLog(c, a)
		c.Heal()
		a.Start()
		b.Start()
		c.Await("the edit recovery", sim.ConvergeRounds, func() bool { return len(other.Values(key(49))) > 0 })
		check(c, other.Get(key(49)).Siblings[0].Dot == written[0].Dot && other.Clock().Covers(written[0].Dot), "it was copied")
	})
}

func TestARecoveredValueThatWasReplacedIsNotShownForAMoment(t *testing.T) {
	t.Parallel()
	config := sim.Config{Members: 3, Retention: shortRetention}
	replace := func(m *sim.Member, deleted, overwritten causal.Context) map[string]causal.Context {
		return map[string]causal.Context{wagon: m.Delete(wagon, deleted), "overwritten": m.Put("overwritten", "y", overwritten)}
	}
	t.Run("where neither the original nor the copy was", func(t *testing.T) {
		sim.Run(t, config, func(c *sim.Cluster) {
			a, b, other := abc(c)
			c.Partition(a)
			deleted, overwritten := strandTwo(c, a, func() {})
			c.Heal()
			c.Partition(b)
			a.Start()
			c.Await("the edit recovery", 100, func() bool { return len(other.Values("kept")) > 0 })
			replacers := replace(b, deleted, overwritten)
			c.Heal()
			neverAfter(c, replacers)
		})
	})
	for name, at := range map[string]int{"where only the original was": 1, "where only the copy was": 2} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, config, func(c *sim.Cluster) {
				a, holder, other := abc(c)
				deleted, overwritten := copyBehindTheBackOf(c, holder, a, other)
				replacers := replace(c.Members[at], deleted, overwritten)
				c.Rounds(10) // so that the copy's tombstone is trimmed
				c.Heal()
				neverAfter(c, replacers)
			})
		})
	}
}
