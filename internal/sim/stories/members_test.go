package stories

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/sim"
)

func TestANewMemberFillsFromAPeerUnderLoad(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		fill(c.Members[0], 0, 500)
		settle(c)
		l := load{c: c}
		l.runFor(2)
		joiner := c.Join(c.Members[1])
		l.run("the new member to be ready", sim.ConvergeRounds, joiner.Node().Ready)
		l.runFor(10)

		settle(c)
		l.wantAt(joiner)
		check(c, every(c.Members, func(m *sim.Member) bool { return m.Status().Members == 5 })(), "not everyone knows of it")
		check(c, joiner.Status().FullResyncs == 1, "it filled %d times", joiner.Status().FullResyncs)
	})
}

func TestANewMemberIsNeverTrimmedPast(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		b.Put(wagon, "x", causal.Context{})
		settle(c)
		joiner := c.Recruit()
		c.Must(a.Node().AddMember(c.T.Context(), joiner.Member))
		c.Rounds(1)
		b.Delete(wagon, b.Get(wagon).Context)

		c.Rounds(60)
		check(c, every(c.Up(), func(m *sim.Member) bool { return m.Status().Tombstones == 1 && has(m, "trimming_waits") })(), "trimming went on without it")
		joiner.Start()
		settle(c)
	})
}

func TestANameOrAnIDCannotBeTakenTwice(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, joiner := c.Members[0].Node(), c.Recruit().Member
		c.Must(a.AddMember(c.T.Context(), joiner))
		c.Must(a.AddMember(c.T.Context(), joiner)) // a retry
		sameName, sameID := joiner, joiner
		sameName.ID, sameID.Name = 99, "another"
		wantError(c, "the same name", a.AddMember(c.T.Context(), sameName), node.ErrMemberExists)
		wantError(c, "the same ID", a.AddMember(c.T.Context(), sameID), node.ErrMemberExists)
	})
}

func remove(c *sim.Cluster, via, leaving *sim.Member, force bool) func() bool {
	return func() bool {
		removed, err := via.Node().RemoveMember(c.T.Context(), leaving.Name, force)
		c.Must(err)
		return removed
	}
}

func TestRemovalUnderLoadLosesNoWriteThatTheLeavingMemberTook(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, leaving, staying := c.Members[0], c.Members[3], c.Members[:3]
		l := load{c: c}
		l.runFor(2)
		l.run("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		_, err := tryWrite(c, leaving, wagon)
		wantError(c, "a write at the removed member", err, node.ErrRemoved)
		leaving.Wipe()

		l.runFor(2)
		settle(c, staying...)
		l.wantAt(staying[1])
		check(c, staying[1].Status().Members == 3, "it still counts")
	})
}

func TestRemovalWaitsForEditsThatOnlyTheLeavingMemberHas(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, leaving := abc(c)
		c.Partition(leaving)
		leaving.Put(wagon, "made offline", causal.Context{})
		for range 30 {
			check(c, !remove(c, a, leaving, false)(), "it was removed with an edit that nobody else has")
			c.Rounds(1)
		}
		c.Heal()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		leaving.Wipe()
		c.Converge()
		b.Want(wagon, "made offline")
	})
}

// The second holds the only copy of what the first handed over, and its own edits travel faster.
func TestTwoRemovalsInARowLoseNothingThatTheFirstHandedOver(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RepairRate: 8 << 10}, func(c *sim.Cluster) {
		staying, second, first := abc(c)
		c.Converge()
		c.Partition(staying)
		for i := range 400 {
			fill(first, i, 1)
		}
		c.Await("the first removal", 200, remove(c, second, first, false))
		c.Must(first.Stop())
		c.Heal()
		c.Await("the second removal", 200, remove(c, staying, second, false))
		c.Must(second.Stop())
		c.Rounds(sim.ConvergeRounds)
		check(c, len(staying.Items()) == 400, "%d records of 400 are left", len(staying.Items()))
	})
}

