package stories

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/salvage"
	"depotledger.example/depot/internal/sim"
)

// Either member of two is the smaller side. The peer's watermark is past the second life's last dot, and short of its own.
func TestASalvageOfTheLongerBranchKeepsBothLivesThoughItsForkIsStable(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		snapshot := commonPast(c)
		for i := range 5 {
			a.Put(fmt.Sprint("first/", i), "x", causal.Context{})
		}
		settle(c)
		c.Sleep(c.Config.Round / 3)
		a.Put("first/5", "x", causal.Context{})
		c.Sleep(20 * time.Millisecond)
		c.Partition(a)
		a.Revert(snapshot)
		a.Put("second", "x", causal.Context{})
		c.Heal()
		wantStopped(c, a)
		check(c, !b.Watermark().CoversAll(b.Clock()), "the story needs a last write that is not stable")
		b.Backup() // which flushes the watermark

		folder := b.SetAside()
		override(c, a) // both are waiting
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		a.Import(a.Salvage(folder))
		c.Converge()
		b.Want("second", "x")
		for i := range 6 {
			b.Want(fmt.Sprint("first/", i), "x")
		}
	})
}

// forkAfterUnstableWrite forks a machine after it has written the wagon, while a member is away. Some member
// then changes the wagon: the machine itself, after a restart, or its peer.
func forkAfterUnstableWrite(c *sim.Cluster, by string, change func(m *sim.Member)) {
	a, b, away := abc(c)
	settle(c)
	isolate(c, away)
	a.Put(wagon, "common", causal.Context{})
	for i := range 100 { // so that a search for the fork takes several steps
		a.Put(fmt.Sprint("before/", i), "x", causal.Context{})
	}
	snapshot := a.Snapshot()
	a.Put("first", "x", causal.Context{})
	if c.Config.LogLimit == tinyLog { // so that no log has the fork
		fill(a, 0, stocked)
	}
	c.Converge(a, b)
	c.Repartition(a)
	a.Revert(snapshot)
	a.Put("second", "x", causal.Context{})
	restart(c, a)
	change(c.Member(by))
	c.Converge(b, away)
	c.Heal()
	wantStopped(c, a)
}

func deleteWagon(m *sim.Member) { m.Delete(wagon, m.Get(wagon).Context) }

func TestASalvageListsARemovalThatItCannotMake(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*sim.Member){
		"a delete":     deleteWagon,
		"an overwrite": func(m *sim.Member) { m.Put(wagon, "later", m.Get(wagon).Context) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				forkAfterUnstableWrite(c, "a", change)
				got := c.Salvage(c.Member("b"), c.Member("a"))
				values := c.Member("b").Values(wagon)
				check(c, got.Lists(wagon) || !slices.Contains(values, "common"), "the wagon shows %q, and is not listed", values)
				check(c, slices.Contains(values, "later") == (name == "an overwrite") && !got.Lists("first"), "it lists %v", got.Lines)
			})
		})
	}
}

// The operator corrects the doubtful key by hand, which ends the doubt that held back the rest of its batch.
func TestASecondSalvageDoesNotEnterWhatTheFirstHeldBack(t *testing.T) {
	t.Parallel()
	const scrap, counted = document.Prefix + "scrap", `{"n":{"$inc":1}}`
	for _, scattered := range []int{0, 600} { // which are too many for the roster to name one by one
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			forkAfterUnstableWrite(c, "a", func(m *sim.Member) {
				m.Write(replacingOp(m, "first", "y"), replacingOp(m, "note", "scrapped"), replacingOp(m, scrap, counted))
				for i := range scattered {
					m.Write(replacingOp(m, fmt.Sprint("held/", i), "x"), replacingOp(m, scrap, counted))
					m.Put(fmt.Sprint("apart/", i), "x", causal.Context{})
				}
			})
			req := b.Bring(a.SetAside())
			c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
			first := b.SalvageAs(req)
			wantReport(c, first, int64(scattered), int64(scattered)+4)
			b.Import(first)
			b.Put("first", "y", b.Get("first").Context)
			b.Want("note", "scrapped")
			b.Delete("note", b.Get("note").Context)
			restart(c, b)
			c.Converge()
			second := b.SalvageAs(req)
			c.Converge()
			other.WantDoc("scrap", fmt.Sprintf(`{"n":%d}`, scattered+1))
			other.Want("note")
			wantReport(c, second, 0, first.Listed)
		})
	}
}

func TestTheListOfAForkHasNoValueFromBeforeItThatTheClusterHasDeleted(t *testing.T) {
	t.Parallel()
	for _, config := range []sim.Config{{Members: 3}, {Members: 3, LogLimit: tinyLog}, {Members: 10, LogLimit: tinyLog}} {
		for _, at := range []string{"a", "b"} { // a has been refilled, and has no hashes
			sim.Run(t, config, func(c *sim.Cluster) {
				forkAfterUnstableWrite(c, "b", deleteWagon)
				got := c.Salvage(c.Member(at), c.Member("a"))
				check(c, len(got.Values(wagon)) == 0, "the deleted value is listed")
				check(c, len(got.Lines) == 1 && got.Lists("second") && !got.Lines[0].MayBeDeleted, "it lists %v", got.Lines)
			})
		}
	}
}

