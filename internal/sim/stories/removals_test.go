package stories

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// The author stays a member, and its disk is lost. So the leaver has the only copy, which crosses the link slowly.
func TestADrainHandsOverTheWritesOfAMemberWhoseDiskWasLost(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, RepairRate: 8 << 10}, func(c *sim.Cluster) {
		staying, leaving, author := abc(c)
		c.Converge()
		c.Partition(leaving, author)
		c.Await("the links to close", sim.ConvergeRounds, func() bool { return staying.Status().Neighbours == 1 })
		for i := range 400 {
			fill(author, i, 1)
		}
		c.Converge(leaving, author)
		author.Wipe()
		c.Await("its last link to close", sim.ConvergeRounds, func() bool { return has(leaving, "no_peers") }) // or the edits would be pushed, at full speed
		c.Heal()
		c.Await("the removal", 200, remove(c, staying, leaving, false))
		c.Await("it to say that its disk may go", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
		leaving.Wipe()
		c.Rounds(sim.ConvergeRounds)
		check(c, len(staying.Items()) == 400, "%d records of 400 are left", len(staying.Items()))
	})
}

func TestARemovedMemberSaysThatItHoldsWritesWhichCameAfterItsDrain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		staying, leaving, author := abc(c)
		c.Converge()
		remove(c, staying, leaving, false)()
		c.Await("it to drain", 10, func() bool { _, drained := staying.Node().Replica().Roster().Drained(leaving.ID); return drained })
		c.Converge()
		c.Partition(staying)
		c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(staying, "no_peers") })
		author.Put(wagon, "on two disks", causal.Context{})
		c.Converge(leaving, author)
		author.Wipe()
		c.Await("the removal", 3, remove(c, staying, leaving, false))

		c.Heal()
		c.Await("the operator to be told", sim.ConvergeRounds, func() bool {
			check(c, !handedOver(leaving), "it says that its disk may go")
			return has(staying, "removal_incomplete")
		})
		c.Await("it to be removed again", sim.ConvergeRounds, remove(c, staying, leaving, false))
		c.Await("it to say so", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
		staying.Want(wagon, "on two disks")
	})
}

// It has no edit of its own to owe, which would raise the condition anyway.
func TestARemovedMemberSaysThatItHoldsOnlyAnotherRemovedMembersWrite(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		staying, leaving, author := abc(c)
		witness := c.Members[3]
		c.Converge()
		remove(c, staying, leaving, false)()
		c.Await("it to drain", 10, func() bool { _, drained := staying.Node().Replica().Roster().Drained(leaving.ID); return drained })
		c.Converge()
		c.Partition(staying)
		c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(staying, "no_peers") })
		author.Put(wagon, "x", causal.Context{})
		c.Converge(leaving, author, witness)
		author.Wipe()
		remove(c, witness, author, true)()
		c.Converge(leaving, witness)
		witness.Wipe()
		remove(c, staying, author, true)()
		c.Await("the removal", 3, remove(c, staying, leaving, false))

		c.Heal()
		c.Await("the operator to be told", sim.ConvergeRounds, func() bool {
			check(c, !handedOver(leaving), "it says that its disk may go")
			return has(staying, "removal_incomplete")
		})
	})
}

func TestARemovedMemberOwesNothingOfOriginsThatHaveSinceBeenRetired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, gone := abc(c)
		first := b.Put(wagon, "x", causal.Context{}).Mark.Dot.Origin
		c.Converge()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		for i := 0; a.Node().Replica().Clock()[first] > 0; i++ {
			check(c, i < 20, "the origin has not left the clock")
			restart(c, b)
			fill(b, i, 1)
			c.Rounds(10)
		}
		for range sim.ConvergeRounds {
			c.Rounds(1)
			check(c, handedOver(gone) && !has(a, "removal_incomplete"), "it is taken to hold edits that the others lack")
		}
	})
}

