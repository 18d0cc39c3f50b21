//go:build unported

package stories

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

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
		loseSeveralEverywhere(c)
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

func TestTheRangesThatAKilledAcceptanceGaveUpAreListed(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		loseSeveralEverywhere(c)
		c.Net.Shape(a, b, 150*time.Millisecond, 0)
		first, accepting := a.Node().Damaged()[0], a.Node()
		go func() { _, _ = accepting.AcceptLoss(c.T.Context()) }()
		for began := time.Now(); a.Node().Damaged()[0] == first; c.Sleep(time.Millisecond) {
			check(c, time.Since(began) < time.Minute, "the first range was not given up")
		}
		c.Must(a.Node().Replica().Damage().Save(c.T.Context()))
		a.PowerCutKeeping(100)
		a.Start()
		c.Rounds(sim.ConvergeRounds)
		check(c, !sound(a), "the first run had ended")

		listed, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the other to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		for i := range stocked {
			check(c, len(a.Values(key(i))) > 0 || slices.ContainsFunc(listed, func(r store.Range) bool { return r.Holds(key(i)) }), "%s is gone, and is not in %q", key(i), listed)
		}
		check(c, slices.Equal(givenUp(b), listed), "the other member lists %q", givenUp(b))
	})
}

func TestNoLossIsDeclaredByARunThatCannotReadTheLog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a := c.Members[0]
		stock(c)
		loseEverywhere(c)
		files, window := a.Disk.FS(), sim.DataDir+"/"+replica.LogDir+"/window"
		c.Must(files.Rename(window, window+".hidden"))
		c.Must(disk.WriteFile(files, window, []byte("not a folder")))
		_, err := a.Node().AcceptLoss(c.T.Context())
		check(c, err != nil && len(givenUp(a)) == 0, "it has declared the loss of %q: %v", givenUp(a), err)

		c.Must(errors.Join(files.Remove(window), files.Rename(window+".hidden", window)))
		_, err = a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		wantRepaired(c, stocked) // the log had them all
	})
}

// The second of three values is lost, and only the member that took the third knows that this follows the first.
func TestTwoAcceptancesOfOneLossHaveOneResult(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{0, 30, 100, 200, 300, 400} {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			a, b := c.Members[0], c.Members[1]
			stock(c)
			second := noise()
			seen := a.Put(key(10), string(second), a.Get(key(10)).Context)
			forgetLogs(c, a, b)
			c.Rounds(10)
			c.Net.Shape(a, b, 20*time.Millisecond, 0)
			for third := a.Put(key(10), "third", seen); !b.Clock().Covers(third[0].Dot); {
				c.Sleep(time.Millisecond)
			}
			flipText(c, a, second[:32])
			flipText(c, b, second[:32])
			scrub(c, a, b)
			check(c, !sound(a) && !sound(b), "the damage was not noticed")

			var operators sync.WaitGroup
			errs := make([]error, 2)
			for i, m := range c.Members {
				n := m.Node()
				operators.Go(func() { _, errs[i] = n.AcceptLoss(c.T.Context()) })
				c.Sleep(apart * time.Millisecond)
			}
			operators.Wait()
			check(c, errs[0] == nil && (errs[1] == nil || errors.Is(errs[1], node.ErrRival)), "they were told %v", errs)
			c.Await("the damage to end", sim.ConvergeRounds, every(c.Members, sound))
			c.Converge()
		})
	}
}

// The audit log goes by that list.
func TestAnAcceptanceThatIsRefusedListsNoEarlierLoss(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		loseEverywhere(c)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		c.Await("the other to copy the result", sim.ConvergeRounds, every(c.Members, sound))
		fill(a, stocked, stocked)
		forgetLogs(c, a, b)
		c.Must(b.Stop())
		flipText(c, a, a.Get(key(stocked + 100)).Siblings[0].Value[:32])
		scrub(c, a)
		lost, err := a.Node().AcceptLoss(c.T.Context())
		check(c, err != nil && len(lost) == 0, "it listed %v, and returned %v", lost, err)
	})
}