func TestAListSaysWhatMayBeDeletedIfNoMemberHasTheHashesOfAFork(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		forkAfterUnstableWrite(c, "b", deleteWagon)
		folder := a.SetAside()
		c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		for _, m := range c.Members[1:] {
			m.SetAside()
			c.Await("the refill", 3*sim.ConvergeRounds, func() bool { return c.Level() })
		}
		got := a.Salvage(folder)
		warned := slices.ContainsFunc(got.Lines, func(line salvage.Line) bool { return line.Key == wagon && line.MayBeDeleted })
		check(c, warned && len(got.Values("second")) == 1, "it lists %v", got.Lines)
	})
}

// The folder's last edit is not stable, and the member that was refilled cannot judge it.
func TestASalvageOfAnOldImageAtARefilledMemberFindsNoFork(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		isolate(c, away)
		a.Put(wagon, "old", causal.Context{})
		image := a.Disk.Image()
		deleteWagon(a)
		fill(a, 0, stocked)
		c.Heal()
		settle(c)
		a.PowerCut()
		a.RollBack(image)
		got := c.Salvage(a, a)
		check(c, len(got.Forked) == 0 && len(got.Lines) == 0, "it doubts %v, and lists %v", got.Forked, got.Lines)
		b.Want(wagon)
	})
}

// The member answers every poll, and cannot take the edit that revokes the folder's contexts.
func TestASalvageWaitsForAMemberInReachWhoseDiskIsFullAndNamesIt(t *testing.T) {
	t.Parallel()
	for _, force := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			_, b, full := abc(c)
			var seen causal.Context
			req := b.Bring(strand(c, func(a *sim.Member) { seen = a.Put(wagon, "unsent", causal.Context{}) }))
			req.Force = force
			full.Disk.SetCapacity(full.Disk.Used())
			c.Rounds(10)
			var waitingFor []string
			_, err := b.TrySalvage(req, func(p salvage.Progress) error { waitingFor = p.WaitingFor; return nil })
			wantError(c, "the salvage", err, context.DeadlineExceeded)
			check(c, slices.Equal(waitingFor, []string{full.Name}), "it waited for %v", waitingFor)

			full.Disk.Mend()
			for err = replica.ErrDiskFull; errors.Is(err, replica.ErrDiskFull); c.Sleep(time.Millisecond) {
				err = tryOp(c, full, replica.Op{Key: wagon, Delete: true, Context: seen})
			}
			b.SalvageAs(req)
			if c.Converge(); err == nil {
				b.Want(wagon)
			} else {
				wantError(c, "the delete", err, replica.ErrRevoked)
				b.Want(wagon, "unsent")
			}
		})
	}
}

// No edit is stable, since that founder has never reported. The log has one origin whole, with edits in the emptied range.
func TestAFounderThatFirstStartsAfterAGiveUpReplaysNothingThatWasGivenUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		c.Partition(late)
		c.Must(late.Stop())
		fill(a, 0, stocked)
		c.Converge(a, b)
		for i := 0; i < stocked; i += 50 {
			b.Put(key(i)+"+", "x", causal.Context{})
		}
		c.Converge(a, b)
		restart(c, a)
		restart(c, b)
		c.Rounds(10)
		c.Partition(a)
		rotBetween(c, a, 20, 80)
		rotBetween(c, b, 20, 80)
		c.Must(b.Stop())
		a.GiveUp()
		b.SetAside()
		c.Heal()
		late.Start()
		c.Await("the refills", 5*sim.ConvergeRounds, func() bool { return c.Level() })
		c.Converge()
	})
}

// The bans of what was entered must outlast its deletes, and every way in which a record or an original travels.
func TestWhatWasSalvagedAndThenDeletedNeverComesBack(t *testing.T) {
	t.Parallel()
	type past struct {
		origin causal.Origin
		image  sim.Image
		backup []byte
	}
	for name, then := range map[string]func(c *sim.Cluster, a, third *sim.Member, p past){
		"a member is refilled":   func(_ *sim.Cluster, _, third *sim.Member, _ past) { third.Wipe(); third.Start() },
		"its origin is retired":  func(c *sim.Cluster, a, _ *sim.Member, p past) { retireOrigin(c, p.origin); fill(a, 0, stocked) },
		"its range is repaired":  func(c *sim.Cluster, _, third *sim.Member, _ past) { c.Rounds(10); rotBetween(c, third, 1, 90) },
		"its disk is put back":   func(_ *sim.Cluster, a, _ *sim.Member, p past) { a.RollBack(p.image); a.Start() },
		"its backup is restored": func(_ *sim.Cluster, a, _ *sim.Member, p past) { a.Restore(p.backup); a.Start() },
		"its disk is put back once it has expired": func(c *sim.Cluster, a, third *sim.Member, p past) {
			a.RollBack(p.image)
			c.Sleep(2 * shortRetention)
			fill(third, 0, stocked)
			c.Rounds(sim.ConvergeRounds)
			a.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, RetireAfter: 2, LogLimit: tinyLog, Retention: shortRetention}, func(c *sim.Cluster) {
				a, b, third := abc(c)
				stock(c)
				deleted, p := key(stocked/2)+"+", past{origin: a.Node().Replica().Origin()}
				a.Patch(wagon, `{"km":{"$inc":1000},"status":"worn"}`, causal.Context{})
				folder := strand(c, func(a *sim.Member) {
					a.Put(deleted, "unsent", causal.Context{})
					a.Put("kept", "unsent", causal.Context{})
					a.Patch(wagon, `{"km":{"$inc":5},"status":"mended","note":1}`, a.Doc(wagon).Context)
					p.image, p.backup = a.Disk.Image(), a.Backup()
				})
				b.Salvage(folder)
				b.Delete(deleted, b.Get(deleted).Context)
				b.Patch(wagon, `{"km":7,"note":null}`, b.Doc(wagon).Context)
				fill(b, 0, stocked)
				forgetLogs(c, c.Members...)

				then(c, a, third, p)
				c.Rounds(30)
				forgetLogs(c, c.Members...)
				wantReport(c, third.Salvage(folder), 0, 0)
				c.Converge()
				third.Want(deleted)
				third.Want("kept", "unsent")
				third.WantDoc(wagon, `{"km":7,"status":"mended"}`)
			})
		})
	}
}

