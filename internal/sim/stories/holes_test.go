package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// staySound waits for something, and demands that some members refuse no key meanwhile.
func staySound(c *sim.Cluster, members []*sim.Member, what string, done func() bool) {
	c.T.Helper()
	for began := time.Now(); !done(); c.Sleep(10 * time.Millisecond) {
		check(c, time.Since(began) < sim.ConvergeRounds*c.Config.Round, "waited too long for %s:\n%s", what, c)
		for _, m := range members {
			check(c, sound(m), "%s, whose disk is sound, refuses %q", m, m.Node().Damaged())
		}
	}
}

// damageAHub has a hub take the edits of two depots behind NAT, and damages it before it has passed them on.
func damageAHub(c *sim.Cluster, percents ...int64) {
	hub, east, west := abc(c)
	behindNAT(c, east, west)
	settle(c)
	c.Partition(east)
	c.Partition(west)
	c.Rounds(5)
	for i := 0; i < 2500; i += 10 { // so that every block has the records of both
		fill(east, i, 5)
		fill(west, i+5, 5)
	}
	for i := 0; i < 2500; i += 10 { // and removals that only the other's version meets
		west.Delete(key(i), east.Get(key(i)).Context)
	}
	for _, m := range []*sim.Member{east, west} { // each link comes back for a moment
		m.Disk.SetCapacity(m.Disk.Used()) // so that it takes nothing in
		c.Rounds(1)
		c.Net.Mend(hub, m)
		for began := time.Now(); !hub.Clock().CoversAll(m.Clock()); c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < 20*c.Config.Round, "the hub has not taken the edits of %s", m)
		}
		c.Partition(m)
		c.Rounds(4)
		m.Disk.Mend()
	}
	restart(c, hub) // which flushes
	c.Rounds(2)
	rotAt(hub, percents...)
	scrub(c, hub)
	check(c, !sound(hub) && !east.Clock().CoversAll(hub.Clock()) && !west.Clock().CoversAll(hub.Clock()), "the story needs damage, and no one good copy")
}

func TestARemovedMemberIsNotToldByADamagedOneThatItsDiskMayGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		staying, leaving := c.Members[0], c.Members[1]
		stock(c)
		remove(c, staying, leaving, false)()
		c.Await("it to drain", 10, func() bool { _, drained := staying.Node().Replica().Roster().Drained(leaving.ID); return drained })
		c.Partition(leaving)
		c.Await("the removal", 5, remove(c, staying, leaving, false))
		rotAt(staying, 50)
		scrub(c, staying)
		c.Heal()
		for range 30 {
			c.Rounds(1)
			check(c, !handedOver(leaving), "it has the only good copy of %q, and says that its disk may go", staying.Node().Damaged())
		}
	})
}
