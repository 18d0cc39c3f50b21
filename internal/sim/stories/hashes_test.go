package stories

import (
	"fmt"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// sleepUntilAlike waits until the lowest bits of the time are those of an earlier one. Fake time cannot go back, as the
// clock of a resumed machine does, so this stands for a write in the same millisecond of both lives.
func sleepUntilAlike(c *sim.Cluster, earlier int64, bits uint) {
	period := int64(1) << bits
	at := earlier + ((time.Now().UnixMilli()-earlier)/period+1)*period
	c.Sleep(time.Until(time.UnixMilli(at)))
}

// Both lives write one key under one dot, at times whose lowest 16 bits agree. A tablet that has seen
// only the first life's value then replaces that.
func TestAContextSparesAnotherLifesWriteWhateverItsTime(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the fork is found", "after it is mended"} {
		t.Run(when, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				a.Put("common", "x", nil)
				settle(c)
				snapshot := a.Snapshot()
				seen := a.Put(wagon, "first life", nil)
				made := a.Get(wagon).Siblings[0].Time
				c.Converge()
				b.Put(wagon, "another crew", b.Get(wagon).Context)

				c.Partition(a)
				a.Revert(snapshot)
				c.Rounds(3)
				sleepUntilAlike(c, made, 16)
				a.Put(wagon, "second life", nil)
				if when == "after it is mended" {
					mend(c)
				}
				a.Put(wagon, "tablet", seen)
				mend(c)
				b.Want(wagon, "second life", "another crew", "tablet")
			})
		})
	}
}

// As TestAMemberThatMeetsBothBranchesAtOnceMissesNoRemoval, but both lives write one key at times whose lowest
// 12 bits agree, and the late member has restarted, so that only its trails remember the edit.
func TestAnEditOverOneBranchSparesTheOtherWhateverItsTime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, late := abc(c)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, late)
		first := a.Put(wagon, "first life", nil)
		made := a.Get(wagon).Siblings[0].Time
		c.Converge(a, b)
		position := b.Node().Replica().Log().Head()
		b.Put(wagon, "over it", first)
		entries, err := b.Node().Replica().Log().From(position + 1).Next()
		c.Must(err)

		c.Partition(a)
		a.Revert(snapshot)
		c.Rounds(3)
		sleepUntilAlike(c, made, 12)
		second := a.Put(wagon, "second life", nil)
		check(c, second[0].Dot == first[0].Dot, "no dot was used twice")
		c.Net.Mend(a, late)
		c.Converge(a, late)
		c.Partition(a)
		for range 2 {
			c.Must(late.Stop())
			late.Start()
		}
		_, _ = late.Node().Replica().Deliver(c.T.Context(), [][]byte{entries[0].Batch}) // as by a link that began before either branch came
		c.Net.Mend(a, late)
		c.Rounds(sim.ConvergeRounds) // so that b has the fewest links, and renames its branch
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			if got := m.Values(wagon); len(got) != 2 {
				t.Errorf("%s shows %q, want \"over it\" and \"second life\"; all clocks are equal: %t", m, got, c.Level())
			}
		}
	})
}

// spoilEveryTable damages all a member's tables, and waits for the repair.
func spoilEveryTable(c *sim.Cluster, m *sim.Member) {
	c.Must(m.Stop())
	m.Start() // which flushes
	c.Rounds(3)
	for _, f := range m.Disk.Files(disk.TableSuffix) {
		m.Disk.Flip(f.Path, f.Size-2) // its footer
	}
	c.Must(m.Stop())
	m.Start()
	scrub(c, m)
	c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(m) })
}

// The peer's tables were damaged, and all their records were repaired. That left a gap in its trails.
func TestAForkIsFoundThoughThePeersTablesWereRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		a.Put("first life", "x", nil)
		fill(a, 0, 30)
		settle(c)
		c.Rounds(10)
		spoilEveryTable(c, b)

		c.Partition(a)
		a.Revert(snapshot)
		a.Put("second life", "x", nil)
		a.PowerCut()
		a.Start()
		c.Heal()
		c.Rounds(3 * sim.ConvergeRounds)
		for _, m := range c.Members {
			for _, key := range []string{"first life", "second life"} {
				if len(m.Values(key)) != 1 {
					t.Errorf("%s lacks %q; all clocks are equal: %t; forks found: %d", m, key, c.Level(), m.Status().Forks)
				}
			}
		}
		wantNoDoubt(c)
	})
}

// crowdTrails gives a member so many origins that a state delta from it has room for only the end of each one's trail.
func crowdTrails(c *sim.Cluster, m *sim.Member) {
	for i := range 1000 {
		batch := causal.Batch{First: causal.Dot{Origin: replica.DrawOrigin(m.ID), Counter: 1}, Edits: []causal.Edit{{Key: key(1000 + i), Value: []byte("x")}}}
		_, err := m.Node().Replica().Deliver(c.T.Context(), [][]byte{batch.Append(nil)})
		c.Must(err)
	}
}

