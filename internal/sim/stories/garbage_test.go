package stories

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/view/index"
)

// tryReplace writes so many random bytes in place of a key's values.
func tryReplace(c *sim.Cluster, m *sim.Member, key string, bytes int) error {
	var value []byte
	for len(value) < bytes {
		value = append(value, noise()...)
	}
	op := replica.Op{Key: key, Value: value, Context: m.Get(key).Context}
	_, _, err := m.Node().Write(c.T.Context(), replica.Session{}, replica.Request{Ops: []replica.Op{op}})
	return err
}

// Each seed draws a disk, a memory and a load whose live records take at most a tenth of the disk. Nobody ever frees any space.
func TestAMemberThatItsOwnGarbageHasFilledWritesAgain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			capacity, bytes, memory := 1<<(20+random.IntN(3)), 4<<(10+random.IntN(3)), int64(1)<<(20+3*random.IntN(3))
			keys := 1 + random.IntN(capacity/10/bytes)
			byPeer, indexed, cutOff, restarted := seed&1 > 0, seed&2 > 0, seed&4 > 0, random.IntN(3) == 0
			sim.Run(t, sim.Config{Members: 2, Memory: memory}, func(c *sim.Cluster) {
				small, writer := c.Members[0], c.Members[0]
				if byPeer {
					writer = c.Members[1]
				}
				small.Patch("part/1", `{"batch":0}`, causal.Context{})
				if indexed {
					c.Must(small.Node().DeclareIndex(c.T.Context(), replica.Session{}, index.Declaration{Name: "by-batch", Fields: []string{"/batch"}}))
				}
				settle(c)
				small.Disk.SetCapacity(int64(capacity))
				if cutOff {
					c.Partition(small)
				}
				interrupt := func() {
					if restarted {
						small.PowerCut()
						small.Start()
					}
					restarted = false
					c.Heal()
				}
				for n := range 2 * capacity / bytes {
					c.Await("the writer to take a write", 20, func() bool {
						err := tryReplace(c, writer, key(n%keys), bytes)
						if errors.Is(err, replica.ErrDiskFull) {
							interrupt()
							return false
						}
						c.Must(err)
						return true
					})
				}
				c.Heal()
				c.Rounds(3)
				interrupt()
				c.Await("it to catch up, and to take a write", 60, func() bool { return c.Level() && tryReplace(c, small, wagon, bytes) == nil })
				if c.Converge(); indexed {
					wantBatches(c, small, "map[0:1]")
				}
			})
		})
	}
}

// The records fit on the disk, but not beside the log's two copies of them, and they are more than an eighth of it.
func TestALogNeverTakesTheRoomOfTheFlushThatWouldFreeIt(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, Memory: 64 << 20}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Disk.SetCapacity(2 << 20)
		for n := range 128 {
			c.Await("it to take a write", 20, func() bool { return tryReplace(c, a, key(n), 8<<10) == nil })
		}
	})
}

func TestAWriteThatIsTooLargeForTheDiskKeepsNoSmallOneOut(t *testing.T) {
	t.Parallel()
	for name, limit := range map[string]func(*sim.Disk, int64){"a small disk": (*sim.Disk).SetCapacity, "a quota": (*sim.Disk).SetQuota} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
				a := c.Members[0]
				settle(c)
				c.Partition(a)
				limit(a.Disk, a.Disk.Used()+300<<10)
				wantError(c, "the large write", tryReplace(c, a, wagon, 1000<<10), replica.ErrDiskFull)
				c.Rounds(1)
				c.Must(tryReplace(c, a, wagon, 1))
			})
		})
	}
}

func TestACompactionThatDoesNotFitLeavesTheReserveToARepair(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a := c.Members[0]
		resume := holdCompactions(c, a)
		c.Must(a.Stop())
		a.Start()
		c.Partition(a) // so that nothing is compacted at rest
		for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(stocked / 10) {
			fill(a, 10*n, 10)
		}
		a.Disk.SetCapacity(a.Disk.Used())
		c.Heal()
		c.Converge()
		c.Await("the log to keep to its limit", sim.ConvergeRounds, func() bool { return a.Status().LogBytes <= tinyLog })
		a.Disk.SetCapacity(a.Disk.Used() * 3 / 2)
		resume()
		c.Rounds(5)
		rotAt(a, 50)
		scrub(c, a)
		wantRepaired(c, stocked)
		c.Await("it to take a write", 5, func() bool { return tryReplace(c, a, wagon, 1) == nil })
	})
}

// A peer's copy of the range can be used only once the clock covers it.
func TestAFullMemberTakesTheEditsThatItsRepairWaitsFor(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		a.Disk.SetCapacity(a.Disk.Used() * 8 / 7)
		c.Rounds(5)
		a.Disk.SetCapacity(a.Disk.Used()*8/7 - 1<<10)
		c.Await("it to notice", 1, func() bool { return has(a, "disk_full") }) // until then it takes small edits unchecked
		fill(b, stocked, 10)
		c.Rounds(5)
		check(c, has(a, "disk_full") && !c.Level(), "it is not full and behind")
		rotAt(a, 50)
		scrub(c, a)
		c.Await("the repair", sim.ConvergeRounds, func() bool { return a.Status().Damage.RepairedParts > 0 && sound(a) })
	})
}

// Each seed draws a disk and a memory. The live records take up to three times the reserve, and a catch-up replaces them again and again.
func TestAMemberCompactsThoughItsLiveRecordsExceedTheReserve(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 1))
			capacity, bytes, memory := 4<<(20+random.IntN(2)), 16<<10, int64(8)<<(20+3*random.IntN(2))
			keys := capacity / bytes * (20 + random.IntN(18)) / 100
			sim.Run(t, sim.Config{Members: 2, Memory: memory}, func(c *sim.Cluster) {
				small, writer := c.Members[0], c.Members[1]
				settle(c)
				if small.Disk.SetCapacity(int64(capacity)); seed&1 > 0 {
					c.Partition(small)
				}
				for range 2 * capacity / bytes {
					c.Must(tryReplace(c, writer, key(random.IntN(keys)), bytes))
				}
				c.Heal()
				c.Await("it to catch up, and to take a write", 120, func() bool { return c.Level() && tryReplace(c, small, wagon, bytes) == nil })
				c.Converge()
			})
		})
	}
}

func TestAFullMemberThatIsFarBehindDoesNotDenyThatAPeerHasAGoodCopy(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		stock(c)
		a.Disk.SetCapacity(a.Disk.Used() * 8 / 7)
		c.Rounds(5)
		a.Disk.SetCapacity(a.Disk.Used()*8/7 - 1<<10)
		fill(b, stocked, stocked)
		c.Rounds(5)
		check(c, has(a, "disk_full") && !c.Level(), "it is not full and behind")
		rotAt(a, 50)
		scrub(c, a)
		for range 3 * sim.ConvergeRounds {
			c.Rounds(1)
			check(c, !has(a, "no_good_copy"), "it says no_good_copy, though b is sound")
		}
		a.Disk.SetCapacity(4 * b.Disk.Used())
		c.Await("the repair", 3*sim.ConvergeRounds, func() bool { return sound(a) })
	})
}
