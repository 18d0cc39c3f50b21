package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories are about a disk that takes longer to give a changed roster than anyone waits for it.

func lists(m, other *sim.Member) bool {
	_, listed := m.Node().Replica().Roster().Member(other.ID)
	return listed
}

func TestASlowDiskFollowsTheRosterWhileEditsKeepComing(t *testing.T) {
	t.Parallel()
	for _, rounds := range []float64{2.5, 4.5, 10} {
		t.Run(fmt.Sprint(rounds, " rounds for a sync"), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				slow, b := c.Members[0], c.Members[1]
				settle(c)
				slow.Disk.Slow(time.Duration(rounds * float64(c.Config.Round)))
				defer keepWriting([]*sim.Member{b}, c.Config.Round/4)()
				c.Rounds(5)
				step := sim.ConvergeRounds + int(6*rounds)
				c.Must(b.Node().Revoke(c.T.Context(), "stolen"))
				written := b.Put(wagon, "after", causal.Context{})
				c.Await("the later write", step, func() bool { return len(slow.Values(wagon)) > 0 })
				check(c, slow.Node().Revoked("stolen") && !slow.Node().Revoked("another"), "it does not go by the revocation")
				c.Await("trimming to go on", step, func() bool { return b.Watermark().Covers(written.Mark.Dot) })
				joiner := c.Join(b)
				c.Await("it to list a new member", step, func() bool { return lists(slow, joiner) })
				c.Await("its drain", 3*step, remove(c, b, slow, false))
			})
		})
	}
}

func TestADiskThatHangsGoesByTheBansThatItCannotSync(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		hung, b, thief := abc(c)
		settle(c)
		c.Net.Cut(b, thief)
		defer hung.Disk.HangSyncs(".log")()
		c.Must(b.Node().Revoke(c.T.Context(), "stolen"))
		remove(c, b, thief, true)()
		c.Await("both to come", sim.ConvergeRounds, func() bool { return hung.Clock().CoversAll(b.Clock()) })
		check(c, hung.Node().Revoked("stolen") && !hung.Node().Revoked("another"), "it does not go by the revocation")
		c.Rounds(10)
		check(c, thief.Status().Neighbours == 0, "it has kept its link with a member that was removed by force")
		check(c, b.Status().Neighbours == 1, "it has hung up on the other too")
	})
}

func TestADiskThatFailsBeforeItHasReadAForcedRemovalMakesNoLinkWithThatMember(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		failed, b, thief := abc(c)
		settle(c)
		isolate(c, thief)
		release := failed.Disk.HangSyncs(".log")
		remove(c, b, thief, true)()
		c.Await("the removal to come", sim.ConvergeRounds, func() bool { return failed.Clock().CoversAll(b.Clock()) })
		failed.Disk.FailWrites()
		release()
		c.Await("the disk to fail", sim.ConvergeRounds, func() bool { return failed.Node().Replica().Failure() != nil })
		c.Net.Mend(failed, thief)
		for range 20 * sim.ConvergeRounds {
			check(c, thief.Status().Neighbours == 0, "it links with a member that was removed by force")
			c.Sleep(c.Config.Round / 20)
		}
	})
}

// slowSyncRounds leaves time for a link to open during one sync.
const slowSyncRounds = 30

// admitDuringALoad ends a sponsor's isolation while a slow member is loading its roster for another change, and the third goes on writing.
// The sponsor's admission of a joiner is then on the slow disk for a whole sync before the roster shows it. always is called until it does.
func admitDuringALoad(c *sim.Cluster, joiner *sim.Member, always func()) {
	slow, b, sponsor := abc(c)
	slow.Disk.Slow(slowSyncRounds * c.Config.Round)
	defer keepWriting([]*sim.Member{b}, c.Config.Round/4)()
	c.Rounds(5) // so that a sync has begun, and the load must wait for the next
	c.Must(b.Node().Revoke(c.T.Context(), "stolen"))
	c.Await("the revocation to come", sim.ConvergeRounds, slow.Node().Replica().Membership().RosterChanged)
	c.Rounds(5)
	c.Net.Mend(slow, sponsor)
	c.Net.Mend(b, sponsor)
	c.Await("it to list the joiner", 5*slowSyncRounds, func() bool {
		always()
		return lists(slow, joiner)
	})
	slow.Disk.Slow(sim.SyncTime)
}

func TestAnOldDiskThatIsSlowWaitsForAMemberWhoseAdmissionItHasYetToRead(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string]bool{"restored": true, "empty": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, sponsor := abc(c)
				seen := a.Put(wagon, "fit", causal.Context{})
				settle(c)
				backup := a.Backup()
				c.Partition(b)
				holder := c.Join(sponsor)
				c.Partition(b)
				c.Await("the admission to spread", sim.ConvergeRounds, func() bool { return lists(a, holder) && holder.Clock().CoversAll(sponsor.Clock()) })
				c.Partition(sponsor)
				a.Put(wagon, "cracked wheel", seen)
				c.Await("the write to leave", sim.ConvergeRounds, func() bool { return holder.Clock().CoversAll(a.Clock()) })
				c.Rounds(2)
				if a.Wipe(); restored {
					a.Restore(backup)
				}
				c.Partition(holder)
				c.Net.Mend(a, b)
				a.Start()
				c.Await("it to be level with one", sim.ConvergeRounds, func() bool { return a.Clock().CoversAll(b.Clock()) })
				c.Rounds(10)
				admitDuringALoad(c, holder, func() { check(c, !a.Node().Ready(), "it answers without its write") })
				staysSilent(c, 2*slowSyncRounds, a)
				c.Heal()
				c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
				a.Want(wagon, "cracked wheel")
			})
		})
	}
}

func TestASlowDiskTakesNoEditForStableWithoutAMemberWhoseAdmissionItHasYetToRead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, sponsor := abc(c)
		settle(c)
		c.Partition(a, b)
		joiner := c.Join(sponsor)
		c.Partition(a, b)
		c.Await("its copy", sim.ConvergeRounds, func() bool { return joiner.Clock().CoversAll(sponsor.Clock()) })
		c.Rounds(10) // the sponsor's reports are held back until it knows that the copy has come
		c.Partition(joiner)
		written := a.Put(wagon, "x", causal.Context{})
		c.Converge(a, b)
		c.Rounds(5)
		unstable := func() { check(c, !a.Watermark().Covers(written.Mark.Dot), "an edit is stable that the joiner lacks") }
		admitDuringALoad(c, joiner, unstable)
		c.Rounds(2 * slowSyncRounds)
		unstable()
		c.Heal()
		settle(c)
	})
}

// The roster is then out of date at the end of every round.
func TestAnOldDiskThatIsSlowEndsItsWaitThoughTheRosterKeepsChanging(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put(wagon, "x", causal.Context{})
		settle(c)
		backup := a.Backup()
		a.Wipe()
		a.Restore(backup)
		c.Partition(a)
		a.Start()
		a.Disk.Slow(5 * c.Config.Round)
		c.Heal()
		c.Await("it to be ready", 3*sim.ConvergeRounds, func() bool {
			c.Must(b.Node().Revoke(c.T.Context(), time.Now().String()))
			return a.Node().Ready()
		})
	})
}
