package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
)

// These stories resume a machine from a snapshot of its memory with no sign of that, so that it uses its dots twice.

// mend heals the network, and waits for every edit to be stable.
func mend(c *sim.Cluster) {
	c.T.Helper()
	c.Heal()
	c.Rounds(sim.ConvergeRounds) // for any fork to be found, since equal clocks say nothing until then
	settle(c)
}

// isolate parts some members from the rest, for long enough that their links end.
func isolate(c *sim.Cluster, side ...*sim.Member) {
	c.Partition(side...)
	c.Rounds(7)
}

// forgetLogs lets the members drop all that is stable from their logs, and from their memory.
func forgetLogs(c *sim.Cluster, members ...*sim.Member) {
	settle(c)
	c.Rounds(10)
	for _, m := range members {
		restart(c, m)
	}
}

// loseHashes damages the members' tables of hashes, and nothing else.
func loseHashes(c *sim.Cluster, members ...*sim.Member) {
	for _, m := range members {
		m.Backup() // which flushes
		c.Must(m.Stop())
		rotBlocks(c, m, func(from, to []byte) bool { return string(from) < "w" && "v" < string(to) })
		m.Start()
		scrub(c, m)
		check(c, sound(m), "the damage at %s was not to the hashes alone", m)
	}
}

// retireOrigin restarts a until an origin of its has left the others' clocks.
func retireOrigin(c *sim.Cluster, origin causal.Origin) {
	a := c.Members[0]
	for i := range 3 {
		a.Put(fmt.Sprint("run/", i), "x", causal.Context{})
		forgetLogs(c, c.Members...)
	}
	c.Await("the origin to leave the clocks", 60, every(c.Members[1:], func(m *sim.Member) bool { return m.Node().Replica().Clock()[origin] == 0 }))
}

// A life is what a machine writes after the snapshot: its name under three keys, some more keys, and an increment.
type life struct {
	name   string
	more   int
	amount int
}

func (l life) play(a *sim.Member) {
	a.Put(wagon, l.name, a.Get(wagon).Context)
	a.Put(l.name, "x", causal.Context{})
	a.Patch(wagon, fmt.Sprintf(`{"km":{"$inc":%d}}`, l.amount), causal.Context{})
	for i := range l.more {
		a.Put(fmt.Sprint(l.name, "/", i), string(noise()), causal.Context{})
	}
}

// commonPast gives a the writes that both lives share. The last is not stable in the snapshot that it returns.
func commonPast(c *sim.Cluster) sim.Snapshot {
	a := c.Members[0]
	a.Put(wagon, "zero", causal.Context{})
	a.Patch(wagon, `{"km":{"$inc":1000}}`, causal.Context{})
	settle(c)
	a.Put("common", "x", causal.Context{})
	return a.Snapshot()
}

// wantLife demands that some members show one life's writes, and nothing of another's.
func wantLife(c *sim.Cluster, l, other life, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		m.Want(wagon, l.name)
		m.Want(l.name, "x")
		m.Want(other.name)
		m.WantDoc(wagon, fmt.Sprintf(`{"km":%d}`, 1000+l.amount))
	}
}

// wantStopped demands that a machine says that it has forked, answers nothing and has no link, for as long as nobody acts.
func wantStopped(c *sim.Cluster, a *sim.Member) {
	c.T.Helper()
	c.Await("the fork to be found", sim.ConvergeRounds, func() bool { return has(a, "dots_used_twice") })
	for range 4 {
		c.Rounds(sim.ConvergeRounds)
		_, err := tryRead(c, a, replica.Session{})
		wantError(c, "a read at the machine", err, node.ErrSyncing)
		check(c, has(a, "dots_used_twice") && a.Status().Neighbours == 0, "it has not stayed apart")
	}
}

