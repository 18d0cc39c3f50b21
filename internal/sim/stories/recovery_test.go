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
	a.Put(wagon, "only here", causal.Context{})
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

func TestStaleDataIsAcceptedByTheStartThatFindsTheDamage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		fill(a, 0, 50)
		a.PowerCut()
		loseMidLog(c, a)
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
	})
}

// strandTwo has a, which is cut off, write two keys after some edits that are then damaged.
func strandTwo(c *sim.Cluster, a *sim.Member, damage logFault, spread func()) (deleted, overwritten causal.Context) {
	fill(a, 0, 50)
	deleted, overwritten = a.Put(wagon, "x", causal.Context{}), a.Put("overwritten", "x", causal.Context{})
	a.Put("kept", "x", causal.Context{})
	spread()
	a.PowerCut()
	damage(c, a)
	return deleted, overwritten
}

func wantOnlyTheLaterWrites(c *sim.Cluster, m *sim.Member) {
	c.T.Helper()
	m.Want(wagon)
	m.Want("overwritten", "y")
	m.Want("kept", "x")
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
			check(c, !m.Clock().Covers(replacer.Mark.Dot) || !slices.Contains(m.Values(key), "x"), "%s shows %s as it was before it was replaced", m, key)
		}
	})
	settle(c)
	wantOnlyTheLaterWrites(c, c.Members[0])
}

// The client takes its context to another member, which has yet to get the write.
func TestEditRecoveryKeepsTheRemovalOfAnEditThatNeverSpread(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 3}, func(c *sim.Cluster, damage logFault) {
		a, b, _ := abc(c)
		old := a.Put(wagon, "old", causal.Context{})
		c.Converge()
		c.Partition(a)
		fill(a, 0, 50)
		deleted, overwritten := a.Put(wagon, "x", old), a.Put("overwritten", "x", causal.Context{})
		a.Put("kept", "x", causal.Context{})
		a.PowerCut()
		b.Delete(wagon, deleted)
		b.Put("overwritten", "y", overwritten)
		damage(c, a)
		c.Heal()
		a.Start()
		c.Await("the edit recovery", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		c.Converge()
		b.Want(wagon)
		b.Want("overwritten", "y")
	})
}

func TestEditRecoveryDoesNotWaitForAMemberThatHasDeletedAnEditAndKeepsThatDelete(t *testing.T) {
	t.Parallel()
	for name, comesBack := range map[string]bool{"it comes back": true, "it is removed": false} {
		t.Run(name, func(t *testing.T) {
			underEachLogFault(t, sim.Config{Members: 4}, func(c *sim.Cluster, damage logFault) { // so that the holder is not needed for a majority
				a, holder, other := abc(c)
				c.Converge()
				c.Partition(other, c.Members[3])
				fill(a, 0, 50)
				a.Put(wagon, "x", causal.Context{})
				c.Converge(a, holder)
				a.PowerCut()
				holder.Delete(wagon, holder.Get(wagon).Context)
				damage(c, a)

				c.Partition(holder)
				c.Rounds(10) // until the others have hung up, or what was sent into the cut would still reach them
				c.Net.Mend(a, other)
				c.Net.Mend(a, c.Members[3])
				a.Start()
				c.Await("its edits to leave", sim.ConvergeRounds, func() bool { return len(other.Values(wagon)) > 0 })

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

// Who has the writes when they are replaced, and who has yet to get them, differs from scene to scene.
func TestARecoveredValueThatWasReplacedIsNotShownAgainEvenForAMoment(t *testing.T) {
	t.Parallel()
	for name, scene := range map[string]struct {
		spread, readThere bool // they had reached the holder, and the replacer's contexts come from the other member
		at                int
	}{
		"where they have not come":                       {at: 1},
		"where they have not come, as read elsewhere":    {at: 1, readThere: true},
		"at an expired holder":                           {at: 1, spread: true},
		"at an expired holder, as read elsewhere":        {at: 1, spread: true, readThere: true},
		"where they came after the damage":               {at: 2},
		"where they came after it, beside an old holder": {at: 2, spread: true, readThere: true},
	} {
		t.Run(name, func(t *testing.T) {
			underEachLogFault(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster, damage logFault) {
				a, holder, other := abc(c)
				if c.Partition(other); !scene.spread {
					c.Partition(a)
				}
				deleted, overwritten := strandTwo(c, a, damage, func() {
					if scene.spread {
						c.Converge(a, holder)
					}
				})
				isolate(c, holder)
				c.Net.Mend(a, other)
				a.Start()
				c.Await("the edit recovery", sim.ConvergeRounds, func() bool { return len(other.Values("kept")) > 0 })
				if scene.spread {
					c.Await("the holder's expiry", 100, func() bool { return hasExpired(holder, a, other) })
				}
				if scene.readThere {
					deleted, overwritten = other.Get(wagon).Context, other.Get("overwritten").Context
				}
				at := c.Members[scene.at]
				replacers := map[string]causal.Context{wagon: at.Delete(wagon, deleted), "overwritten": at.Put("overwritten", "y", overwritten)}
				c.Rounds(10) // so that a tombstone may be trimmed
				c.Heal()
				neverAfter(c, replacers)
				check(c, len(other.Items()) == 52, "%d records are left, want even those that were damaged", len(other.Items()))
			})
		})
	}
}

// What it replaced is lost with a block of the log and with its author's disk, so it could never be delivered anywhere.
func TestAnEditThatAwaitsAnothersLostEditIsKeptAsideAndNamed(t *testing.T) {
	t.Parallel()
	for name, authorLost := range map[string]bool{"the author has its disk": false, "the author has lost it": true} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				c.Partition(other)
				for i := range 5 {
					fill(b, 10*i, 10)
					c.Converge(a, b)
					a.Get(key(10 * i)) // so that each is a block of its log
				}
				if b.PowerCut(); authorLost {
					b.Wipe()
				}
				written := a.Put(key(49), "x", a.Get(key(49)).Context)
				a.PowerCut()
				damageLog(c, a)
				c.Heal()
				a.Start()
				b.Start()
				c.Converge()
				check(c, has(a, "log_unreadable") == authorLost, "it says %v", a.Status().Conditions)
				check(c, other.Clock().Covers(written.Mark.Dot) != authorLost, "it has not come as itself, or not at all")
			})
		})
	}
}