// A drain's record seldom outruns the edits that it names, so here it is put there.
func TestADrainThatNamesEditsWhichWereThenLostIsMadeAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, leaving := abc(c)
		c.Converge()
		c.Partition(leaving)
		leaving.Put(wagon, "lost with its disk", causal.Context{})
		remove(c, a, leaving, false)()
		c.Must(a.Node().Replica().Membership().Declare(c.T.Context(), roster.Fact{Drained: leaving.ID, Edits: leaving.Clock().Append(nil)}))
		check(c, !remove(c, a, leaving, false)(), "it was not waited for")
		leaving.Wipe()
		leaving.Start()
		c.Heal()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
	})
}

func TestAForcedRemovalFreesTrimmingAndStrandsOnlyWhatNobodyHeld(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		gone := c.Members[3]
		c.Partition(late)
		gone.Put("held by others", "x", causal.Context{})
		c.Converge(a, b, gone)
		c.Partition(gone)
		gone.Put("stranded", "x", causal.Context{})
		a.Delete(wagon, a.Put(wagon, "x", causal.Context{}))

		check(c, remove(c, a, gone, true)(), "force did not remove it at once")
		c.Net.Mend(late, a)
		c.Net.Mend(late, b)
		settle(c, a, b, late)
		late.Want("held by others", "x")

		c.Heal()
		c.Await("it to learn that it was removed", sim.ConvergeRounds, func() bool { return has(gone, "member_removed") })
		gone.PowerCut()
		gone.Start()
		_, err := tryWrite(c, gone, wagon)
		wantError(c, "a write at the removed member", err, node.ErrRemoved)
		c.Rounds(10)
		a.Want("stranded")
	})
}

// An empty disk knows only the members that it was issued with, and calls them all.
func TestAnEmptyDiskIsNotRefilledByARemovedMemberThatWasLeftRunning(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, gone := abc(c)
		seen := b.Put(wagon, "old", causal.Context{})
		c.Converge()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		c.Await("it to learn that it was removed", sim.ConvergeRounds, func() bool { return has(gone, "member_removed") })
		c.Rounds(2) // for its links to close
		b.Put(wagon, "new", seen)
		c.Converge(a, b)

		b.Wipe()
		c.Net.Cut(a, b)
		b.Start()
		c.Rounds(sim.ConvergeRounds)
		if b.Node().Ready() {
			c.T.Fatalf("it is ready, and shows %q", b.Values(wagon))
		}
		c.Heal()
		c.Converge(a, b)
		b.Want(wagon, "new")
	})
}

func TestARetryAtALeavingMemberStillGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, leaving := c.Members[0], c.Members[1]
		request := replica.Request{Ops: []replica.Op{{Key: wagon, Value: []byte("x")}}, IdempotencyKey: "its answer was lost"}
		first, _, err := leaving.Node().Write(c.T.Context(), replica.Session{}, request)
		c.Must(err)
		remove(c, a, leaving, false)()
		c.Await("it to know", 10, func() bool { return has(leaving, "member_leaving") })

		// A refusal would tell the client to make the same edit again elsewhere.
		again, _, err := leaving.Node().Write(c.T.Context(), replica.Session{}, request)
		check(c, err == nil && again[0].Dot == first[0].Dot, "the retry got %v, %v", again, err)
		request.IdempotencyKey = "a new write"
		_, _, err = leaving.Node().Write(c.T.Context(), replica.Session{}, request)
		wantError(c, "a new write", err, node.ErrRemoved)
	})
}

func TestARevocationReachesEveryMemberAndOutlivesLostDisks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, wiped, away := abc(c)
		revoked := func(m *sim.Member) bool { return m.Node().Revoked("stolen") && !m.Node().Revoked("another") }
		c.Partition(away)
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Converge(a, wiped)
		check(c, revoked(a) && revoked(wiped) && !revoked(away), "the revocation is in the wrong places")

		wiped.Wipe()
		wiped.Start()
		c.Heal()
		c.Join(a)
		settle(c)
		check(c, every(c.Members, revoked)() && len(a.Items()) == 0, "someone still takes the token, or a scan shows its record")
	})
}

func TestEveryFounderCanBeReplaced(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		founder := c.Members[0]
		founder.Put(wagon, "x", causal.Context{})
		second := c.Join(founder)
		c.Converge()
		third := c.Join(second)
		c.Converge()
		c.Await("the removal", sim.ConvergeRounds, remove(c, second, founder, false))
		founder.Wipe()

		third.Delete(wagon, third.Get(wagon).Context)
		settle(c)
		second.Want(wagon)
	})
}

