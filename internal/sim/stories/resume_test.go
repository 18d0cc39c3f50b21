package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/timegap"
)

// resumed leaves a cut off, as if its memory and disk had gone back to before its last
// write. Memory cannot go back here, so that write is made up, and given to b.
func resumed(c *sim.Cluster, a, b *sim.Member) (lost replica.Session) {
	next := a.Put("first", "x", causal.Context{}).Mark.Dot
	next.Counter++
	c.Converge()
	c.Partition(a)
	lost, _ = tryRead(c, a, replica.Session{})
	lost.Position++
	forgotten := causal.Batch{First: next, Edits: []causal.Edit{{Key: wagon, Value: []byte("before")}}}
	_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{forgotten.Append(nil)})
	c.Must(err)
	return lost
}

func TestAResumedMemberThatIsGivenAnySignReusesNoDot(t *testing.T) {
	t.Parallel()
	for name, sign := range map[string]func(*sim.Cluster, *sim.Member, replica.Session){
		"its wall clock jumps": func(_ *sim.Cluster, a *sim.Member, _ replica.Session) { a.Suspend(time.Hour) },
		"a peer is ahead": func(c *sim.Cluster, _ *sim.Member, _ replica.Session) {
			c.Heal()
			c.Converge()
		},
		"a session is ahead": func(c *sim.Cluster, a *sim.Member, lost replica.Session) {
			origin := a.Node().Replica().Origin()
			_, err := tryRead(c, a, lost)
			wantError(c, "the read", err, node.ErrSyncing)
			check(c, a.Node().Replica().Origin() != origin, "it kept its origin, and the peer that it finds may lack the write too")
			c.Heal()
			c.Converge()
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				sign(c, a, resumed(c, a, b))
				a.Put(wagon, "after", causal.Context{})
				c.Heal()
				c.Converge()
				a.Want(wagon, "before", "after")
			})
		})
	}
}

func TestAClockThatKeepsJumpingStopsNothingAndLeavesFewOrigins(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		var seen causal.Context
		var session replica.Session
		for range 100 {
			a.Suspend(time.Minute)
			seen = a.Put(wagon, "x", seen)
			var err error
			session, err = tryRead(c, a, session)
			c.Must(err)
			c.Sleep(c.Config.Round / 10)
		}
		a.PowerCut()
		a.Start()
		_, err := tryRead(c, a, session)
		c.Must(err)
		c.Converge()
		b.Want(wagon, "x")
		c.Await("its origins to be retired", sim.ConvergeRounds, func() bool { return len(b.Node().Replica().Clock()) <= 20 })
	})
}

// The twin's edits are made up, since one address has only one node here.
func TestATwinLeftRunningAddsNoOriginButItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		twin := replica.DrawOrigin(a.ID)
		for i := range uint64(20) {
			edit := causal.Batch{First: causal.Dot{Origin: twin, Counter: i + 1}, Edits: []causal.Edit{{Key: key(int(i)), Value: []byte("x")}}}
			_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{edit.Append(nil)})
			c.Must(err)
			c.Converge()
		}
		check(c, len(b.Clock()) == 1, "every clock now has %d entries", len(b.Clock()))
	})
}

func TestAGapInTimeEndsTheOriginAndKeepsWatchesAndLinks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		before := a.Put(wagon, "before", causal.Context{})
		settle(c)
		r := a.Node().Replica()
		watch, _, err := a.Node().Watch(c.T.Context(), replica.Session{}, wagon, replica.Session{})
		c.Must(err)
		for range 50 { // which cost nothing while nobody writes
			a.Suspend(timegap.Min)
			c.Rounds(1)
		}
		after := a.Put(wagon, "after", before)
		check(c, after.Mark.Origin != before.Mark.Origin && len(a.Clock().OfMember(a.ID)) == 2, "it wrote %s after %s", after.Mark.Dot, before.Mark.Dot)
		changes, err := watch.Next(c.T.Context())
		check(c, len(changes) == 1 && a.Node().Replica() == r && a.Status().Neighbours == 1, "it has started again: %v", err)
		a.Suspend(timegap.Min / 2)
		check(c, a.Put(wagon, "later", after).Mark.Origin == after.Mark.Origin, "a small step has ended the origin")
	})
}

// A batch that was sealed before a gap is the same in every life. But if only the hardware clock shows the gap, it may have come first.
func TestAGapInTimeDiscardsAnUnwrittenEditOnlyIfThatMayHaveComeAfterIt(t *testing.T) {
	t.Parallel()
	t.Run("a pause", func(t *testing.T) { suspendBeforeAWrite(t, false) })
	t.Run("a resume that only the hardware clock shows", func(t *testing.T) { suspendBeforeAWrite(t, true) })
}

// The snapshot held the request, so each of its lives could make it, under an origin of its own.
func TestAGapInTimeFailsARequestThatIsInFlight(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		restart(c, a) // so that the request waits for the neighbour's clock
		answer := make(chan error, 1)
		go func() { _, err := tryWrite(c, a, wagon); answer <- err }()
		c.Sleep(sim.Delay)
		a.Suspend(time.Hour)
		wantError(c, "the write", <-answer, replica.ErrOutcomeUnknown)
		a.Want(wagon)
	})
}

func suspendBeforeAWrite(t *testing.T, unseen bool) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		r := a.Node().Replica()
		release := a.Disk.HangSyncs(".log")
		answers := map[string]chan error{}
		for _, key := range []string{"written", "unwritten"} {
			answer := make(chan error, 1)
			answers[key] = answer
			go func() { _, err := keyedWrite(c, a, key, []byte("x")); answer <- err }()
			c.Sleep(10 * sim.SyncTime)
		}
		if unseen {
			a.SuspendUnseen(time.Hour)
		} else {
			a.Suspend(time.Hour)
		}
		release()
		c.Must(<-answers["written"])
		answer := <-answers["unwritten"]
		c.Converge()
		b.Want("job/written", "x")
		if unseen {
			wantError(c, "the write that was only applied", answer, replica.ErrOutcomeUnknown)
			b.Want("job/unwritten")
		} else {
			check(c, answer == nil && a.Node().Replica() == r, "a pause has cost a write, or a start: %v", answer)
		}
		check(c, !has(a, "disk_failed") && !c.Said("disk has failed"), "it says %v", a.Status().Conditions)
		_, err := keyedWrite(c, a, "unwritten", []byte("x"))
		c.Must(err)
		a.Want("job/unwritten", "x")
	})
}

// The clone's edits are made up, since one address has only one node here.
func TestAMemberSaysThatAnotherMachineIsWritingInItsName(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"a clone": 0, "an earlier disk": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a, b := c.Members[0], c.Members[1]
				c.Rounds(5)
				batch := causal.Batch{
					First: causal.Dot{Origin: replica.DrawOrigin(a.ID), Counter: 1},
					Time:  time.Now().Add(-age).UnixMilli(), Edits: []causal.Edit{{Key: wagon, Value: []byte("x")}},
				}
				isolate(c, a)
				_, err := b.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
				c.Must(err)
				mend(c)
				check(c, has(a, "member_cloned") == (age == 0), "whether it says so is wrong")
				c.Sleep(10 * time.Minute)
				check(c, !has(a, "member_cloned"), "it still says so")
			})
		})
	}
}
