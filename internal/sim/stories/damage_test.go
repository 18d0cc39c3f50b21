package stories

import (
	"context"
	"errors"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

const stocked = 3000

// stock gives every member the same records, compacted into one table and gone from the logs.
func stock(c *sim.Cluster) {
	fill(c.Members[0], 0, stocked)
	settle(c)
	c.Rounds(10)
}

func storeFiles(m *sim.Member) []sim.File {
	return m.Disk.Files(sim.DataDir + "/" + replica.StoreDir + "/")
}

// rotAt flips a bit of the largest table, some percent of the way through.
func rotAt(m *sim.Member, percents ...int64) {
	for _, percent := range percents {
		table := storeFiles(m)[0]
		m.Disk.Flip(table.Path, table.Size*percent/100)
	}
}

func scrub(c *sim.Cluster, members ...*sim.Member) {
	c.T.Helper()
	for _, m := range members {
		m.Node().Scrub()
	}
	c.Await("the scrub to end", 5, every(members, func(m *sim.Member) bool { return !m.Status().Scrub.Running }))
}

func sound(m *sim.Member) bool { return len(m.Node().Damaged()) == 0 }

// refusedKeys reads the stocked keys, each of which must have one value or be refused as damaged.
func refusedKeys(c *sim.Cluster, m *sim.Member) (refused []string) {
	c.T.Helper()
	for i := range stocked {
		item, _, err := m.Node().Get(c.T.Context(), replica.Session{}, key(i))
		if errors.Is(err, replica.ErrDamaged) {
			refused = append(refused, key(i))
		} else if err != nil || len(item.Siblings) != 1 {
			check(c, false, "%s at %s has %d values: %v", key(i), m, len(item.Siblings), err)
		}
	}
	return refused
}

func wantRepaired(c *sim.Cluster, records int) {
	c.T.Helper()
	c.Await("the damage to be repaired", 8, every(c.Up(), sound))
	c.Converge()
	check(c, len(c.Members[0].Items()) == records, "%d of %d records are left", len(c.Members[0].Items()), records)
}

func TestATableThatIsSpoiltOnItsWayToTheDiskStopsNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: tinyMemory, LogLimit: wal.LimitMin * 64}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Disk.LoseWriteAt(sim.On("write", disk.TableSuffix))
		a.Disk.LoseWriteAt(sim.On("write", "MANIFEST"))
		stock(c)
		check(c, len(refusedKeys(c, a)) == 0 && len(a.Status().Conditions) == 0, "it has not gone on")
	})
}

func TestAMemberThatHasLostBothCopiesOfItsRunsGoesOnAnswering(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put("first", "x", causal.Context{})
		session, err := tryRead(c, a, replica.Session{})
		c.Must(errors.Join(err, a.Stop()))
		for _, f := range a.Disk.Files(disk.TableSuffix) { // as yet it has no records there
			a.Disk.Flip(f.Path, 0)
		}
		a.Start()
		c.Await("the damage to be repaired", sim.ConvergeRounds, func() bool { return sound(a) })
		c.Partition(a)
		_, err = tryRead(c, a, session)
		wantError(c, "a session of the forgotten run", err, replica.ErrSessionLost)
		a.Put(wagon, "still taken", causal.Context{})
	})
}

// The disk fills in the middle of a flush that the log is waiting for.
func TestALogThatIsWaitingForRoomStillGivesUpItsOwn(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog}, func(c *sim.Cluster) {
		a := c.Members[0]
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		c.Rounds(1)
		release := a.Disk.HangSyncs(".sst")
		for i, err := stocked, error(nil); err == nil; i++ { // until the log can take no more
			ctx, cancel := context.WithTimeout(c.T.Context(), c.Config.Round)
			_, _, err = a.Node().Replica().Write(ctx, replica.Request{Ops: []replica.Op{{Key: key(i), Value: noise()}}})
			cancel()
		}
		a.Disk.SetCapacity(a.Disk.Used())
		release()
		c.Heal()
		c.Await("the log to keep to its limit, once its edits have left", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
	})
}
