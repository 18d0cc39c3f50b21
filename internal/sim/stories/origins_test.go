package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// These stories are about ended origins, which retire.

// age restarts a member many times, and has each run write a record of its own.
func age(c *sim.Cluster, m *sim.Member, runs int) {
	for i := range runs {
		m.Put(fmt.Sprint(m.Name, "/run/", i), "x", causal.Context{})
		restart(c, m)
	}
}

// awaitSweep waits until an origin has left the clocks of some members, or of all.
func awaitSweep(c *sim.Cluster, origin causal.Origin, members ...*sim.Member) {
	c.T.Helper()
	if len(members) == 0 {
		members = c.Up()
	}
	c.Await("the origin to leave the clocks", 60, every(members, func(m *sim.Member) bool { return m.Node().Replica().Clock()[origin] == 0 }))
}

// retire ends a member's run, and waits until some members, or all, have swept its origin.
func retire(c *sim.Cluster, m *sim.Member, members ...*sim.Member) {
	c.T.Helper()
	origin := m.Node().Replica().Origin()
	age(c, m, 4)
	awaitSweep(c, origin, members...)
}

func TestAClusterThatIsRestartedOverAndOverKeepsItsClocksShort(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		for _, m := range c.Members {
			age(c, m, 12)
		}
		c.Await("the clocks to be short", 60, every(c.Members, func(m *sim.Member) bool { return len(m.Node().Replica().Clock()) <= 4*len(c.Members) }))
		settle(c)
		for _, m := range c.Members {
			m.Backup() // a sweep is on the disk only after the next flush
			restart(c, m)
			s, whole := m.Status(), c.Members[0].Clock()
			check(c, s.ClockDigest == whole.Digest() && s.EditsTotal == whole.Total() && len(m.Items()) == 36, "%s has forgotten something: %+v", m, s)
			check(c, len(m.Node().Replica().Clock()) <= 4*len(c.Members), "a restart has brought the origins back")
		}
		check(c, total(c.Members, func(m *sim.Member) uint64 { return m.Status().Repair.StateDeltas }) == 0, "it took a state delta")
	})
}

func TestAContextOfARetiredOriginStillRemovesWhatItSaw(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		seen := a.Put(wagon, "old", causal.Context{})
		retire(c, a)
		c.Partition(away) // so that it gets the edit by a replay
		c.Rounds(10)
		b.Put(wagon, "new", seen)
		check(c, len(b.Get(wagon).Context.Bans) == 0, "the origin was taken for an unknown one")
		c.Heal()
		c.Converge()
		away.Want(wagon, "new")
		check(c, away.Status().Repair.StateDeltas == 0, "it took a state delta")
	})
}

func TestAnEditOfARetiredOriginIsNotDeliveredAgain(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		seen := a.Put(wagon, "deleted", causal.Context{})
		a.Delete(wagon, seen)
		retire(c, a)
		restart(c, b)
		again := causal.Batch{First: seen.Seen[0].Last(), Edits: []causal.Edit{{Key: wagon, Value: []byte("deleted")}}}
		_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{again.Append(nil)})
		c.Must(err)
		b.Want(wagon)
	})
}

// The expired member holds the only copy of the origin's last edit, and a record that the origin deleted.
func TestAnExpiredMemberReopensARetiredOriginAndResurrectsNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		home := []*sim.Member{a, b, c.Members[3]}
		deleted := a.Put("deleted", "x", causal.Context{})
		settle(c)
		c.Partition(a, away)
		a.Put(wagon, "late", causal.Context{})
		c.Converge(a, away)
		a.Wipe()
		c.Heal()
		c.Partition(away)
		a.Start()
		expire(c, away, home...)
		override(c, a) // or it would wait for that edit (R16)
		c.Converge(home...)
		a.Delete("deleted", deleted)
		retire(c, a, home...)
		awaitSweep(c, deleted.Mark.Dot.Origin, home...)

		c.Heal()
		c.Await("the expiry to be lifted", sim.ConvergeRounds, nobodyIsExpired(c))
		settle(c)
		for _, m := range c.Members {
			m.Want("deleted")
			m.Want(wagon, "late")
			check(c, m.Status().ClockDigest == a.Status().ClockDigest, "%s has another digest", m)
		}
		check(c, fullResyncs(away) == 1 && fullResyncs(b) == 0, "the wrong members resynced")
	})
}

func TestAMemberThatIsFilledFromAnAgedOneIsAsYoung(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(m *sim.Member) (lose func()){
		"by a resync":   func(m *sim.Member) func() { return m.Wipe },
		"from a backup": func(m *sim.Member) func() { backup := m.Backup(); return func() { m.Restore(backup) } },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				seen := a.Put(wagon, "old", causal.Context{})
				retire(c, a)
				prepare(b)()
				b.Start()
				settle(c)
				check(c, b.Node().Replica().Clock()[seen.Seen[0].Last().Origin] == 0 && fullResyncs(b) <= 1, "it has the origin in its clock, or was resynced twice")
				b.Delete(wagon, seen)
				settle(c)
				a.Want(wagon)
			})
		})
	}
}

// It was cut off when the origin was stable and not yet retired, and still has it in its clock.
func TestAMemberThatMissedARetirementCatchesUpByAReplay(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		a.Options.RetireAfter = 100
		seen := a.Put(wagon, "old", causal.Context{})
		age(c, a, 5)
		settle(c)
		c.Partition(away)
		a.Options.RetireAfter = 2
		restart(c, a)
		away.Put(wagon, "made offline", seen)
		c.Rounds(30)
		check(c, b.Clock().Total() == 7 && b.Node().Replica().Clock()[seen.Seen[0].Last().Origin] > 0, "it was not retired, or was swept before all knew")
		c.Heal()
		c.Converge()
		awaitSweep(c, seen.Seen[0].Last().Origin)
		b.Want(wagon, "made offline")
		check(c, total(c.Members, func(m *sim.Member) uint64 { return m.Status().Repair.StateDeltas }) == 0, "it took a state delta")
	})
}

func TestAStateDeltaStillSkipsOldRecordsAfterOriginsRetire(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		fill(a, 0, 8000)
		c.Await("the records to spread", 100, func() bool { return c.Level() })
		retire(c, a)
		settle(c)
		restart(c, a)
		restart(c, b)
		c.Partition(away)
		before := recordsRead(a) + recordsRead(b)
		fill(b, 0, 600)
		c.Rounds(10)
		c.Heal()
		c.Converge()
		read := recordsRead(a) + recordsRead(b) - before
		check(c, read > 0 && read < 4000 && fullResyncs(away) == 0, "it read %d records", read)
	})
}

// The sender's log still has the origin, so it is still in the sender's clock.
func TestAReplayLeavesOutAnOriginThatOnlyTheAskerHasSwept(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		asker, sender := c.Members[0], c.Members[1]
		sender.Options.KeepChanges = time.Hour
		restart(c, sender)
		fill(sender, 0, 200)
		retire(c, sender, asker)
		isolate(c, asker)
		before := asker.Status()
		fill(sender, 200, 10)
		c.Heal()
		c.Converge()
		after := asker.Status()
		check(c, after.EditsDuplicate-before.EditsDuplicate < 100 && after.Repair.StateDeltas == before.Repair.StateDeltas, "it was sent %d edits again, or a state delta", after.EditsDuplicate-before.EditsDuplicate)
	})
}
