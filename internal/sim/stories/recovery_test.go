package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// damageAfterADelete cuts off a and some members with empty disks, damages a's
// store, and lets it find out. One of a's edits has been deleted at b.
func damageAfterADelete(c *sim.Cluster, a, b *sim.Member, emptied ...*sim.Member) {
	fill(b, 0, 1000)
	settle(c)
	c.Rounds(10)
	fill(a, 0, 1)
	c.Converge()
	erase(b, 0, 1)
	c.Converge()
	c.Partition(append(emptied, a)...)
	a.Put(wagon, "only here", nil)
	a.PowerCut()
	damageStore(c, a)
	for _, m := range emptied {
		m.Wipe()
	}
	startAndMeetDamage(c, a)
}

// healAfterADelete ends what damageAfterADelete began.
func healAfterADelete(c *sim.Cluster, b *sim.Member) {
	c.Heal()
	c.Await("its edit to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	c.Converge()
	check(c, len(b.Values(key(0))) == 0, "a deleted record came back")
	b.Want(wagon, "only here")
}

// Only a peer can tell which of the recovered edits have already spread, and been deleted.
func TestStaleDataAcceptedOnADamagedStoreResurrectsNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		damageAfterADelete(c, a, b)
		for _, a.Options.AcceptStaleData = range []bool{true, false} {
			c.Must(a.Stop())
			a.Start()
			c.Await("it to answer with no link", 3, a.Node().Ready)
		}
		healAfterADelete(c, b)
	})
}

func TestEditRecoveryResurrectsNothingWhoeverIsInReach(t *testing.T) {
	t.Parallel()
	answerThenHeal := func(c *sim.Cluster, a, b *sim.Member, emptied ...*sim.Member) {
		damageAfterADelete(c, a, b, emptied...)
		c.Must(a.Stop())
		for _, m := range append(emptied, a) {
			m.Options.AcceptStaleData = true
			m.Start()
		}
		c.Await("it to answer", 6, a.Node().Ready)
		c.Rounds(8)
		healAfterADelete(c, b)
	}
	t.Run("nobody, and the emptied store knows of no other member", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			b := c.Join(a)
			c.Await("the new member to be ready", sim.ConvergeRounds, b.Node().Ready)
			answerThenHeal(c, a, b)
		})
	})
	t.Run("another empty disk", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			answerThenHeal(c, a, b, other)
		})
	})
}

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

func TestStaleDataIsAcceptedByTheStartThatFindsTheDamage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		fill(a, 0, 50)
		a.PowerCut()
		damageLog(c, a)
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
	})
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

// strandTwo has a, which is cut off, write two keys after some edits that are then damaged.
func strandTwo(c *sim.Cluster, a *sim.Member, spread func()) (deleted, overwritten causal.Context) {
	fill(a, 0, 50)
	deleted, overwritten = a.Put(wagon, "x", nil), a.Put("overwritten", "x", nil)
	a.Put("kept", "x", nil)
	spread()
	a.PowerCut()
	damageLog(c, a)
	return deleted, overwritten
}

func wantOnlyTheLaterWrites(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	m.Want(wagon)
	m.Want("overwritten", "y")
	m.Want("kept", "x")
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

// goOnWithout waits until a has recovered its edits and holder has expired, and then tells a to answer without what that holds (R16).
func goOnWithout(c *sim.Cluster, holder, a, other *sim.Member) {
	c.T.Helper()
	c.Await("the edit recovery, and the holder's expiry", 100, func() bool { return len(other.Values("kept")) > 0 && hasExpired(holder, a, other) })
	override(c, a)
	c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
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

// always looks a hundred times a round at each member that answers.
func always(c *sim.Cluster, rounds int, look func(*sim.Member)) {
	for end := time.Now().Add(time.Duration(rounds) * c.Config.Round); time.Now().Before(end); c.Sleep(c.Config.Round / 100) {
		for _, m := range c.Up() {
			if m.Node().Ready() {
				look(m)
			}
		}
	}
}

// neverAfter checks that no member shows x once it has the write that replaced it.
func neverAfter(c *sim.Cluster, replacers map[string]causal.Context) {
	always(c, sim.ConvergeRounds, func(m *sim.Member) {
		for key, replacer := range replacers {
			check(c, !m.Clock().Covers(replacer[0].Dot) || !slices.Contains(m.Values(key), "x"), "%s shows %s as it was before it was replaced", m, key)
		}
	})
	settle(c)
	wantOnlyTheLaterWrites(c, c.Members[0])
}

// copyBehindTheBackOf has a's edits reach only holder, which then expires, so that a copies them.
func copyBehindTheBackOf(c *sim.Cluster, holder, a, other *sim.Member) (deleted, overwritten causal.Context) {
	c.Partition(other)
	deleted, overwritten = strandTwo(c, a, func() { c.Converge(a, holder) })
	c.Partition(holder)
	c.Net.Mend(a, other)
	a.Start()
	goOnWithout(c, holder, a, other)
	c.Converge(a, other)
	return deleted, overwritten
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