// It was acknowledged, and a refusal would also strand every edit after it.
func TestARecoveredEditIsNotHeldToTheSiblingLimit(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 3, MaxSiblings: 2}, func(c *sim.Cluster, damage logFault) {
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 0, 50)
		a.Put(wagon, "x", causal.Context{})
		a.Put("later", "x", causal.Context{})
		b.Put(wagon, "y", causal.Context{})
		b.Put(wagon, "z", causal.Context{})
		a.PowerCut()
		damage(c, a)

		a.Start()
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		c.Converge()
		b.Want("later", "x")
		b.Want(wagon, "x", "y", "z")
	})
}

func TestRecoveredEditsLeaveAndAreNeverHiddenWhileAnotherDepotIsAway(t *testing.T) {
	t.Parallel()
	for name, inReach := range map[string]int{"most are in reach": 4, "one is in reach": 2} {
		t.Run(name, func(t *testing.T) {
			underEachLogFault(t, sim.Config{Members: 5, Memory: unflushed}, func(c *sim.Cluster, damage logFault) {
				a, b, _ := abc(c)
				fit := a.Put(wagon, "fit to run", causal.Context{})
				settle(c)
				away := c.Members[inReach:]
				for _, m := range away {
					m.PowerCut()
				}
				c.Partition(a)
				fill(a, 0, 500)
				a.Put(wagon, "cracked axle", fit)
				a.PowerCut()
				damage(c, a)
				c.Heal()
				a.Start()

				neverHidden := func(m *sim.Member) {
					if m == a {
						a.Want(wagon, "cracked axle")
					}
				}
				always(c, sim.ConvergeRounds, neverHidden)
				b.Want(wagon, "cracked axle")
				check(c, len(b.Items()) == 501, "a peer has %d of 501 records", len(b.Items()))
				for _, m := range away {
					m.Start()
				}
				always(c, sim.ConvergeRounds, neverHidden)
				c.Converge()
			})
		})
	}
}

func TestAMemberThatIsToldToAnswerShowsAllThatItsDamagedLogStillHas(t *testing.T) {
	t.Parallel()
	underEachLogFault(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster, damage logFault) {
		a := c.Members[0]
		c.Partition(a)
		strandTwo(c, a, damage, func() {})
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
		a.Want("kept", "x")
	})
}