func TestARemovedMemberServesNoRecordsUnlessTheOperatorAcceptsStaleOnes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, gone := abc(c)
		seen := a.Put(wagon, "fit to run", causal.Context{})
		settle(c)
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		c.Await("it to know", sim.ConvergeRounds, func() bool { return handedOver(gone) })
		a.Delete(wagon, seen)
		c.Partition(gone)
		for range 2 {
			_, err := tryRead(c, gone, replica.Session{})
			wantError(c, "a read", err, node.ErrRemoved)
			_, err = changes(gone, replica.FeedQuery{})
			wantError(c, "the feed", err, node.ErrRemoved)
			wantError(c, "a backup", gone.Node().Backup(c.T.Context(), io.Discard), node.ErrRemoved)
			restart(c, gone)
		}
		gone.Options.AcceptStaleData = true
		restart(c, gone)
		gone.Want(wagon, "fit to run")
	})
}

func TestARevocationReachesAFullMemberAndThoseBehindIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, full, behind := abc(c)
		c.Net.Cut(a, behind)
		settle(c)
		full.Disk.SetCapacity(full.Disk.Used())
		fill(a, 0, 1000)
		c.Rounds(5)
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Await("the revocation", sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool { return m.Node().Revoked("stolen") }))
		check(c, has(full, "disk_full") && len(behind.Node().Revocations()) == 0, "the record came after all")
		check(c, !full.Node().Revoked("another"), "it refuses every token")
	})
}

func TestARestartForgetsNoRevocationThatCameWithoutItsRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, full, behind := abc(c)
		c.Net.Cut(a, behind)
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		full.Disk.SetCapacity(full.Disk.Used() + 1<<20)
		fill(a, 0, 10_000)
		c.Await("the disk to fill", sim.ConvergeRounds, func() bool { return has(full, "disk_full") })
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Await("the revocation", sim.ConvergeRounds, every(c.Members, func(m *sim.Member) bool { return m.Node().Revoked("stolen") }))
		c.Rounds(1)
		for _, m := range []*sim.Member{full, behind} {
			check(c, len(m.Node().Revocations()) == 0, "the record came to %s after all", m)
			c.Partition(m)
			m.PowerCut()
			m.Start()
			check(c, m.Node().Revoked("stolen"), "%s takes the token again", m)
		}
	})
}

func TestAnIdentityThatWasNeverDeclaredIsListedAndCanBeRemoved(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, founders := c.Members[0], c.Members[:3]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		stranger := c.Recruit()
		stranger.Start()
		c.Await("it to copy the records", sim.ConvergeRounds, stranger.Node().Ready)
		c.Partition(stranger)
		c.Await("it to be listed", 2*sim.ConvergeRounds, every(founders, func(m *sim.Member) bool {
			return slices.ContainsFunc(m.Node().Members(), func(s node.MemberStatus) bool { return s.ID == stranger.ID && s.Name == stranger.Name })
		}))
		check(c, remove(c, a, stranger, true)(), "force did not remove it")
		c.Converge(founders...)
		a.Put("secret", "x", causal.Context{})
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		check(c, !stores(c, stranger, "secret"), "it has been sent a later write")
	})
}

func TestAnAdmissionCanSpreadThroughTheNewMemberItself(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		c.Converge()
		c.Net.Cut(a, b)
		c.Join(a)
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		b.Want(wagon, "x")
	})
}

func TestAMemberIsAddedToAClusterInWhichAllAreLeaving(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put(wagon, "x", causal.Context{})
		c.Converge()
		c.Partition(a)
		remove(c, a, b, false)()
		remove(c, b, a, false)()
		c.Heal()
		c.Converge()
		c.Rounds(5)
		_, err := a.Node().RemoveMember(c.T.Context(), b.Name, true)
		wantError(c, "a removal by a leaver", err, node.ErrRemoved)

		heir := c.Join(a)
		c.Await("the new member", sim.ConvergeRounds, heir.Node().Ready)
		heir.Put("later", "x", causal.Context{})
		for _, leaver := range []*sim.Member{a, b} {
			c.Await("the removal", sim.ConvergeRounds, remove(c, heir, leaver, false))
		}
		heir.Want(wagon, "x")
	})
}