// shortTrail has c take the first life's edits from b, by a state delta that has room for only the end
// of that life's trail. The second life has restarted, and is left cut off. If slow, c is slow to fetch the rest.
func shortTrail(c *sim.Cluster, slow bool) {
	a, b, newcomer := abc(c)
	if slow {
		newcomer.Options.RepairRate = 256
		c.Must(newcomer.Stop())
		newcomer.Start()
	}
	a.Put("common", "x", nil)
	settle(c)
	snapshot := a.Snapshot()
	isolate(c, newcomer)
	a.Put("first life", "x", nil)
	fill(a, 0, 400)
	c.Converge(a, b)
	c.Partition(a)
	a.Revert(snapshot)
	a.Put("second life", "x", nil)
	a.PowerCut()
	a.Start()
	crowdTrails(c, b)
	fill(b, 2000, 400) // so that its log has none of those
	c.Net.Mend(b, newcomer)
	for began, last := time.Now(), b.Clock(); !newcomer.Clock().CoversAll(last); c.Sleep(time.Millisecond) {
		check(c, time.Since(began) < time.Minute, "no state delta has come")
	}
}

// The second life meets only the newcomer, either once the rest of the trail has had time to come, or while it is on its way.
func TestAForkIsFoundByAMemberThatHadItsEditsByAStateDelta(t *testing.T) {
	t.Parallel()
	for _, slow := range []bool{false, true} {
		t.Run(fmt.Sprint("the trails come slowly: ", slow), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
				a, b, newcomer := abc(c)
				shortTrail(c, slow)
				if !slow {
					c.Rounds(5)
					c.Partition(b)
				}
				c.Net.Mend(a, newcomer)
				c.Rounds(4 * sim.ConvergeRounds)
				newcomer.Want("second life", "x")
				mend(c)
				a.Want("first life", "x")
				wantNoDoubt(c)
			})
		})
	}
}

func TestAForkIsFoundThoughNoMemberInReachHasItsTrail(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, RetireAfter: 10_000}, func(c *sim.Cluster) {
		a, b, newcomer := abc(c)
		shortTrail(c, false)
		isolate(c, b)
		c.Net.Mend(a, newcomer)
		c.Rounds(4 * sim.ConvergeRounds)
		mend(c)
		newcomer.Want("second life", "x")
	})
}

// The longer life's holder cannot mend its trails, but its log has them. Both lives share a write that is not stable, and that the second has replaced.
func TestAForkIsFoundThoughItsOnlyTrailIsDamagedOnADiskThatTakesNoMore(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*sim.Disk){
		"read-only": func(d *sim.Disk) { d.SetReadOnly(true) },
		"full":      func(d *sim.Disk) { d.SetCapacity(d.Used()) },
	} {
		for _, relayed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", at another member: ", relayed), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					holder, b, away := abc(c)
					if longerSecondLife(c); relayed {
						c.Net.Mend(holder, away)
						c.Converge(holder, away)
						holder, away = away, holder
					}
					away.PowerCut()
					holder.Backup() // which flushes
					c.Must(holder.Stop())
					holder.Disk.Flip(holder.Disk.Files(disk.TableSuffix)[1].Path, 3) // of the tables, only that of the records is larger
					fault(holder.Disk)
					c.Heal()
					c.Must(holder.TryStart())
					if c.Rounds(sim.ConvergeRounds); !relayed { // another's edits may wait for the disk, since their author has them
						c.Await("the second life to spread", 2*sim.ConvergeRounds, func() bool { return b.Node().Ready() && len(b.Values(key(399))) > 0 })
					}
					holder.PowerCut()
					holder.Disk.SetReadOnly(false)
					holder.Disk.SetCapacity(1 << 40)
					holder.Start()
					away.Start()
					c.Rounds(2 * sim.ConvergeRounds)
					c.Converge()
					b.Want("first life", "x")
					b.Want(wagon, "second life")
				})
			})
		}
	}
}

// Its last write is more than the log's limit, which leaves nothing in the log but its own edits.
func TestAForkIsFoundInOwnEditsThatHaveAllLeftTheLogsWindow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: 4 * tinyLog}, func(c *sim.Cluster) {
		holder, b, away := abc(c)
		longerSecondLife(c)
		holder.Put(key(400), randomValue(4*tinyLog), nil)
		c.Rounds(2)
		away.PowerCut()
		holder.Backup() // which flushes
		log := holder.Node().Replica().Log()
		check(c, log.Oldest().Position() > log.Head(), "the window is not empty")
		c.Must(holder.Stop())
		holder.Disk.Flip(holder.Disk.Files(disk.TableSuffix)[2].Path, 3) // only those of the records and of the long value are larger
		holder.Disk.SetReadOnly(true)
		c.Heal()
		c.Must(holder.TryStart())
		c.Rounds(3 * sim.ConvergeRounds)
		holder.PowerCut()
		holder.Disk.SetReadOnly(false)
		holder.Start()
		away.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		c.Converge()
		b.Want("first life", "x")
		b.Want(wagon, "second life")
	})
}

// longerSecondLife leaves each of three members cut off. The first has been resumed, and only the second has its first life.
func longerSecondLife(c *sim.Cluster) {
	a, b, away := abc(c)
	settle(c)
	isolate(c, away)
	seen := a.Put(wagon, "both lives", nil)
	snapshot := a.Snapshot()
	a.Put("first life", "x", nil)
	c.Converge(a, b)
	isolate(c, a)
	a.Revert(snapshot)
	a.Put(wagon, "second life", seen)
	fill(a, 0, 400)
}