// loseAnEdit has a member that is cut off make an edit, and then some more, and restarts it with no good copy of the first.
func loseAnEdit(c *sim.Cluster, m *sim.Member, more func()) {
	lost := noise()
	m.Write(replica.Op{Key: "lost", Value: lost})
	more()
	m.PowerCut()
	loseEntryWith(c, m, lost[:32])
	c.Heal()
	if m.Start(); len(c.Members) == 1 {
		override(c, m)
	}
	c.Await("it to say so", 3*sim.ConvergeRounds, func() bool { return m.Node().Ready() && has(m, "log_unreadable") })
}

func TestALogFromAfterAGiveUpIsEnteredInTheEmptiedRangeToo(t *testing.T) {
	t.Parallel()
	for _, setAside := range []bool{false, true} {
		sim.Run(t, sim.Config{Members: 2, Memory: unflushed}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			stock(c)
			loseRecordEverywhere(c, key(stocked/2))
			c.GiveUp(a)
			forgetLogs(c, a, b)
			deleted, unsent := key(stocked/2)+"/deleted", key(stocked/2)+"/unsent"
			a.Put(deleted, "x", causal.Context{})
			c.Converge()
			isolate(c, a)
			b.Delete(deleted, b.Get(deleted).Context)
			loseAnEdit(c, a, func() { a.Put(unsent, "x", causal.Context{}) })
			if setAside {
				wantReport(c, c.Salvage(b, a), 1, 0)
			} else {
				wantReport(c, a.Salvage(), 1, 0)
			}
			c.Converge()
			b.Want(deleted)
			b.Want(unsent, "x")
		})
	}
}

// The write is in the damaged block, and in a log that had been set aside, and nowhere else.
func TestALogFromBeforeAGiveUpStillListsWhatTheEmptiedRangeHad(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1, Memory: unflushed}, func(c *sim.Cluster) {
		a := c.Members[0]
		keepLogFromNow(c, a)
		fill(a, 0, stocked)
		want := a.Values(key(stocked / 2))
		a.Backup() // which flushes
		loseAnEdit(c, a, func() {})
		c.Rounds(10)
		rotRecord(c, a, key(stocked/2))
		scrub(c, a)
		check(c, slices.Equal(c.GiveUp(a).Values(key(stocked/2)), want), "the write is not listed")
	})
}

// The sender got its branch by a state delta, and so has no hashes. A member that has them can be called, and has no link yet.
func TestAStateDeltaJoinsNoBranchesThatAKeeperInReachCanTellApart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, LogLimit: tinyLog}, func(c *sim.Cluster) {
		machine, holder, keeper := abc(c)
		sender := c.Members[3]
		machine.Put(wagon, "common", causal.Context{})
		settle(c)
		isolate(c, machine, holder)
		c.Partition(sender)
		snapshot := machine.Snapshot()
		machine.Put("first", "x", causal.Context{})
		c.Converge(machine, holder)
		c.Partition(holder)
		machine.Revert(snapshot)
		machine.Put("second", "x", causal.Context{})
		c.Net.Mend(machine, keeper)
		fill(machine, 0, stocked)
		c.Converge(machine, keeper)
		c.Rounds(10)
		c.Partition(machine)
		c.Net.Mend(sender, keeper)
		c.Converge(sender, keeper)

		c.Net.Shape(holder, sender, 20*time.Millisecond, 0)
		c.Net.Mend(holder, sender)
		for began := time.Now(); holder.Node().Replica().Transfers().Incoming() == nil; c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "it asks for no state delta")
		}
		c.Net.Mend(holder, keeper)
		c.Rounds(sim.ConvergeRounds)
		check(c, len(holder.Values("first")) == 1 && len(holder.Values(key(stocked-1))) == 0, "it has joined the two branches")
		check(c, has(holder, "dots_used_twice"), "it reports no fork")
	})
}
