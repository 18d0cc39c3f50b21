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

// The index is the first to meet the damage, and cannot read those records until they have been repaired.
func TestConflictsInADamagedRangeAreCountedOnceItIsRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: 64 << 20}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		rotAt(a, 50)
		var ops []replica.Op
		for i := range stocked {
			if ops = append(ops, replica.Op{Key: key(i), Value: []byte("another")}); len(ops) == 500 || i == stocked-1 {
				b.Write(ops...)
				ops = nil
			}
		}
		c.Await("the damage to be found and repaired", 10, func() bool { return a.Status().Damage.RepairedParts > 0 && sound(a) })
		c.Await("the index to be exact", 5, func() bool { return a.Status().ConflictsLagSeconds == 0 })
		check(c, a.Status().Conflicts == stocked, "it counts %d of %d conflicts", a.Status().Conflicts, stocked)
	})
}

func TestTheFeedWaitsForADictionaryThatIsBeingRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, learning(sim.Config{Members: 3}), func(c *sim.Cluster) {
		a, _, _ := abc(c)
		teach(c, a, 1)
		c.Await("the dictionary to leave the log, which would repair it at once", sim.ConvergeRounds, func() bool { return a.Status().LogBytes == 0 })
		a.Options.KeepChanges = time.Hour
		restart(c, a)
		start, err := changes(a, replica.FeedQuery{Now: true})
		c.Must(err)
		speak(a, 1, 300)
		settle(c)
		c.Rounds(10)
		c.Partition(a)
		a.Disk.Flip(dictionaryFiles(a)[0].Path, 0)
		spoilDictionaryRecord(c, a)
		restart(c, a)
		_, err = changes(a, replica.FeedQuery{After: start.Next})
		wantError(c, "the feed, with no dictionary", err, replica.ErrDamaged)

		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		page, err := changes(a, replica.FeedQuery{After: start.Next})
		check(c, err == nil && len(page.Edits) == 300, "after the repair it has %d edits: %v", len(page.Edits), err)
		for i, e := range page.Edits {
			check(c, string(e.Value) == prose(1, i), "%s has the value %q", e.Key, e.Value)
		}
	})
}

func TestADamagedRangeOfRetiredOriginsIsRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(a, 0, 2000)
		retire(c, a)
		rotAt(b, 50)
		c.Await("the repair", sim.ConvergeRounds, func() bool {
			page, _, err := b.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: 5000})
			return err == nil && len(page.Items) == 2004
		})
		c.Converge()
	})
}

// Each copy takes some ten rounds of the repair rate. It is of no use to anyone while it waits, and a state delta could overtake it.
func TestAGoodCopyIsUsedAtOnceAndOnlyTheNextWaitsForTheRate(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, RepairRate: 4 << 10}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		c.Partition(a)
		rotBetween(c, a, 20, 28)
		rotBetween(c, a, 60, 68)
		c.Heal()
		c.Await("the first range to be repaired", 2, func() bool { return a.Status().Damage.RepairedParts > 0 })
		c.Rounds(2)
		check(c, !sound(a), "the second has not waited")
		c.Rounds(10)
		wantRepaired(c, stocked)
	})
}

// The clock of the member that stays covers all that the leaver has, and its repair is slow.
func TestARemovalWaitsForTheRepairOfTheMemberThatStays(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, RepairRate: 2 << 10}, func(c *sim.Cluster) {
		staying, leaving := c.Members[0], c.Members[1]
		stock(c)
		rotAt(staying, 10, 20, 30, 40, 50, 60, 70, 80)
		scrub(c, staying)
		check(c, !sound(staying), "it has found no damage")
		c.Await("the removal", 200, remove(c, staying, leaving, false))
		c.Await("it to say that its disk may go", sim.ConvergeRounds, func() bool { return handedOver(leaving) })
		leaving.Wipe()
		lost := refusedKeys(c, staying)
		check(c, len(lost) == 0, "%d records went with its disk", len(lost))
	})
}

