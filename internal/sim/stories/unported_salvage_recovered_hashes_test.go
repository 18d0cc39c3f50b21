//go:build unported

package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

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