func TestARestoredDiskPassesOnNothingOfAMemberThatWasRemovedByForce(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ deletes, atOnce, restarts, hidden, peerHidden bool }{
		"it calls": {deletes: true, hidden: true}, "it is called": {deletes: true, peerHidden: true},
		"it restarts": {deletes: true, restarts: true}, "it meets both at once": {deletes: true, atOnce: true},
		"the thief has written nothing": {},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, thief := abc(c)
				thief.Put(wagon, "hot axle box", causal.Context{})
				settle(c)
				backup := a.Backup()
				isolate(c, thief)
				c.Await("the removal", sim.ConvergeRounds, remove(c, a, thief, true))
				if c.Converge(a, b); s.deletes {
					thief.Delete(wagon, thief.Get(wagon).Context)
				}
				a.Restore(backup)
				if c.Repartition(b); s.atOnce {
					c.Net.Mend(a, b)
				}
				a.Start()
				if c.Rounds(sim.ConvergeRounds); s.restarts {
					a.PowerCut()
					a.Start()
				}
				c.Heal()
				c.Net.SetUncallable(a, s.hidden)
				c.Net.SetUncallable(b, s.peerHidden)
				c.Rounds(5 * sim.ConvergeRounds)
				b.Want(wagon, "hot axle box")
				tainted := has(a, "copied_removed_member")
				if check(c, s.atOnce || tainted == s.deletes, "whether it says so is wrong"); tainted {
					check(c, !a.Node().Ready(), "it answers")
					thief.PowerCut()
					a.Restore(backup)
					a.Start()
				}
				c.Converge(a, b)
				a.Want(wagon, "hot axle box")
			})
		})
	}
}

func TestTheAdviceForADiskThatCopiedARemovedMemberLosesNothing(t *testing.T) {
	t.Parallel()
	for _, stolen := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, gone := abc(c)
			b.Put(wagon, "hot axle box", causal.Context{})
			gone.Put("early", "x", causal.Context{})
			settle(c)
			isolate(c, b)
			a.Put("own", "x", causal.Context{})
			gone.Put("late", "x", causal.Context{})
			gone.Delete(wagon, gone.Get(wagon).Context)
			c.Converge(a, gone)
			a.Wipe()
			a.Start()
			c.Rounds(2 * sim.ConvergeRounds)
			gone.PowerCut()
			c.Await("the removal", sim.ConvergeRounds, remove(c, b, gone, true))
			b.PowerCut() // so that it cannot say how old the removal is
			b.Start()
			c.Heal()
			c.Await("the refusal", 5*sim.ConvergeRounds, func() bool { return has(a, "copied_removed_member") })
			for _, said := range a.Status().Conditions {
				check(c, said.Code != "copied_removed_member" || strings.Contains(said.Action, "depot salvage"), "it says: %s", said.Action)
			}
			req := a.Bring(a.SetAside())
			if stolen {
				req.Forked = []string{gone.Name}
			}
			a.SalvageAs(req)
			c.Converge(a, b)
			b.Want("own", "x")
			if b.Want("early", "x"); stolen {
				b.Want(wagon, "hot axle box")
				b.Want("late")
			} else {
				b.Want(wagon)
				b.Want("late", "x")
			}
		})
	}
}

func TestADiskThatIsSlowToCatchUpPassesOnNothingOfAThief(t *testing.T) {
	t.Parallel()
	for _, relayed := range []bool{false, true} {
		t.Run(fmt.Sprint("by way of another old disk: ", relayed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, sound, thief, other := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				thief.Put(wagon, "hot axle box", causal.Context{})
				settle(c)
				backup, othersBackup := a.Backup(), other.Backup()
				isolate(c, thief)
				noise := rand.NewChaCha8([32]byte{})
				for i := range 200 {
					value := make([]byte, 2000)
					_, _ = noise.Read(value)
					sound.Put(fmt.Sprint("part/", i), string(value), causal.Context{})
				}
				c.Await("the removal", sim.ConvergeRounds, remove(c, sound, thief, true))
				thief.Delete(wagon, thief.Get(wagon).Context)
				a.Restore(backup)
				other.Restore(othersBackup)
				c.Partition(other)
				c.Net.Shape(a, sound, sim.Delay, 2000)
				a.Start()
				c.Rounds(10)
				if relayed {
					c.Net.Mend(other, thief)
					c.Net.Mend(other, a)
					other.Start()
				} else {
					c.Net.Mend(a, thief)
				}
				c.Rounds(300)
				sound.Want(wagon, "hot axle box")
			})
		})
	}
}
