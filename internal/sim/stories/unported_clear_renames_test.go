//go:build unported

package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// The second life is the longer, and ends in a delete. Damage to every table since it was renamed uncovers its
// trail and its tombstone's place in the trimming queue, under a name that is now the first life's.
func TestDamageAfterARenameUncoversNoTrailAndNoQueueEntry(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		seen := a.Put("deleted", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		a.Put(wagon, "first life", a.Put(wagon, "overwritten", nil))
		c.Converge()
		c.Partition(a)
		a.Revert(snapshot)
		a.Put(wagon, "second life", a.Put(wagon, "overwritten too", nil))
		a.Delete("deleted", seen)
		a.Backup() // which flushes
		old := a.Disk.Files(disk.TableSuffix)
		mend(c)
		a.Backup()
		for _, f := range a.Disk.Files(disk.TableSuffix) {
			if !slices.Contains(old, f) {
				a.Disk.Flip(f.Path, 3)
			}
		}
		scrub(c, a)
		c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return sound(a) })
		held, err := a.Node().Replica().Branches().HoldsRenamed(b.Node().Replica().Branches().Forks()[0])
		check(c, !held && err == nil, "it has the old name's trail again: %v", err)
		isolate(c, a)
		mend(c)
		b.Want(wagon, "first life", "second life")
	})
}

// The friend's trails no longer reach the fork's witness, so only its head shows that it holds the branch which has been renamed.
func TestAHolderThatHasLostAForksWitnessFollowsTheRename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, friend := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, friend)
		a.Put("first life", "x", nil)
		c.Converge(a, b, c.Members[3])
		c.Partition(a)
		a.Revert(snapshot)
		c.Net.Mend(a, friend)
		a.Put(wagon, "second life", nil)
		a.Put("second life too", "x", nil)
		c.Converge(a, friend)
		isolate(c, friend)
		friend.Delete("second life too", friend.Get("second life too").Context) // which it would take again under the new name
		c.Must(friend.Stop())
		friend.Start() // which flushes
		for range 200 {
			friend.Put("passing", "x", friend.Get("passing").Context)
		}
		c.Net.Mend(a, b)
		c.Net.Mend(a, c.Members[3])
		c.Rounds(sim.ConvergeRounds)
		forks := b.Node().Replica().Branches().Forks()
		check(c, len(forks) == 1, "%d forks were found", len(forks))
		held, err := friend.Node().Replica().Branches().HoldsRenamed(forks[0])
		check(c, !held && err == nil, "the friend still has the witness: %v", err)
		mend(c)
		friend.Want(wagon, "second life")
		friend.Want("second life too")
		check(c, b.Status().Forks == 1, "the branch was renamed again")
	})
}

// No memory is ever resumed here. A loss is accepted, which brings back one replaced value. Then a member is given
// an old copy of its folder, older than the trails. A deleted record far outside the lost range must stay deleted.
func TestAnOldDiskAfterAnAcceptedLossIsNoFork(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		stock(c)
		value := noise()
		a.Write(replica.Op{Key: key(10), Value: value, Context: a.Get(key(10)).Context})
		fill(a, 11, 100)
		a.Put(wagon, "deleted", nil)
		old := a.Disk.Image().Copied()
		a.Put("later", "x", nil)
		c.Converge()
		b.Delete(wagon, b.Get(wagon).Context)
		forgetTrails(c, c.Members...)
		c.Rounds(10)

		for _, m := range c.Members {
			c.Partition(m)
			flipInNewestTable(c, m, value[:32])
		}
		scrub(c, c.Members...)
		c.Heal()
		c.Await("it to say that there is no good copy", 30, func() bool { return has(b, "no_good_copy") })
		lost, err := b.Node().AcceptLoss(c.T.Context())
		check(c, err == nil && len(lost) == 1 && !lost[0].Holds(wagon), "accepting the loss gave %q: %v", lost, err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		c.Converge()
		b.Want(wagon)

		a.RollBack(old)
		a.Start()
		c.Rounds(3 * sim.ConvergeRounds)
		if len(b.Values(wagon)) > 0 || len(b.Values(key(100))) != 1 {
			t.Fatalf("%s is %q again at b, and %s has %d values; forks found: %d", wagon, b.Values(wagon), key(100), len(b.Values(key(100))), b.Status().Forks)
		}
		c.Converge()
	})
}