func TestALostDiskFindsAPeerWhenThoseItWasIssuedWithAreGone(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, gone := c.Members[0], c.Members[1]
		joiner := c.Join(a)
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		c.Await("the removal", sim.ConvergeRounds, remove(c, joiner, gone, false))
		gone.Wipe()

		a.Wipe() // and with it all knowledge of the joiner
		a.Start()
		c.Converge()
		a.Want(wagon, "x")
	})
}

// refilledInIgnorance drains a leaver, and has a peer that has heard nothing of it refill its
// lost disk. Told to answer, and cut off from everyone, it then takes a write.
func refilledInIgnorance(c *sim.Cluster, removedFirst bool) (a, unaware, leaving *sim.Member) {
	a, unaware, leaving = abc(c)
	c.Converge()
	c.Partition(unaware)
	c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(unaware, "no_peers") }) // or they would hold the news, and bring it once mended
	remove(c, a, leaving, false)()
	c.Await("it to drain", 10, func() bool { _, drained := a.Node().Replica().Roster().Drained(leaving.ID); return drained })
	if removedFirst {
		c.Await("the removal", 3, remove(c, a, leaving, false))
	}
	leaving.Wipe()
	c.Partition(a)
	c.Net.Mend(unaware, leaving)
	refillAndOverride(c, leaving, unaware)
	check(c, !unaware.Node().Leaving(leaving.Name), "the news has reached %s", unaware)
	c.Partition(leaving)
	c.Rounds(5)
	leaving.Put(wagon, "taken after the drain", causal.Context{})
	c.Await("the removal", 3, remove(c, a, leaving, false))
	return a, unaware, leaving
}

func TestALeaverThatWasRefilledAndTookWritesAgainIsDrainedAgain(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ removedFirst, refusedFirst bool }{
		"removed meanwhile": {}, "removed before": {removedFirst: true}, "refused before the news spreads": {refusedFirst: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, unaware, leaving := refilledInIgnorance(c, story.removedFirst)
				if story.refusedFirst {
					c.Net.Mend(a, leaving)
					c.Await("it to be refused", sim.ConvergeRounds, func() bool { return has(leaving, "member_removed") })
					leaving.PowerCut()
					leaving.Start()
					_, err := tryWrite(c, leaving, "another")
					wantError(c, "a write", err, node.ErrRemoved)
				}
				c.Net.Mend(a, unaware)
				c.Converge(a, unaware)
				c.Heal()
				c.Await("the operator to be told", 2, func() bool { return has(a, "removal_incomplete") })
				c.Await("the second removal", sim.ConvergeRounds, remove(c, a, leaving, false))
				leaving.Wipe()
				settle(c, a, unaware)
				unaware.Want(wagon, "taken after the drain")
				check(c, unaware.Status().Members == 2 && !has(a, "removal_incomplete") && !has(a, "removal_reopened"), "it still counts")
			})
		})
	}
}