// The first life reaches every member, and the second none, until the network heals.
func TestAForkIsFoundBeforeItSpreadsAndSalvageKeepsBothLives(t *testing.T) {
	t.Parallel()
	type scene struct {
		first, second int // more writes
		// between befalls the cluster after the first life, and then the machine after the second.
		between func(c *sim.Cluster, origin causal.Origin)
		then    func(c *sim.Cluster, a *sim.Member)
	}
	logsGone := func(c *sim.Cluster, _ causal.Origin) { forgetLogs(c, c.Members[1:]...) }
	powerCut := func(_ *sim.Cluster, a *sim.Member) { a.PowerCut(); a.Start() }
	storeLost := func(c *sim.Cluster, a *sim.Member) { a.PowerCut(); damageStore(c, a); a.Start() }
	scenes := map[string]scene{
		"its clock is then corrected": {30, 0, logsGone, func(_ *sim.Cluster, a *sim.Member) {
			a.Suspend(3 * time.Hour)
			a.Put("after the correction", "x", causal.Context{})
		}},
		"it is stopped and started": {30, 0, logsGone, restart},
		"its log is damaged":        {200, 100, logsGone, func(c *sim.Cluster, a *sim.Member) { a.PowerCut(); damageLog(c, a); a.Start() }},
		"its second life ends inside a batch of the first": {0, 1, func(c *sim.Cluster, _ causal.Origin) {
			fill(c.Members[0], 0, 5)
			forgetLogs(c, c.Members[1:]...)
		}, powerCut},
		"only the peers' logs can tell": {30, 0, func(c *sim.Cluster, _ causal.Origin) {
			c.Members[2].Put("so that the logs stay", "x", causal.Context{})
			loseHashes(c, c.Members[1:]...)
		}, powerCut},
		"one peer has lost its hashes": {30, 0, func(c *sim.Cluster, origin causal.Origin) {
			logsGone(c, origin)
			loseHashes(c, c.Members[1])
		}, powerCut},
		"one peer was refilled": {30, 0, func(c *sim.Cluster, origin causal.Origin) {
			c.Members[1].Wipe()
			c.Members[1].Start()
			logsGone(c, origin)
		}, powerCut},
		"both peers were restored from their backups": {30, 0, func(c *sim.Cluster, origin causal.Origin) {
			for _, m := range c.Members[1:] {
				m.Restore(m.Backup())
				m.Start()
				logsGone(c, origin)
			}
		}, powerCut},
		"its own log has dropped the second life's start": {0, 600, nil, func(c *sim.Cluster, a *sim.Member) {
			a.ShedOwnEdits()
			powerCut(c, a)
		}},
	}
	for _, lengths := range [][2]int{{0, 0}, {30, 0}, {0, 30}, {25, 30}} {
		for before, between := range map[string]func(*sim.Cluster, causal.Origin){"logs kept": nil, "logs gone": logsGone, "origin retired": retireOrigin} {
			for after, then := range map[string]func(*sim.Cluster, *sim.Member){"still running": nil, "power cut": powerCut, "store lost": storeLost} {
				scenes[fmt.Sprintf("%d and %d more, %s, %s", lengths[0], lengths[1], before, after)] = scene{lengths[0], lengths[1], between, then}
			}
		}
	}
	for name, s := range scenes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed, LogLimit: tinyLog, RetireAfter: 2, KeepChanges: keptIf(name == "only the peers' logs can tell")}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				first, second := life{"first", s.first, 100}, life{"second", s.second, 20}
				snapshot := commonPast(c)
				first.play(a)
				if c.Converge(); s.between != nil {
					s.between(c, snapshot.Origin())
				}
				c.Partition(a)
				a.Revert(snapshot)
				if second.play(a); s.then != nil {
					s.then(c, a)
				}
				c.Heal()
				wantStopped(c, a)
				wantLife(c, first, second, b, other)
				b.Put("meanwhile", "x", causal.Context{})
				c.Converge(b, other)

				salvageSecond(c, first, second, b, a)
				a.Want("meanwhile", "x")
			})
		})
	}
}

func keptIf(kept bool) time.Duration {
	if kept {
		return time.Hour
	}
	return 0
}

// twoHalves has one life of a's reach the members of one side, and another those of a second side. It leaves a off, and the sides apart.
func twoHalves(c *sim.Cluster, lives [2]life, sides [2][]*sim.Member) {
	twoHalvesOf(c, sides, func(i int) { lives[i].play(c.Members[0]) })
}

// twoHalvesOf is twoHalves for any two lives, which play is told to write in turn.
func twoHalvesOf(c *sim.Cluster, sides [2][]*sim.Member, play func(life int)) {
	a := c.Members[0]
	snapshot := commonPast(c)
	c.Converge()
	for i, side := range sides {
		c.Partition(a)
		a.Revert(snapshot)
		isolate(c, side...)
		for _, m := range side {
			c.Net.Mend(a, m)
		}
		play(i)
		c.Await("the life to spread", 2*sim.ConvergeRounds, func() bool { return c.Level(append(slices.Clip(side), a)...) })
	}
	a.PowerCut()
}

