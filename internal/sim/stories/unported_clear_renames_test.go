//go:build unported

package stories

import (
	"slices"
	"testing"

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