// The leaver's own disk is whole in each, and nobody else holds its write or any sign of it.
func TestARemovedMemberThatStillHoldsWritesIsDrainedWhenTheOperatorSays(t *testing.T) {
	t.Parallel()
	forgetting := func(acceptStale bool) func(*sim.Cluster) {
		return func(c *sim.Cluster) {
			a, _, leaving := abc(c)
			leaving.PowerCut()
			beforeTheDrain := leaving.Disk.Image()
			leaving.Start()
			c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
			c.Partition(leaving)
			if acceptStale {
				leaving.Wipe()
				leaving.Options.AcceptStaleData = true
			} else {
				leaving.RollBack(beforeTheDrain)
			}
			leaving.Start()
			leaving.Put(wagon, "taken after the drain", causal.Context{})
		}
	}
	for name, strand := range map[string]func(*sim.Cluster){
		"its refiller is lost too": func(c *sim.Cluster) {
			_, unaware, _ := refilledInIgnorance(c, true)
			unaware.Wipe()
			unaware.Start()
		},
		"rolled back unnoticed":     forgetting(false),
		"told to accept stale data": forgetting(true),
	} {
		for _, force := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/force=", force), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a, b, leaving := abc(c)
					seen := a.Put("deleted", "x", causal.Context{})
					c.Converge()
					strand(c)
					c.Net.Mend(a, b)
					a.Delete("deleted", seen)
					a.Put("secret", "x", causal.Context{})
					settle(c, a, b)
					c.Heal()
					c.Await("the operator to be told", sim.ConvergeRounds, func() bool { return has(a, "removal_incomplete") && has(b, "removal_incomplete") })

					// So far it could be a thief.
					edits := a.Clock().Total()
					c.Rounds(sim.ConvergeRounds)
					a.Want(wagon)
					check(c, !stores(c, leaving, "secret"), "it has been sent a later write")
					check(c, a.Status().Members == 2 && a.Clock().Total() <= edits+1, "its word alone has changed something")

					c.Await("the second removal", sim.ConvergeRounds, remove(c, a, leaving, force))
					c.Rounds(sim.ConvergeRounds)
					settle(c, a, b)
					check(c, remove(c, b, leaving, false)() && b.Status().Members == 2 && !has(b, "removal_incomplete"), "it is not over")
					b.Want("deleted")
					if force {
						b.Want(wagon)
						check(c, !stores(c, leaving, "secret"), "it has been sent a later write")
					} else {
						b.Want(wagon, "taken after the drain")
					}
				})
			})
		}
	}
}

// stores reports whether a member's replica has a value of a key, whether or not it would serve that.
func stores(c *sim.Cluster, m *sim.Member, key string) bool {
	item, _, err := m.Node().Replica().Get(c.T.Context(), key)
	c.Must(err)
	defer item.Close()
	return item.Exists()
}

// The edit replaces another member's, so it cannot be put back until the store has been refilled.
func TestARemovedMemberSaysThatItHoldsWritesInALogSetAside(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, leaving := abc(c)
		fill(b, 0, 1000)
		seen := b.Put(wagon, "replaced", causal.Context{})
		settle(c)
		c.Rounds(10)
		leaving.PowerCut()
		beforeTheDrain := leaving.Disk.Image()
		leaving.Start()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		c.Partition(leaving)
		leaving.RollBack(beforeTheDrain)
		leaving.Start()
		leaving.Put(wagon, "taken after the drain", seen)
		leaving.PowerCut()
		damageStore(c, leaving)
		startAndMeetDamage(c, leaving)

		c.Heal()
		c.Await("the operator to be told", sim.ConvergeRounds, func() bool { return has(a, "removal_incomplete") })
		c.Await("the second removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		c.Rounds(sim.ConvergeRounds)
		settle(c, a, b)
		b.Want(wagon, "taken after the drain")
		check(c, !has(a, "removal_incomplete") && handedOver(leaving), "it is not over")
	})
}

// Its drain is from before it lost its disk, so it names nothing of the first leaver's.
func TestARemovedMemberSaysThatItHoldsAnEarlierLeaversWrites(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, RepairRate: 8 << 10}, func(c *sim.Cluster) {
		staying, second, first := abc(c)
		c.Converge()
		c.Partition(first)
		c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(first, "no_peers") }) // or they would hold the news, and bring it once mended
		remove(c, staying, second, false)()
		c.Await("it to drain", 10, func() bool { _, drained := staying.Node().Replica().Roster().Drained(second.ID); return drained })
		second.Wipe()
		c.Partition(staying)
		c.Net.Mend(first, second)
		refillAndOverride(c, second, first)
		for i := range 400 {
			fill(first, i, 1)
		}
		c.Await("the first leaver's writes", 200, func() bool { return c.Level(second, first) })
		remove(c, second, first, true)() // by force, or that record would wait for those writes
		c.Must(first.Stop())
		c.Heal()
		c.Await("its own edits to arrive", 200, func() bool { return staying.Clock().CoversAll(second.Clock().OfMember(second.ID)) })
		c.Await("the second removal", 200, remove(c, staying, second, false))
		check(c, len(staying.Items()) < 400, "nothing is left to hand over")

		c.Await("the operator to be told", sim.ConvergeRounds, func() bool {
			check(c, !handedOver(second), "it says that its disk may go")
			return has(staying, "removal_incomplete")
		})
		c.Await("it to be removed again", 200, remove(c, staying, second, false))
		c.Await("it to say so", sim.ConvergeRounds, func() bool { return handedOver(second) })
		check(c, len(staying.Items()) == 400, "%d records of 400 are left", len(staying.Items()))
	})
}