func TestARetryWhoseRecordMayBeLostWritesNothing(t *testing.T) {
	t.Parallel()
	value := noise()
	losses := map[string]func(*sim.Cluster, *sim.Member){
		"with its block of the log": func(c *sim.Cluster, m *sim.Member) {
			m.PowerCut()
			loseEntryWith(c, m, value[:32])
			m.Start()
		},
		"with both of its tables": func(c *sim.Cluster, m *sim.Member) {
			restart(c, m)
			c.Rounds(3)
			for _, f := range m.Disk.Files(disk.TableSuffix) {
				m.Disk.Flip(f.Path, 10)
			}
			scrub(c, m)
		},
		"with the whole store": func(c *sim.Cluster, m *sim.Member) {
			settle(c)
			c.Await("the log to be trimmed", sim.ConvergeRounds, func() bool { return m.Status().LogBytes == 0 })
			m.PowerCut()
			damageStore(c, m)
			m.Start()
		},
	}
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, Memory: unflushed}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				_, err := keyedWrite(c, a, "17", value)
				c.Must(err)
				c.Converge()
				lose(c, a)
				for range 2 {
					c.Rounds(sim.ConvergeRounds)
					_, err = keyedWrite(c, a, "17", value)
					wantError(c, "the retry", err, replica.ErrOutcomeUnknown)
					check(c, has(a, "retries_in_doubt"), "it does not say why")
					a.PowerCut()
					a.Start()
				}
				c.Converge()
				b.Want("job/17", string(value))
				a.Put(wagon, "with no key", causal.Context{})
				fresh := replica.Request{IdempotencyKey: "19", FirstAttempt: true, Ops: []replica.Op{{Key: "job/19", Value: value}}}
				_, _, err = a.Node().Write(c.T.Context(), replica.Session{}, fresh)
				c.Must(err)
				_, err = keyedWrite(c, a, "19", value)
				c.Must(err)
				a.Want("job/19", string(value))

				c.Sleep(9 * time.Minute)
				check(c, has(a, "retries_in_doubt"), "the doubt has ended before a record would have")
				c.Await("the doubt to end", 12*60, func() bool { return !has(a, "retries_in_doubt") })
				_, err = keyedWrite(c, a, "18", value)
				c.Must(err)
			})
		})
	}
}

func TestALargeValueIsRepairedOverASlowLine(t *testing.T) {
	t.Parallel()
	const photoBytes, rate = 512 << 10, 8 << 10
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, damaged := c.Members[0], c.Members[1]
		photo := randomValue(photoBytes)
		a.Put(wagon, photo, causal.Context{})
		stock(c)
		flipText(c, damaged, []byte(photo[photoBytes/2:][:32]))
		c.Net.Shape(a, damaged, sim.Delay, rate)
		scrub(c, damaged)
		check(c, !sound(damaged), "it has found no damage")
		c.Await("the repair", 6*photoBytes/rate, func() bool { return sound(damaged) })
		check(c, damaged.Values(wagon)[0] == photo, "it has another value")
	})
}

// The peer always has some write that it must sync before it answers.
func TestDamageIsRepairedFromABusyPeerWithASlowDisk(t *testing.T) {
	t.Parallel()
	for _, round := range []time.Duration{time.Second, 100 * time.Millisecond} {
		t.Run(fmt.Sprint("rounds of ", round), func(t *testing.T) { repairFromASlowDisk(t, round) })
	}
}

func TestAFlippedBitInAWideRecordCostsOnlyThatKey(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, MaxSiblings: 8}, func(c *sim.Cluster) {
		a, _, _ := abc(c)
		pileUp(c, 8, 60<<10)
		stock(c)
		c.Partition(a)
		rotAt(a, 80)
		item, _, err := a.Node().Get(c.T.Context(), replica.Session{}, photo)
		if err == nil {
			_, err = item.Whole()
		}
		wantError(c, "a read", err, replica.ErrDamaged)
		check(c, len(refusedKeys(c, a)) == 0, "other keys are refused")
		c.Heal()
		wantRepaired(c, stocked+1)
		check(c, len(a.Values(photo)) == 24 && a.Status().Repair.StateDeltas == 0, "%d values are back", len(a.Values(photo)))
	})
}