func TestHoldersOfTwoBranchesStayApartWithoutTheirAuthor(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct {
		first, second int
		befall        func(c *sim.Cluster, m *sim.Member) // each holder of the second
	}{
		"they are equally long":         {},
		"the first is longer":           {first: 20},
		"the second is longer":          {second: 20},
		"no log has the second's start": {second: 600},
		"and its holders are restored": {second: 600, befall: func(c *sim.Cluster, m *sim.Member) {
			m.Restore(m.Backup())
			m.Options.AcceptStaleData = true
			m.Start()
		}},
		"only the logs can tell":           {second: 20, befall: func(c *sim.Cluster, m *sim.Member) { loseHashes(c, m) }},
		"its holders' disks are read-only": {second: 20, befall: turnReadOnly},
		"its holders' disks are full":      {second: 20, befall: func(c *sim.Cluster, m *sim.Member) { leaveFree(c, m, 0) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 5, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, left, right := c.Members[0], c.Members[1:3], c.Members[3:]
				first, second := life{"first", s.first, 100}, life{"second", s.second, 20}
				twoHalves(c, [2]life{first, second}, [2][]*sim.Member{left, right})
				right[1].Put("at a holder", "x", causal.Context{})
				c.Converge(right...)
				for _, m := range right {
					if s.befall != nil {
						s.befall(c, m)
					}
				}
				c.Heal()
				c.Rounds(4 * sim.ConvergeRounds)
				check(c, slices.ContainsFunc(left, forked) && slices.ContainsFunc(right, forked), "a side does not say so")
				wantLife(c, first, second, left...)
				for _, m := range right {
					m.Disk.Mend()
					m.Disk.SetReadOnly(false)
					if m.Options.AcceptStaleData = false; m.Node().Replica().Failure() != nil {
						m.PowerCut()
						m.Start()
						c.Await("it to answer", sim.ConvergeRounds, m.Node().Ready)
					}
				}
				wantLife(c, second, first, right...)

				salvageSecond(c, first, second, left[0], a, right[0], right[1])
				a.Want("at a holder", "x")
			})
		})
	}
}

func forked(m *sim.Member) bool { return has(m, "dots_used_twice") }

// The late member links with both sides while it holds neither branch, so no meeting has a fork to find.
func TestAMemberThatMeetsBothBranchesAtOnceTakesOnlyOne(t *testing.T) {
	t.Parallel()
	for _, more := range []int{0, 20} {
		t.Run(fmt.Sprint(more, " more in the second"), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a, left, right, late := c.Members[0], c.Members[1], c.Members[2], c.Members[3]
				first, second := life{"first", 0, 100}, life{"second", more, 20}
				twoHalves(c, [2]life{first, second}, [2][]*sim.Member{{left}, {right}})
				c.Net.Mend(late, left)
				c.Net.Mend(late, right)
				c.Rounds(2 * sim.ConvergeRounds)
				check(c, forked(late), "it does not say so")
				if len(late.Values("first")) > 0 {
					wantLife(c, first, second, late)
				} else {
					wantLife(c, second, first, late)
				}
				c.Heal()
				salvageSecond(c, first, second, left, a, right, late)
			})
		})
	}
}

// The clones' edits are made up, since one address has only one node here.
func TestTwoBranchesThatArriveAtOnceOverOpenLinksAreFound(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		settle(c)
		c.Rounds(3)
		first := causal.Dot{Origin: replica.DrawOrigin(c.Members[0].ID), Counter: 1}
		for _, m := range c.Members[1:3] {
			b := causal.Batch{First: first, Edits: []causal.Edit{{Key: wagon, Value: []byte(m.Name)}}}
			_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{b.Append(nil)})
			c.Must(err)
		}
		c.Await("both to say so", sim.ConvergeRounds, every(c.Members[1:3], forked))

		at := c.Members[1]
		others := slices.DeleteFunc(slices.Clone(c.Members), func(m *sim.Member) bool { return m == at })
		at.Import(c.Salvage(at, others...))
		c.Converge()
		c.Members[3].Want(wagon, "b", "c")
	})
}

