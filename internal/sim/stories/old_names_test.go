package stories

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

func TestDamageToARenamesTableUncoversNoValueUnderItsOldName(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Forks24", "after the repair a has", damageEachTableSinceARename)
}

// Both lives write one key under one dot. Then one of the tables that were made since is damaged, or none.
func damageEachTableSinceARename(t *testing.T) {
	for _, second := range []string{"put", "delete"} {
		for nth := -1; nth < 10; nth++ {
			t.Run(fmt.Sprint(second, nth), func(t *testing.T) {
				sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
					a, b, _ := abc(c)
					seen := a.Put(wagon, "zero", nil)
					for i := range 300 { // so that a small table is not worth a compaction
						a.Put(fmt.Sprint("a/", i), rand.Text()+rand.Text()+rand.Text()+rand.Text(), nil)
					}
					settle(c)
					a.Backup()
					c.Rounds(20)
					snapshot := a.Snapshot()
					a.Put(wagon, "first life", seen)
					c.Converge()
					c.Partition(a)
					a.Revert(snapshot)
					want := []string{"first life"}
					if second == "put" {
						a.Put(wagon, "second life", seen)
						want = append(want, "second life")
					} else {
						a.Delete(wagon, seen)
					}
					a.Backup() // which flushes
					old := a.Disk.Files(disk.TableSuffix)
					mend(c)
					a.Want(wagon, want...)
					a.Backup()
					n := 0
					for _, f := range a.Disk.Files(disk.TableSuffix) {
						if !slices.Contains(old, f) {
							if n == nth {
								a.Disk.Flip(f.Path, 3)
							}
							n++
						}
					}
					scrub(c, a)
					c.Await("the damage to be repaired", 2*sim.ConvergeRounds, func() bool { return sound(a) })
					c.Rounds(sim.ConvergeRounds)
					if !slices.Equal(a.Values(wagon), want) {
						t.Errorf("after the repair a has %q, b has %q", a.Values(wagon), b.Values(wagon))
					}
				})
			})
		}
	}
}
