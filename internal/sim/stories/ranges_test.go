package stories

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// rotBetween spoils every block of the largest table between two percentages of its length, and has the scrubber find that.
func rotBetween(c *sim.Cluster, m *sim.Member, from, to int64) {
	table := storeFiles(m)[0]
	for at := table.Size * from / 100; at < table.Size*to/100; at += sim.SectorBytes {
		m.Disk.Flip(table.Path, at)
	}
	scrub(c, m)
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

// loseEverywhere damages much the same keys on every disk.
func loseEverywhere(c *sim.Cluster) {
	for _, m := range c.Members {
		c.Partition(m)
		rotBetween(c, m, 20, 80)
	}
	c.Heal()
	c.Await("all to say that there is no good copy", 30, every(c.Members, func(m *sim.Member) bool { return has(m, "no_good_copy") }))
}

func TestALossOfManyBlocksIsAcceptedInFewParts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		loseEverywhere(c)
		before := a.Status().Damage
		_, err := a.Node().AcceptLoss(c.T.Context())
		parts := a.Status().Damage.RepairedParts - before.RepairedParts
		check(c, err == nil && parts <= 2, "it took %d parts: %v", parts, err)
	})
}

func TestAConnectionThatIsResetDoesNotStopALossFromBeingAccepted(t *testing.T) {
	t.Parallel()
	for after := 5 * time.Millisecond; after < 300*time.Millisecond; after += 50 * time.Millisecond {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			stock(c)
			loseEverywhere(c)
			time.AfterFunc(after, func() { c.Net.Reset(a, b) })
			lost, err := a.Node().AcceptLoss(c.T.Context())
			check(c, err == nil && len(lost) == 1, "with a reset after %v, accepting the loss gave %q: %v", after, lost, err)
			c.Await("the other to copy the result", 8, func() bool { return sound(b) })
			c.Converge()
		})
	}
}

func TestAnAcceptanceThatFailsPartWayNamesTheKeysThatItGaveUp(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		c.Partition(a)
		for _, m := range c.Members {
			for from := int64(10); from < 80; from += 20 {
				rotBetween(c, m, from, from+8)
			}
		}
		c.Heal()
		c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
		first := a.Node().Damaged()[0]
		go func() {
			for c.T.Context().Err() == nil && a.Node().Damaged()[0] == first {
				time.Sleep(time.Millisecond)
			}
			c.Partition(a)
		}()
		_, err := a.Node().AcceptLoss(c.T.Context())
		check(c, err != nil && strings.Contains(err.Error(), strconv.Quote(first.From)), "it gave up %q, and said: %v", first, err)
	})
}

func TestAnAcceptedLossUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a := c.Members[0]
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Must(a.Node().Revoke(c.T.Context(), "mislaid"))
		stock(c)
		c.Partition(a)
		for _, m := range c.Members {
			rotAt(m, 0)
			scrub(c, m)
			check(c, !sound(m) && m.Node().Damaged()[0].From < key(0), "the damage is at %q", m.Node().Damaged())
		}
		c.Heal()
		c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the other to copy the result", 8, every(c.Members, sound))
		c.Join(a)
		c.Converge()
		c.Rounds(2)
		for _, m := range c.Members {
			check(c, m.Node().Revoked("stolen") && m.Node().Revoked("mislaid"), "%s would let a thief in", m)
		}
	})
}

// They have the writes that were lost, under clocks that say nothing of that.
func TestDisksFromBeforeAnAcceptedLossTakeItsResult(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		keep     time.Duration
		rounds   int
		bothKnow bool // that they are old; otherwise only the first can tell
	}{
		"at once":                   {0, 0, true},
		"after trimming":            {0, 20, true},
		"while the log has it all":  {time.Hour, 20, true},
		"one does not know its age": {0, 20, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3, KeepChanges: story.keep}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				images := []sim.Image{c.Members[1].Disk.Image().Copied(), c.Members[2].Disk.Image()}
				if story.bothKnow {
					images[1] = images[1].Copied()
				}
				loseEverywhere(c)
				_, err := a.Node().AcceptLoss(c.T.Context())
				c.Must(err)
				c.Sleep(time.Duration(story.rounds) * c.Config.Round)
				left := len(a.Items())
				for i, m := range c.Members[1:] {
					m.RollBack(images[i])
					m.Start()
				}
				c.Await("the members to be level", sim.ConvergeRounds, func() bool { return c.Level() })
				wantRepaired(c, left)
			})
		})
	}
}

// A link can outlive the means to make it, as when a firewall is closed to new connections. Nothing can be asked over it.
func TestANeighbourThatCannotBeCalledDoesNotHideThatThereIsNoGoodCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		_, damaged, neighbour := abc(c)
		settle(c)
		c.Partition(damaged)
		fill(damaged, 0, stocked)
		c.Rounds(5)
		rotAt(damaged, 50)
		c.Heal()
		c.Await("its links", 10, func() bool { return damaged.Status().Neighbours == 2 })
		c.Net.SetUncallable(damaged, true)
		c.Net.SetUncallable(neighbour, true)
		c.Await("it to say that there is no good copy", 40, func() bool { return has(damaged, "no_good_copy") })
		check(c, damaged.Status().Neighbours == 2, "the link has gone")
		_, err := damaged.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the others to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		c.Converge()
	})
}