// No member that the holder meets can judge its head, so a state delta passes that, and the store stays in escrow.
func TestAHeadThatAStateDeltaHasPassedIsShownToItsAuthor(t *testing.T) {
	t.Parallel()
	for _, reverted := range []bool{true, false} {
		t.Run(fmt.Sprint("it is of another life: ", reverted), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
				a, b, holder := abc(c)
				snapshot := commonPast(c)
				c.Converge()
				isolate(c, b)
				a.Put("first", "x", causal.Context{})
				c.Converge(a, holder)
				if isolate(c, holder); reverted {
					a.Revert(snapshot)
				}
				c.Net.Mend(a, b)
				fill(a, 0, 600)
				c.Await("its edits to leave", 2*sim.ConvergeRounds, func() bool { return c.Level(a, b) })
				loseHashes(c, b)
				isolate(c, a)
				c.Net.Mend(b, holder)
				c.Await("a state delta", 2*sim.ConvergeRounds, func() bool { return holder.Status().Repair.StateDeltas > 0 })
				c.Rounds(4 * sim.ConvergeRounds)
				check(c, inEscrow(holder) && has(holder, "hashes_awaited"), "it keeps no escrow, or does not say so")
				restart(c, holder)

				c.Net.Mend(a, holder)
				c.Rounds(sim.ConvergeRounds)
				check(c, forked(holder) == reverted && forked(a) == reverted, "whether they say dots_used_twice is wrong")
				state, err := nodestate.Load(holder.Disk.FS(), sim.DataDir)
				c.Must(err)
				check(c, len(state.Get().Unchecked) > 0 == reverted, "it keeps the heads %v", state.Get().Unchecked)
				check(c, inEscrow(holder) == reverted, "whether it still keeps the escrow is wrong")
			})
		})
	}
}

// A machine that has written nothing since, or whose first life never left it, has no two branches anywhere.
func TestAResumeThatLeavesOneBranchNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ firstSpreads, secondWrites bool }{
		"the second life writes only once it has met a peer": {firstSpreads: true},
		"the first life was cut off":                         {secondWrites: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, other := abc(c)
				first, second := life{"first", 30, 100}, life{"second", 0, 20}
				snapshot := commonPast(c)
				if !s.firstSpreads {
					isolate(c, a)
				}
				if first.play(a); s.firstSpreads {
					forgetLogs(c, b, other)
				}
				c.Partition(a)
				if a.Revert(snapshot); s.secondWrites {
					second.play(a)
					first, second = second, first
				}
				mend(c)
				a.Put("later", "x", causal.Context{})
				c.Converge()
				wantLife(c, first, second, c.Members...)
				check(c, total(c.Members, func(m *sim.Member) uint64 { return uint64(m.Status().Forks) }) == 0, "a fork was found")
			})
		})
	}
}

// Each life is resumed from the middle of the one before, or from the first snapshot, and is salvaged before the next.
func TestEachOfManyLivesIsFoundAndSalvaged(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]struct{ nested, storeLost bool }{
		"from one snapshot": {}, "from the life before": {nested: true},
		"from one snapshot, and each loses its store": {storeLost: true}, "from the life before, and each loses its store": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				snapshot := commonPast(c)
				fill(a, 0, 3)
				const lives = 5
				for i := range lives {
					settle(c)
					isolate(c, a)
					a.Revert(snapshot)
					if a.Put(key(100+i), "x", causal.Context{}); s.nested {
						snapshot = a.Snapshot()
					}
					a.Delete("deleted", a.Put("deleted", "x", causal.Context{}))
					a.Put(key(200+i), "new", a.Put(key(200+i), "old", causal.Context{}))
					if a.PowerCut(); s.storeLost {
						damageStore(c, a)
					}
					a.Start()
					c.Heal()
					c.Await("the fork to be found", sim.ConvergeRounds, func() bool { return forked(a) })
					salvageFork(c, b, a)
				}
				for i := range lives {
					a.Want(key(100+i), "x")
					a.Want(key(200+i), "new")
				}
				a.Want("deleted")
				a.Want("common", "x")
			})
		})
	}
}

// A fork is found again at every start, so nothing depends on what a member had saved of it.
func TestAPowerCutAtAnyStepAfterAForkLetsNothingSpread(t *testing.T) {
	t.Parallel()
	for n := 1; n <= 40; n += 3 {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			first, second := life{"first", 0, 100}, life{"second", 1, 20}
			snapshot := commonPast(c)
			first.play(a)
			c.Converge()
			c.Partition(a)
			a.Revert(snapshot)
			second.play(a)
			a.Disk.CutPowerAt(sim.Nth(n, sim.On("", "")), 50*(n%3))
			c.Heal()
			c.Rounds(5)
			a.Disk.Mend()
			a.PowerCut()
			a.Start()
			wantStopped(c, a)
			wantLife(c, first, second, b)
			salvageSecond(c, first, second, b, a)
		})
	}
}