// handedOver reports whether a member's own status says that its disk may go.
func handedOver(m *sim.Member) bool {
	return slices.ContainsFunc(m.Status().Conditions, func(c health.Condition) bool {
		return c.Code == "member_removed" && !strings.Contains(c.Problem, "not handed over")
	})
}

// The record may reach it by a peer that has yet to act on it. Here it is put there.
func TestAMemberThatOnlyReadsOfItsRemovalDoesNotSayThatItsDiskMayGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, unaware, leaving := refilledInIgnorance(c, true)
		check(c, !handedOver(leaving), "it has not even heard")
		c.Must(leaving.Node().Replica().Membership().Declare(c.T.Context(), roster.Fact{Removed: leaving.ID, Edits: causal.Clock{}.Append(nil)}))
		check(c, has(leaving, "member_removed") && !handedOver(leaving), "it says %v", leaving.Status().Conditions)

		c.Net.Mend(a, unaware) // first, or the unaware one may simply take the write
		c.Converge(a, unaware)
		c.Heal()
		c.Await("the operator to be told", sim.ConvergeRounds, func() bool { return has(a, "removal_incomplete") })
		check(c, !handedOver(leaving), "its write is nowhere else")
		c.Await("the second removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		c.Await("it to say so", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
		leaving.Wipe()
		settle(c, a, unaware)
		unaware.Want(wagon, "taken after the drain")
	})
}

// The lost disk also had the one other copy of what the leaver handed over.
func TestARemovalThatWasLostWithItsDiskCanBeRepeatedWithoutForce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, asked, leaving := abc(c)
		c.Converge()
		c.Partition(a)
		leaving.Put(wagon, "x", causal.Context{})
		c.Await("the removal", sim.ConvergeRounds, remove(c, asked, leaving, false))
		c.Rounds(sim.ConvergeRounds)
		check(c, has(leaving, "member_removed"), "it has not been told")
		asked.Wipe()
		asked.Start()
		c.Heal()
		c.Await("the second removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		settle(c, a, asked)
		asked.Want(wagon, "x")
	})
}

// Whoever was refilled may be a thief.
func TestNoRefillUndoesAForcedRemoval(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, unaware, leaving := refilledInIgnorance(c, true)
		check(c, remove(c, a, leaving, true)(), "force did not remove it at once")
		c.Net.Mend(a, unaware)
		c.Converge(a, unaware)
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		a.Want(wagon)
		check(c, unaware.Status().Members == 2 && has(leaving, "member_removed"), "it is a member again")
	})
}

func TestAnEmptyDiskIsNotMadeReadyByARemovedMemberWithStrandedEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, gone := abc(c)
		seen := b.Put(wagon, "deleted", causal.Context{})
		c.Converge()
		gone.PowerCut()
		beforeTheDrain := gone.Disk.Image()
		gone.Start()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		c.Partition(gone)
		gone.RollBack(beforeTheDrain)
		gone.Start()
		gone.Put("stranded", "x", causal.Context{})
		b.Delete(wagon, seen)
		settle(c, a, b)
		c.Heal()
		c.Await("it to be refused", sim.ConvergeRounds, func() bool { return has(gone, "member_removed") })

		b.Wipe()
		c.Net.Cut(a, b)
		b.Start()
		if c.Rounds(sim.ConvergeRounds); b.Node().Ready() {
			c.T.Fatalf("it is ready, and shows %q", b.Values(wagon))
		}
		c.Heal()
		c.Converge(a, b)
		b.Want(wagon)
	})
}