// A fork is found a second time, by members that have not heard of the first, and they rename the other branch.
func TestACarriedContextRemovesWhatItSawThoughBothBranchesAreRenamed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 8, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, writer, first, second := c.Members[0], c.Members[1], c.Members[2:5], c.Members[5:8]
		settle(c)
		snapshot := a.Snapshot()
		live := func(side []*sim.Member, write func()) {
			c.Partition(a)
			a.Revert(snapshot)
			isolate(c, side...)
			for _, m := range side {
				c.Net.Mend(a, m)
			}
			write()
			c.Converge(append(slices.Clip(side), a)...)
		}
		live(first, func() { writer.Put(wagon, "later", a.Put(wagon, "seen", nil)) })
		live(second, func() { a.Put("another", "x", nil) })
		a.PowerCut()

		// One holder of the first branch meets two of the second. It has fewer links, so it renames its branch.
		isolate(c, first[0])
		isolate(c, second[0])
		c.Net.Mend(first[0], second[1])
		c.Rounds(10)
		a.Start()
		mend(c)
		for _, m := range c.Members {
			m.Want(wagon, "later")
		}
	})
}

// A machine is resumed from a snapshot that is older than the trails, and takes a write. Its time daemon then
// corrects its clock, and it takes another. It is still running when it next meets a peer, so it must keep all its writes.
func TestAResumedMachineKeepsItsWritesThoughItsClockIsCorrected(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		fill(a, 0, 30) // the first life
		forgetTrails(c, b, other)

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("before the correction", "acknowledged", nil)
		a.Suspend(3 * time.Hour) // the wall clock jumps, and the monotonic one does not
		a.Put("after the correction", "acknowledged", nil)
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			for _, key := range []string{"before the correction", "after the correction", key(0)} {
				if len(m.Values(key)) != 1 {
					t.Errorf("%s lacks %q; all clocks are equal: %t; forks found: %d", m, key, c.Level(), m.Status().Forks)
				}
			}
		}
	})
}

// A tablet writes at a, and deletes that value at a depot that is cut off. The delete reaches one holder
// of the value before that has renamed its branch, and another holder afterwards.
func TestReplicasAgreeOnADeleteThatCrossesARename(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 6}, func(c *sim.Cluster) {
		early, late, writer, rest := c.Members[1], c.Members[2], c.Members[3], c.Members[4:]
		seen := unevenLives(c, []*sim.Member{early, late}, rest)
		deleted := writer.Delete(wagon, seen)

		// The link is up for long enough to carry the delete, and nothing comes back.
		writer.Disk.SetCapacity(writer.Disk.Used())
		c.Rounds(2)
		c.Net.Mend(writer, early)
		for began := time.Now(); !early.Clock().Covers(deleted[0].Dot); c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "the delete has not left")
		}
		isolate(c, writer)
		writer.Disk.Mend()
		early.Want(wagon)

		c.Net.Mend(late, rest[0])
		c.Rounds(sim.ConvergeRounds)
		c.Converge(late, rest[0])
		c.Net.Mend(writer, late)
		c.Rounds(sim.ConvergeRounds)
		wantDeletedEverywhere(c)
	})
}

// The fork was mended long ago. A tablet deletes a value of the branch that kept its name, at a depot that
// knows of the fork, and has yet to get that value.
func TestADeleteAfterARenameRemovesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5}, func(c *sim.Cluster) {
		a, holder, writer, rest := c.Members[0], c.Members[1], c.Members[2], c.Members[2:]
		unevenLives(c, []*sim.Member{holder}, rest)
		c.Partition(a)
		c.Rounds(7)
		holder.Delete(wagon, holder.Get(wagon).Context)
		seen := a.Put(wagon, "deleted too", nil) // a is cut off, and still knows of no fork
		c.Net.Mend(holder, writer)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(holder, writer)
		writer.Delete(wagon, seen)
		wantDeletedEverywhere(c)
	})
}

// A fork has been mended, and one of the renamed values has been deleted everywhere. Then one bit flips
// in the table that the rename wrote, and its keys are repaired from a sound peer.
func TestDamageAfterARenameBringsNothingBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		stock(c)
		snapshot := a.Snapshot()
		a.Put("first life", "x", nil)
		c.Converge()

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		value := noise()
		a.Put(wagon, string(value), nil)
		mend(c)
		check(c, b.Status().Forks == 1, "no fork was found")
		b.Delete(wagon, b.Get(wagon).Context)
		settle(c)
		a.Want(wagon)

		flipInNewestTable(c, a, value[:32])
		scrub(c, a)
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		c.Rounds(3 * sim.ConvergeRounds)
		if shown := a.Get(wagon).Siblings; len(shown) > 0 {
			t.Fatalf("a shows the deleted value again, as %s, and b shows %d values; all clocks are equal: %t; a's clock covers that dot: %t",
				shown[0].Dot, len(b.Values(wagon)), c.Level(), a.Clock().Covers(shown[0].Dot))
		}
	})
}

