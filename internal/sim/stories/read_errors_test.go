package stories

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about disks that fail for a moment, and have lost nothing.

func wantNothingGivenUp(c *sim.Cluster, m *sim.Member, records int) {
	c.T.Helper()
	c.Await("the member to be ready", 5, m.Node().Ready)
	scrub(c, m)
	check(c, len(m.Status().Conditions) == 0 && m.Status().Damage.Found == 0, "it has found damage, or says %v", m.Status().Conditions)
	check(c, len(m.Items()) == records, "%d of %d records are left", len(m.Items()), records)
}

func TestReadsThatFailForAMomentCostOnlyTheirRequests(t *testing.T) {
	t.Parallel()
	for name, chosen := range map[string]func(string, int64) bool{
		"all":        sim.EveryRead,
		"the tables": func(path string, _ int64) bool { return strings.HasSuffix(path, disk.TableSuffix) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				end := a.Disk.FailReads(chosen)
				for i := 0; i < stocked; i += 300 {
					_, _, err := a.Node().Get(c.T.Context(), replica.Session{}, key(i))
					wantError(c, "a read", err, disk.ErrReadsFail)
				}
				scrub(c, a)
				c.Rounds(100)
				end()
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestADiskThatFailsSomeOfItsReadsAtRandomIsNotTakenToHaveLostAny(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{5, 33, 60, 90} {
		t.Run(fmt.Sprint(percent, "%"), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				end := a.Disk.FailReads(func(string, int64) bool { return rand.IntN(100) < percent })
				for i := range stocked {
					if _, _, err := a.Node().Get(c.T.Context(), replica.Session{}, key(i)); err != nil {
						wantError(c, "a read", err, disk.ErrReadsFail)
					}
				}
				end()
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestReadsThatFailForAMomentSetNoStoreAside(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(*sim.Cluster, *sim.Member){
		"a scrub": func(c *sim.Cluster, m *sim.Member) { m.Node().Scrub() },
		"a lookup of a retired origin": func(c *sim.Cluster, m *sim.Member) {
			_, err := m.Node().Replica().Origins().Whole(nil)
			wantError(c, "the lookup", err, disk.ErrReadsFail)
			_, err = tryRead(c, m, replica.Session{})
			wantError(c, "a read", err, replica.ErrDiskFailed)
		},
		"a start": func(c *sim.Cluster, m *sim.Member) {
			c.Must(m.Stop())
			wantError(c, "the start", m.TryStart(), disk.ErrReadsFail)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				a.Put(wagon, "x", nil)
				retire(c, a)
				a.Backup() // which flushes
				restart(c, a)
				end := a.Disk.FailReads(sim.EveryRead)
				meanwhile(c, a)
				c.Rounds(5)
				if end(); !a.Up() {
					a.Start()
				}
				wantNothingGivenUp(c, a, 5)
				restart(c, a)
				wantNothingGivenUp(c, a, 5)
			})
		})
	}
}

func TestASectorThatCanBeReadAgainEndsItsHole(t *testing.T) {
	t.Parallel()
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", restarted), func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
				a := c.Members[0]
				stock(c)
				table := storeFiles(a)[0]
				end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size/3 && at < table.Size/2 })
				scrub(c, a)
				check(c, len(refusedKeys(c, a)) > 0, "no key is refused")
				if c.Rounds(100); restarted {
					restart(c, a)
				}
				end()
				c.Await("the holes to end", 3, func() bool { return sound(a) })
				restart(c, a)
				wantNothingGivenUp(c, a, stocked)
			})
		})
	}
}

func TestATableWhoseEndCouldNotBeReadAtOneStartComesBackAtTheNext(t *testing.T) {
	bugtest.ExpectFailure(t, "Disks4", "keys are still refused", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			stock(c)
			table := storeFiles(a)[0]
			end := a.Disk.FailReads(func(path string, at int64) bool { return path == table.Path && at > table.Size-sim.SectorBytes })
			restart(c, a)
			end()
			restart(c, a)
			c.Rounds(5)
			check(c, sound(a), "%d keys are still refused", len(refusedKeys(c, a)))
		})
	})
}

// Flushes, compactions and the log all need to read or to open files.
func TestWritesGoOnOnceAMomentOfTroubleHasPassed(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*sim.Disk) func(){
		"reads fail":     func(d *sim.Disk) func() { return d.FailReads(sim.EveryRead) },
		"no descriptors": (*sim.Disk).UseUpDescriptors,
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
				a, b, away := abc(c)
				c.Partition(away) // so that a's own edits must be kept
				fill(a, 0, 100)
				end := trouble(a.Disk)
				for i := 100; i < 3000; i += 100 {
					fill(b, i, 100)
					c.Rounds(1)
				}
				end()
				check(c, a.Node().Replica().Failure() == nil, "it has failed: %v", a.Node().Replica().Failure())
				c.Heal()
				c.Converge()
				a.Put(wagon, "x", nil)
				settle(c)
				wantNothingGivenUp(c, a, 3001)
			})
		})
	}
}