func TestAnEmptiedMemberThatWasToldOfItsRemovalDoesNotReopenIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, unaware, gone := abc(c)
		c.Converge()
		c.Partition(unaware)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		gone.Wipe()
		gone.Start()
		c.Await("it to be refused", sim.ConvergeRounds, func() bool { return has(gone, "member_removed") })
		c.Net.Mend(unaware, gone)
		c.Rounds(sim.ConvergeRounds)
		c.Must(gone.Stop())
		c.Heal()
		c.Converge()
		c.Rounds(2)
		check(c, a.Status().Members == 2 && !has(a, "removal_reopened"), "it is a member again")
	})
}

// Every member shows the advice, so it may well be followed twice.
func TestFinishingAReopenedRemovalSparesANewMemberOfTheSameName(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, unaware, leaving := refilledInIgnorance(c, true)
		heir := c.Recruit().Member
		heir.Name = leaving.Name
		c.Must(a.Node().AddMember(c.T.Context(), heir))
		c.Net.Mend(a, unaware)
		c.Net.Mend(a, leaving)
		c.Await("the operator to be told", sim.ConvergeRounds, func() bool { return has(a, "removal_incomplete") })
		c.Partition(leaving)
		_, err := a.Node().RemoveMember(c.T.Context(), a.Node().Replica().Roster().Owing(causal.Cover{Clock: a.Clock()})[0], false)
		c.Must(err)
		check(c, has(a, "removal_reopened"), "it was not let in")
		advised := a.Node().Replica().Roster().Reopened()[0]
		for range 2 {
			_, err := a.Node().RemoveMember(c.T.Context(), advised, true)
			c.Must(err)
		}
		members := a.Node().Replica().Roster()
		check(c, members.Forced(leaving.ID) && !members.Removed(heir.ID), "the members are %v", members.Members())
	})
}

// Only the member that was asked has heard that it is leaving. The rest refill its disk, and it is told to answer without that one.
func TestALeaverThatLosesItsDiskTakesNoWriteThatItsRemovalWouldStrand(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, leaving, unaware := c.Members[0], c.Members[1], c.Members[2:]
		c.Converge()
		c.Partition(a, leaving)
		for range 20 {
			remove(c, a, leaving, false)()
			c.Rounds(1)
		}
		leaving.Wipe()
		c.Heal()
		c.Partition(a)
		refillAndOverride(c, leaving, unaware[0])
		c.Partition(leaving)
		leaving.Put(wagon, "taken in ignorance", causal.Context{})
		check(c, !remove(c, a, leaving, false)(), "it has been removed, with a write that only it holds")

		c.Heal()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
		leaving.Wipe()
		settle(c, append([]*sim.Member{a}, unaware...)...)
		a.Want(wagon, "taken in ignorance")
	})
}

// removeBesideHalfAndWipe drains a member while two of its four peers are cut off. The cut still holds up the news on its way to those.
func removeBesideHalfAndWipe(c *sim.Cluster) (leaving *sim.Member, unaware []*sim.Member) {
	a, leaving, aware := abc(c)
	c.Converge()
	c.Partition(a, leaving, aware)
	c.Await("the removal", sim.ConvergeRounds, remove(c, a, leaving, false))
	leaving.Wipe()
	return leaving, c.Members[3:]
}

// Some depot is always away.
func TestHalfOfTheOthersAreEnoughForADrainThatNoRefillForgets(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		leaving, unaware := removeBesideHalfAndWipe(c)
		for _, m := range unaware {
			c.Net.Reset(leaving, m) // or its last words may arrive before its start breaks the connection
		}
		c.Repartition(leaving, unaware[0], unaware[1])
		leaving.Start()
		staysSilent(c, sim.ConvergeRounds, leaving)
	})
}

func TestARefillThatHearsOfItsDrainStaysSilentAndRefusesWritesForGood(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		leaving, unaware := removeBesideHalfAndWipe(c)
		c.Heal()
		c.Sleep(0) // in which all that was held up arrives
		c.Partition(leaving, unaware[0], unaware[1])
		leaving.Start()
		always(c, sim.ConvergeRounds, func(m *sim.Member) { check(c, m != leaving, "%s answers", m) })
		_, err := tryRead(c, leaving, replica.Session{})
		wantError(c, "a read", err, node.ErrSyncing)
		_, err = tryWrite(c, leaving, wagon)
		wantError(c, "a write", err, node.ErrRemoved)
	})
}