// The second life of a machine makes a batch of two, which reaches b, and then deletes one of those records. It meets the holder
// of the first life's only write, renames its branch, and loses that link. b then has the start of the renamed branch.
func TestTheHolderOfTheStartOfABranchRenamesItToo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, b)
		a.Put("first life", "x", nil)
		c.Converge(a, other)

		c.Partition(other)
		a.Revert(snapshot)
		c.Rounds(7)
		c.Net.Mend(a, b)
		made := a.Write(replica.Op{Key: wagon, Value: []byte("deleted")}, replica.Op{Key: "second life", Value: []byte("x")})
		c.Converge(a, b)
		isolate(c, b)
		a.Delete(wagon, made[0].Context)

		before := a.Node().Replica()
		c.Net.Mend(a, other)
		for began := time.Now(); before.Failure() == nil && other.Status().Forks == 0; c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "no fork was found")
		}
		isolate(c, other)
		c.Net.Mend(a, b)
		c.Rounds(sim.ConvergeRounds)
		mend(c)
		if deleted, once := other.Values(wagon), other.Values("second life"); len(deleted) != 0 || len(once) != 1 {
			t.Fatalf("at every member the deleted record is %q, and one write is shown %d times", deleted, len(once))
		}
		other.Want("first life", "x")
	})
}

// Two depots are away for longer than the retention, each with one branch of an origin of a's. They meet, and
// one renames its branch. The rest hold that branch too, and have meanwhile retired the origin.
func TestAForkOfARetiredOriginStopsNobody(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 7, Retention: shortRetention, RetireAfter: 2}, func(c *sim.Cluster) {
		a, b, away := c.Members[0], c.Members[1], c.Members[4:]
		first, second := away[0], away[1:]
		origin := a.Put("common", "x", nil)[0].Dot.Origin
		settle(c)
		snapshot := a.Snapshot()

		// One life reaches only two depots, and the other reaches all the rest.
		isolate(c, append([]*sim.Member{a}, second...)...)
		a.Put(wagon, "one life", nil)
		c.Converge(a, second[0], second[1])
		c.Heal()
		c.Partition(second...)
		a.Revert(snapshot)
		a.Put(wagon, "the other", nil)
		c.Rounds(sim.ConvergeRounds)
		c.Converge(c.Members[:5]...)
		c.Partition(first)

		c.Rounds(90)
		for i := range 3 {
			fill(a, 5*i, 5)
			settle(c, c.Members[:4]...)
			c.Must(a.Stop())
			a.Start()
		}
		c.Rounds(60)
		check(c, b.Node().Replica().Clock()[origin] == 0, "the origin is still in b's clock")

		c.Net.Mend(first, second[0])
		c.Rounds(sim.ConvergeRounds)
		check(c, first.Status().Forks == 1, "no fork was found")

		c.Heal()
		opened, refused := map[*replica.Replica]bool{}, 0
		for reads := 1; reads <= 20*sim.ConvergeRounds; reads++ {
			c.Sleep(c.Config.Round / 10)
			if _, err := tryRead(c, b, replica.Session{}); err != nil {
				refused++
			}
			if opened[b.Node().Replica()] = true; len(opened) > 50 {
				t.Fatalf("%.1f rounds after the links came back, b has closed and opened its replica over 50 times, and has refused %d of %d reads", float64(reads)/10, refused, reads)
			}
		}
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
		b.Want(wagon, "one life", "the other")
		b.Delete(wagon, b.Get(wagon).Context)
		forgetLogs(c, c.Members...)
		settle(c)
		first.Want(wagon)
		first.Want("common", "x")
	})
}

// The depot that takes the delete has had that dot from the other life, for the same key or another, and knows of no fork.
func TestADeleteAtAHolderOfTheOtherBranchRemovesWhatItSaw(t *testing.T) {
	t.Parallel()
	for _, key := range []string{wagon, "another"} {
		for _, restarted := range []bool{false, true} { // which empties the marks in memory
			t.Run(fmt.Sprintf("%s, restarted: %t", key, restarted), func(t *testing.T) {
				t.Parallel()
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a, b, other := abc(c)
					settle(c)
					snapshot := a.Snapshot()
					isolate(c, other)
					seen := a.Put(wagon, "deleted", nil)
					c.Converge(a, b)
					c.Partition(b)
					a.Revert(snapshot)
					c.Net.Mend(a, other)
					a.Put(key, "second life", nil)
					if c.Converge(a, other); restarted {
						for range 2 {
							c.Must(other.Stop())
							other.Start()
						}
						c.Await("it to answer", sim.ConvergeRounds, other.Node().Ready)
					}
					other.Delete(wagon, seen)
					mend(c)
					b.Want(key, "second life")
					check(c, !slices.Contains(b.Values(wagon), "deleted"), "the deleted value is shown")
				})
			})
		}
	}
}
