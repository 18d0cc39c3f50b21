package stories

import (
	"testing"

	"depotledger.example/depot/internal/disk/disktest"
	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// damageAfterADelete cuts off a and some members with empty disks, damages a's
// store, and tells them all to answer. One of a's edits has been deleted at b.
func damageAfterADelete(c *sim.Cluster, a, b *sim.Member, emptied ...*sim.Member) {
	fill(b, 0, 1000)
	settle(c)
	c.Rounds(10)
	fill(a, 0, 1)
	c.Converge()
	erase(b, 0, 1)
	c.Converge()
	c.Partition(append(emptied, a)...)
	a.Put(wagon, "only here", nil)
	a.PowerCut()
	path, size := largest(c, a, replica.StoreDir, ".sst")
	disktest.Flip(c.T, a.Disk.FS(), path, int(size/2))
	for _, m := range emptied {
		m.Wipe()
	}
	a.Start()
	_, _, err := a.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: 1000})
	wantError(c, "a scan over the damage", err, node.ErrSyncing)
	c.Rounds(3)
	c.Must(a.Stop())
	for _, m := range append(emptied, a) {
		m.Options.AcceptStaleData = true
		m.Start()
	}
	c.Await("it to answer", 6, a.Node().Ready)
	c.Rounds(8)
	c.Heal()
	c.Await("its edit to spread", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
	c.Converge()
	check(c, len(b.Values(key(0))) == 0, "a deleted record came back")
	b.Want(wagon, "only here")
}

func TestSalvageResurrectsNothingWhoeverIsInReach(t *testing.T) {
	t.Parallel()
	t.Run("nobody, and the emptied store knows of no other member", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			b := c.Join(a)
			c.Await("the new member to be ready", sim.ConvergeRounds, b.Node().Ready)
			damageAfterADelete(c, a, b)
		})
	})
	t.Run("another empty disk", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
			a, b, other := abc(c)
			damageAfterADelete(c, a, b, other)
		})
	})
}

func TestSalvageWaitsForAMemberThatMayHoldTheOriginal(t *testing.T) {
	t.Parallel()
	for name, comesBack := range map[string]bool{"it comes back": true, "it is removed": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, holder, other := abc(c)
				c.Converge()
				c.Partition(other)
				fill(a, 0, 50)
				a.Put(wagon, "x", nil)
				c.Converge(a, holder)
				a.PowerCut()
				holder.Delete(wagon, holder.Get(wagon).Context)
				path, size := largest(c, a, replica.LogDir+"/window", ".log")
				disktest.Flip(t, a.Disk.FS(), path, int(size/2))

				c.Partition(holder)
				c.Net.Mend(a, other)
				a.Start()
				c.Await("it to answer, and say what it waits for", sim.ConvergeRounds, func() bool { return a.Node().Ready() && has(a, "salvage_waits") })
				other.Want(wagon)

				if comesBack {
					c.Heal()
				} else {
					c.Await("the removal", sim.ConvergeRounds, remove(c, other, holder, true))
				}
				c.Await("the salvage to end", sim.ConvergeRounds, func() bool { return !has(a, "salvage_waits") })
				if c.Converge(a, other); comesBack {
					other.Want(wagon)
				} else {
					other.Want(wagon, "x")
				}
			})
		})
	}
}

func TestStaleDataIsAcceptedByTheStartThatFindsTheDamage(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Partition(a)
		fill(a, 0, 50)
		a.PowerCut()
		path, size := largest(c, a, replica.LogDir+"/window", ".log")
		disktest.Flip(t, a.Disk.FS(), path, int(size/2))
		a.Options.AcceptStaleData = true
		a.Start()
		c.Await("it to answer with no link", 3, a.Node().Ready)
	})
}

// The client takes its context to another member, which never gets the original.
func TestSalvageKeepsTheRemovalOfAnEditThatNeverSpread(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		old := a.Put(wagon, "old", nil)
		c.Converge()
		c.Partition(a)
		fill(a, 0, 50)
		deleted, overwritten := a.Put(wagon, "x", old), a.Put("overwritten", "x", nil)
		a.Put("kept", "x", nil)
		a.PowerCut()
		b.Delete(wagon, deleted)
		b.Put("overwritten", "y", overwritten)
		path, size := largest(c, a, replica.LogDir+"/window", ".log")
		disktest.Flip(t, a.Disk.FS(), path, int(size/2))
		c.Heal()
		a.Start()
		c.Await("the salvage", sim.ConvergeRounds, func() bool { return len(b.Values("kept")) > 0 })
		c.Converge()
		b.Want(wagon)
		b.Want("overwritten", "y")
	})
}
